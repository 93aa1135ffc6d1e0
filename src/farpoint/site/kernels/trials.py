"""Tries a risky signature in a process of its own, before it may run beside other sessions' data.

Some valid convolutions make oneDNN read or write outside its buffers. Which ones depends on the
processor and the thread count, and follows no rule that we could find, but never on the values.
"""

import os
import signal
import socket

import msgspec

from farpoint.errors import OperationFailed
from farpoint.site.kernels import trial_launcher
from farpoint.site.kernels.argument_checks.arguments import LOW_PRECISION_TYPES, Arguments
from farpoint.wire.signature import Signature, Switches

_ORDINARY_TAPS_MAX = {1: 5, 2: 5, 3: 3}
"""By the number of axes."""
_FAULTS = (-signal.SIGSEGV, -signal.SIGBUS, -signal.SIGABRT, -signal.SIGFPE, -signal.SIGILL)


def is_risky(a: Arguments, switches: Switches | None) -> bool:
    """Whether this is a convolution outside the class in which no fault has been found."""
    if a.operation not in ("convolution", "convolution_backward"):
        return False
    if a.input.dtype != "float32":
        return a.input.dtype in LOW_PRECISION_TYPES
    # oneDNN may then choose its kernels of low precision, where the processor has them.
    if switches and switches.conv in ("bf16", "tf32"):
        return True
    kernel, sizes = set(a.weight.shape[2:]), a.input.shape[2:]
    if any(len(set(option)) != 1 for option in (kernel, a.stride, a.padding)):
        return True
    (taps,), stride, padding = kernel, a.stride[0], a.padding[0]
    return not (
        taps <= _ORDINARY_TAPS_MAX[len(sizes)]
        and stride <= min(taps, 2)
        and 2 * padding < taps
        and set(a.dilation) == {1}
        and min(sizes) > padding
    )


class Verdict(msgspec.Struct, frozen=True):
    status: int
    """With which the trial's process ended."""
    error: str = ""
    """What the kernel raised."""

    @property
    def is_passed(self) -> bool:
        return not (self.status or self.error)

    @property
    def is_fault(self) -> bool:
        return self.status in _FAULTS


_server: socket.socket | None = None


def use(server: socket.socket) -> None:
    """Ask a site's trial server. A process that never calls this starts one of its own."""
    global _server
    _server = server


def _ask(request: bytes) -> Verdict | None:
    """None if the server died meanwhile."""
    server = _server or trial_launcher.start()
    use(server)
    reading, writing = os.pipe()
    with open(reading, "rb") as answers:
        try:
            socket.send_fds(server, [request], [writing])
        finally:
            os.close(writing)
        answer = answers.read()
    return msgspec.msgpack.decode(answer, type=Verdict) if answer else None


def refusal(signature: Signature, threads: int) -> str | None:
    """Why this signature must never run on so many threads. Raises if there was no verdict."""
    request = msgspec.msgpack.encode((threads, msgspec.msgpack.encode(signature)))
    verdict = _ask(request) or _ask(request)
    if verdict and verdict.is_passed:
        return None
    if verdict and verdict.error:
        raise OperationFailed(verdict.error)
    if verdict and verdict.is_fault:
        return (
            f"{signature.operation}: on this site's processor, PyTorch's kernel leaves its buffers "
            "for these sizes and options. Change the stride, padding, memory format or type, or "
            "switch off `torch.backends.mkldnn`"
        )
    raise OperationFailed(f"{signature.operation}: the site could not make its trial run")
