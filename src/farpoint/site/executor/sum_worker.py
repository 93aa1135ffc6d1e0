"""The only process in which a researcher's function meets records. It serves one sum.

It has no store, and speaks only to its overseer, which puts each turn's records in shared memory.
"""

import mmap
import os
import signal
import socket
import time
import warnings
from typing import NoReturn

import numpy as np
import torch

from farpoint import linux
from farpoint.config import SiteConfig
from farpoint.site.compiler import StepFailed
from farpoint.site.executor.record_function import RecordFunction
from farpoint.site.executor.sum_messages import Done, Failed, Link, Order, Ready, starts_of
from farpoint.site.executor.summation import Summation
from farpoint.site.kernels import kernels
from farpoint.site.kernels.internals import zero_all_allocations
from farpoint.site.memory.allocator import Allocator, GrowthLimit
from farpoint.site.policy.privacy import noise
from farpoint.wire import tensors
from farpoint.wire.layout import Layout


class Worker:
    """The overseer's end of it."""

    def __init__(
        self, config: SiteConfig, order: Order, captured_file: int, others: list[int]
    ) -> None:
        """The worker closes the descriptors in `others`."""
        rows = max(min(order.rows_a_turn, order.row_count), 1)
        self.records = [_shared(rows * field.span_bytes) for field in order.fields]
        self.result = _shared(order.output.span_bytes)
        self.key = noise.new_key()
        self._last_used_s: float | None = None
        ours, theirs = socket.socketpair()
        overseer, self._pid = os.getpid(), os.fork()
        if not self._pid:
            try:
                linux.die_with_parent(overseer)
                for descriptor in (*others, ours.detach()):
                    os.close(descriptor)
                _silence()
                self._serve(config, order, captured_file, Link(theirs))
            finally:
                os._exit(1)
        theirs.close()
        self.link = Link(ours)

    def used_s(self) -> float:
        """Its processor time. While it runs, that lags by up to a tick of the scheduler."""
        if self._last_used_s is not None:
            return self._last_used_s
        return time.clock_gettime(linux.processor_clock(self._pid))

    def signal(self, number: signal.Signals) -> None:
        if self._last_used_s is None:
            os.kill(self._pid, number)

    def end(self) -> float:
        """Gives all its processor time, with what giving back its memory took."""
        if self._last_used_s is None:
            self.signal(signal.SIGKILL)
            usage = os.wait4(self._pid, 0)[2]
            self._last_used_s = usage.ru_utime + usage.ru_stime
        return self._last_used_s

    def _serve(self, config: SiteConfig, order: Order, captured_file: int, link: Link) -> NoReturn:
        link.receive()
        Allocator(has_kernel_threads=True)
        GrowthLimit(config.session_memory_bytes).renew()
        zero_all_allocations()
        torch.set_num_threads(order.threads)
        # A warning would be shown for the first record that causes it, and would cost it time.
        warnings.simplefilter("ignore")
        try:
            with torch.inference_mode():
                self._sum(order, _mapped(captured_file, order.captured), link)
        except Exception as error:
            cause = error.__cause__ if isinstance(error, StepFailed) else None
            link.send(Failed.of(cause or error))
        os._exit(0)

    def _sum(self, order: Order, captured: list[torch.Tensor], link: Link) -> None:
        request = order.request
        prepared = {number: kernels.prepare(each) for number, each in order.signatures.items()}
        for kernel in prepared.values():
            kernel.needs_trial = False  # The executor has the verdict.
        function = RecordFunction(request, prepared, order.inputs)
        summation = Summation(function, captured, self.records, request.clip)
        record_s = noising_s = 0.0
        if request.clip is not None:
            record_s = summation.rehearse(order.row_count)
        if order.is_private:
            began_s = time.process_time()
            self._finish(order, summation.sum.total(), bytes(len(self.key)))
            noising_s = time.process_time() - began_s
        summation.sum.clear()
        link.send(Ready(time.process_time(), record_s, noising_s))
        seeds, turns = np.frombuffer(order.seeds, "<i8"), order.turns()
        for turn in turns:
            link.receive()
            summation.add(seeds[turn].tolist())
            if turn is turns[-1]:
                self._finish(order, summation.sum.total(), self.key)
            link.send(Done(time.process_time()))

    def _finish(self, order: Order, total: torch.Tensor, key: bytes) -> None:
        if order.request.noise:
            assert order.request.clip
            noise.add_noise(total, order.request.noise * order.request.clip, key)
        self.result[:] = tensors.memory(total.to(tensors.DTYPES[order.output.dtype]))


def _silence() -> None:
    """Kernels print warnings on some records only. The door would copy them to the log, in time
    that no padding covers and that any session could see."""
    nowhere = os.open(os.devnull, os.O_WRONLY)
    for descriptor in (1, 2):
        os.dup2(nowhere, descriptor)


def _shared(size_bytes: int) -> memoryview:
    return memoryview(mmap.mmap(-1, max(size_bytes, 1)))[:size_bytes]


def _mapped(file: int, layouts: list[Layout]) -> list[torch.Tensor]:
    """Read-only, so that no kernel can leave anything in them for the next record."""
    memory = mmap.mmap(file, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
    return [
        tensors.view(
            torch.frombuffer(memory, dtype=torch.uint8, count=layout.span_bytes, offset=start),
            layout,
        )
        if layout.span_bytes
        else tensors.allocate(layout)
        for start, layout in zip(starts_of(layouts), layouts, strict=False)
    ]
