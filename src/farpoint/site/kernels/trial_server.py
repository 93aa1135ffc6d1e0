"""A site's one trial server. It runs each signature once, on junk, between guard pages.

Each trial has a forked process, so that none waits for another or inherits its damage. A request
brings a pipe for its verdict.
"""

import contextlib
import ctypes
import gc
import itertools
import os
import resource
import select
import signal
import socket
import sys
from collections.abc import Collection

import msgspec
import torch

from farpoint import linux
from farpoint.config import usable_cores
from farpoint.site import orders
from farpoint.site.kernels import kernels
from farpoint.site.kernels.trials import Verdict
from farpoint.wire.limits import KIB
from farpoint.wire.tensors import allocate

_IDLE_S = 600
_REQUEST_BYTES_MAX = 64 * KIB
_VERDICTS_KEPT = 16_384


def _try(request: bytes) -> str:
    """The kernel's error, if it has one."""
    threads, encoded = msgspec.msgpack.decode(request, type=tuple[int, bytes])
    torch.set_num_threads(threads)
    try:
        kernel = kernels.prepare(encoded)
        kernel.needs_trial = False
        kernel.run([allocate(layout) for layout in kernel.operands], ())
    except Exception as error:
        return str(error) or type(error).__name__
    return ""


class _Server:
    def __init__(self, requests: socket.socket) -> None:
        self._requests = requests
        self._verdicts: dict[bytes, Verdict] = {}
        self._askers: dict[bytes, list[int]] = {}
        self._running: dict[int, tuple[int, bytes]] = {}
        """By the pipe that brings its error: a trial's process and request."""

    def run(self) -> None:
        while True:
            events = select.poll()
            # A trial's memory is charged to no quota, so their number is bounded.
            if len(self._running) < 2 * usable_cores():
                events.register(self._requests, select.POLLIN)
            for descriptor in self._running:
                events.register(descriptor, select.POLLIN)
            for asker in itertools.chain(*self._askers.values()):
                events.register(asker, select.POLLERR)
            ready = dict(events.poll(_IDLE_S * 1000))
            if not ready and not self._running:
                return
            self._drop_askers(ready)
            for descriptor in ready.keys() & self._running:
                self._finish(descriptor)
            if self._requests.fileno() in ready:
                request, pipes, _, _ = socket.recv_fds(self._requests, _REQUEST_BYTES_MAX, 1)
                if not pipes:
                    return
                self._take(request, pipes[0])

    def _drop_askers(self, gone: Collection[int]) -> None:
        """Their sessions have ended. A trial that nobody waits for is killed."""
        for descriptor, (pid, request) in list(self._running.items()):
            askers = self._askers[request]
            for asker in set(askers).intersection(gone):
                askers.remove(asker)
                os.close(asker)
            if not askers:
                os.kill(pid, signal.SIGKILL)
                self._finish(descriptor)

    def _take(self, request: bytes, asker: int) -> None:
        if verdict := self._verdicts.get(request):
            _answer(asker, verdict)
        elif request in self._askers:
            self._askers[request].append(asker)
        else:
            self._askers[request] = [asker]
            self._begin(request)

    def _begin(self, request: bytes) -> None:
        reading, writing = os.pipe()
        server = os.getpid()
        if pid := os.fork():
            os.close(writing)
            self._running[reading] = pid, request
            return
        try:
            linux.die_with_parent(server)
            for askers in self._askers.values():
                for asker in askers:
                    os.close(asker)
            os.write(writing, _try(request).encode()[: select.PIPE_BUF])
            os._exit(0)
        finally:
            os._exit(1)

    def _finish(self, descriptor: int) -> None:
        pid, request = self._running.pop(descriptor)
        with open(descriptor, errors="replace") as errors:
            error = errors.read()
        verdict = Verdict(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), error)
        if verdict.is_passed or verdict.is_fault:
            self._verdicts[request] = verdict
            if len(self._verdicts) > _VERDICTS_KEPT:
                del self._verdicts[next(iter(self._verdicts))]
        for asker in self._askers.pop(request):
            _answer(asker, verdict)


def _answer(asker: int, verdict: Verdict) -> None:
    with contextlib.suppress(BrokenPipeError):
        os.write(asker, msgspec.msgpack.encode(verdict))
    os.close(asker)


def main() -> None:
    os.nice(orders.DOOR_PRIORITY)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    # MKL and oneDNN print their complaints.
    os.dup2(2, 1)
    with contextlib.suppress(ValueError):  # The guard allocator was not built.
        ctypes.c_int.in_dll(ctypes.CDLL(None), "guard_enabled").value = 1
    # OpenMP's threads would not survive a fork.
    torch.set_num_threads(1)
    server = _Server(socket.socket(fileno=int(sys.argv[1])))
    with torch.inference_mode():
        # oneDNN sets itself up here, and not in every trial.
        torch.conv2d(torch.ones(2, 8, 8, 8), torch.ones(8, 8, 3, 3))
        gc.freeze()
        server.run()
    os._exit(0)


if __name__ == "__main__":
    main()
