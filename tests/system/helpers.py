import contextlib
import subprocess
import sys
import textwrap
import time

import psutil

MB = 1 << 20


def within(seconds, condition):
    """Whether the condition comes true in time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def start_client(cluster, body):
    """A researcher's own process, which runs `body` with `session`, `site` and `other` set."""
    preamble = f"""
        import os, signal, sys, time, torch, farpoint as fp
        session = fp.connect({str(cluster.profile())!r})
        site, *other = session.sites.values()
    """
    program = textwrap.dedent(preamble) + textwrap.dedent(body)
    pipe = subprocess.PIPE
    return subprocess.Popen(
        [sys.executable, "-c", program], stdin=pipe, stdout=pipe, stderr=pipe, text=True
    )


def private_bytes(cluster, site="site-00"):
    """Resident memory but for mapped files, whose share changes as other tests come and go."""
    infos = []
    for pid in cluster.pids(site):
        # An executor may exit between the listing and the reading.
        with contextlib.suppress(psutil.NoSuchProcess):
            infos.append(psutil.Process(pid).memory_info())
    return sum(info.rss - info.shared for info in infos)
