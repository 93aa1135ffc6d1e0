"""Runs the trial server whenever a request waits for it. It does not import PyTorch."""

import logging
import select
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from farpoint import native
from farpoint.site import children

_log = logging.getLogger(__name__)


def guard_allocator() -> Path:
    return native.path_of(native.GUARD_ALLOCATOR)


def start() -> socket.socket:
    """The socket for requests, which any number of processes may share.

    The server ends once they have all closed it.
    """
    asking, serving = socket.socketpair(type=socket.SOCK_SEQPACKET)
    threading.Thread(target=_launch, args=[serving], name="trials", daemon=True).start()
    return asking


def _wait(server: "subprocess.Popen[bytes]") -> int:
    watchdog = children.Watchdog()
    while server.poll() is None:
        time.sleep(children.LOOK_S)
        watchdog.look(server.pid, with_children=True)
    return server.returncode


def _launch(serving: socket.socket) -> None:
    library = guard_allocator()
    # The loader splits its list at spaces, which the folder's name may have.
    preload = {"LD_PRELOAD": f"./{library.name}"}
    module, folder = "farpoint.site.kernels.trial_server", library.parent
    with serving:
        while serving.recv(1, socket.MSG_PEEK):
            try:
                status = _wait(children.start_module(module, [serving.fileno()], preload, folder))
            except OSError:
                _log.exception("the trial server could not be started")
                status = 1
            if status not in (0, -signal.SIGKILL) and select.select([serving], [], [], 0)[0]:
                # Its sender hears that it failed, and would otherwise wait for ever.
                serving.recv(1)
