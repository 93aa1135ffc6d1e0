"""Forks a site's executors and sums, which so share PyTorch's pages and start in milliseconds.

It never holds a record or anything of a researcher's: a request brings only a pipe. It starts no
thread, since none would survive a fork. It ends when the door does.
"""

import contextlib
import gc
import logging
import os
import pickle
import select
import signal
import socket
import sys

import msgspec
import torch

from farpoint.config import SiteConfig
from farpoint.site import logs, orders, survivors
from farpoint.site.executor import process, sum_overseer, sum_process, warm_up
from farpoint.site.kernels import trials
from farpoint.wire.limits import MIB

_Request = orders.Fork | orders.ForkSum
_decode = msgspec.msgpack.Decoder(_Request).decode
_log = logging.getLogger(__name__)


def _reap(*_: object) -> None:
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def _fork(
    requests: socket.socket, config: SiteConfig, fork: _Request, pipes: list[int], core_table: int
) -> int:
    if pid := os.fork():
        return pid
    try:
        requests.close()
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        os.nice(orders.DOOR_PRIORITY)
        pipe, for_sums = (socket.socket(fileno=each) for each in pipes)
        if isinstance(fork, orders.Fork):
            sum_process.use(for_sums)
            process.main(config, fork, pipe, core_table)
        else:
            for_sums.close()
            os.close(core_table)
            sum_overseer.main(config, pipe)
            os._exit(0)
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
    survivors.enlist(config.run_dir)
    # Requests can still be read after the door has gone, and the next may have started by now.
    (hang_up := select.poll()).register(requests, select.POLLRDHUP)
    if hang_up.poll(0):
        os._exit(0)
    warm_up.run()
    # The collector would otherwise copy every page of PyTorch's objects into each executor.
    gc.freeze()
    with contextlib.suppress(ConnectionError):
        while pipes := (request := socket.recv_fds(requests, orders.FORK_MESSAGE_BYTES_MAX, 2))[1]:
            fork, pid = _decode(request[0]), "failed"
            try:
                pid = str(_fork(requests, config, fork, pipes, core_table))
            except OSError:
                _log.exception("the fork failed")
            for pipe in pipes:
                os.close(pipe)
            requests.send(pid.encode())
    os._exit(0)


if __name__ == "__main__":
    main()
