"""A stopped executor, and a log that nobody reads."""

import fcntl
import json
import os
import signal
import subprocess
import sys

import pytest
import torch

import farpoint as fp
from tests.system.helpers import within

SITE = "site-00"
_LOGS_AND_FORKS = """
import logging, subprocess, sys
from farpoint.site import logs

logs._BACKLOG_BYTES_MAX = 100_000
logs.log_as_json()
with logs.never_blocking():
    for number in range(5000):
        logging.info("line", extra={"number": number})
    subprocess.run([sys.executable, "-c", "import os; os.write(2, b'{}\\\\n' * 100_000)"])
    print("written", flush=True)
    input()
"""


def test_a_stopped_executor_is_ended_and_a_long_kernel_beside_it_is_not(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, executors_max=2)
    with cluster.connect() as session, cluster.connect() as other:
        x = torch.ones(2, device=session.sites[SITE].device)
        session.synchronize()
        (stopped,) = cluster.executor_pids(SITE)
        endless = torch.ones(1, device=other.sites[SITE].device).expand(1 << 45).sum()
        outcome = fp.fetch(endless)
        assert within(10, lambda: len(cluster.executor_pids(SITE)) == 2)
        os.kill(stopped, signal.SIGSTOP)
        with pytest.raises(fp.ObjectLost, match="stopped responding"):
            x.tolist()
        assert within(5, lambda: stopped not in cluster.executor_pids(SITE))
        with pytest.raises(TimeoutError):
            outcome.result(3)
        other.close()
        assert torch.ones(2, device=session.reopen(SITE).device).tolist() == [1, 1]


def test_no_process_waits_for_the_logs_reader_and_the_gap_is_counted():
    pipe = subprocess.PIPE
    with subprocess.Popen(
        [sys.executable, "-c", _LOGS_AND_FORKS], stdin=pipe, stdout=pipe, stderr=pipe, text=True
    ) as site:
        fcntl.fcntl(site.stderr, fcntl.F_SETPIPE_SZ, 4096)
        assert site.stdout.readline() == "written\n"
        entries = list(map(json.loads, site.communicate("\n", 60)[1].splitlines()))
    gaps = [entry["dropped_lines"] for entry in entries if "dropped_lines" in entry]
    assert gaps and len(entries) - len(gaps) + sum(gaps) == 105_000
    assert entries[0]["number"] == 0
