"""Forks a site's executors, which so share PyTorch's pages and start in milliseconds.

It starts no thread, since none would survive a fork. It ends when the door does.
"""

import contextlib
import gc
import logging
import os
import pickle
import signal
import socket
import sys

import msgspec
import torch

from farpoint.config import SiteConfig
from farpoint.site import logs, orders
from farpoint.site.executor import process, warm_up
from farpoint.site.kernels import trials
from farpoint.wire.limits import MIB

_log = logging.getLogger(__name__)


def _reap(*_: object) -> None:
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def _fork(requests: socket.socket, config: SiteConfig, fork: orders.Fork, *descriptors: int) -> int:
    if pid := os.fork():
        return pid
    try:
        requests.close()
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        os.nice(orders.DOOR_PRIORITY)
        pipe, core_table = descriptors
        process.main(config, fork, socket.socket(fileno=pipe), core_table)
    except BaseException:
        _log.exception("executor failed")
    os._exit(1)


def main() -> None:
    # The door decides when executors stop, so that saves finish first.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)
    signal.signal(signal.SIGCHLD, _reap)
    # MKL and oneDNN print their complaints, and only standard error never blocks.
    os.dup2(2, 1)
    logs.log_as_json()
    torch.set_num_threads(1)
    from_door, core_table, to_trials = map(int, sys.argv[1:])
    requests = socket.socket(fileno=from_door)
    trials.use(socket.socket(fileno=to_trials))
    config = pickle.loads(requests.recv(MIB))
    warm_up.run()
    # The collector would otherwise copy every page of PyTorch's objects into each executor.
    gc.freeze()
    with contextlib.suppress(ConnectionError):
        while pipes := (request := socket.recv_fds(requests, orders.FORK_MESSAGE_BYTES_MAX, 1))[1]:
            fork, pid = msgspec.msgpack.decode(request[0], type=orders.Fork), "failed"
            try:
                pid = str(_fork(requests, config, fork, pipes[0], core_table))
            except OSError:
                _log.exception("the fork failed")
            os.close(pipes[0])
            requests.send(pid.encode())
    os._exit(0)


if __name__ == "__main__":
    main()
