"""Tries a risky signature in a process of its own, before it may run beside other sessions' data.

Some valid convolutions make oneDNN read or write outside its buffers. Which ones depends on the
processor and the thread count, and follows no rule that we could find, but never on the values.
"""

import importlib.util
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import msgspec

from farpoint.errors import OperationFailed
from farpoint.site.kernels.argument_checks.arguments import LOW_PRECISION_TYPES, Arguments
from farpoint.wire.signature import Signature, Switches

PASSED = b"+\n"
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


class _TrialProcess:
    """Started on demand. It ends by itself when it is idle, or when its executor has gone."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._process: subprocess.Popen[bytes] | None = None

    def answer(self, request: bytes) -> bytes | int:
        """`PASSED`, the kernel's error, or the status with which it died."""
        with self._lock:
            is_fresh = self._process is None
            reply = self._ask(request)
            # It may have retired, or been damaged by an earlier call.
            return reply if is_fresh or isinstance(reply, bytes) else self._ask(request)

    def _ask(self, request: bytes) -> bytes | int:
        process = self._process = self._process or _start()
        assert process.stdin and process.stdout
        try:
            process.stdin.write(request)
            reply = process.stdout.readline()
        except BrokenPipeError:
            reply = b""
        if not reply:
            self._process = None
            process.communicate()
        return reply or process.returncode


def guard_allocator() -> Path | None:
    """None if there was no C compiler at installation. Then a trial sees outright crashes only."""
    spec = importlib.util.find_spec("farpoint.site.kernels._guard_allocator")
    return Path(spec.origin) if spec and spec.origin else None


def _start() -> "subprocess.Popen[bytes]":
    library = guard_allocator()
    # The loader splits its list at spaces, which the folder's name may have.
    preload = {"LD_PRELOAD": f"./{library.name}"} if library else {}
    return subprocess.Popen(
        [sys.executable, "-P", "-m", "farpoint.site.kernels.trial_process"],
        bufsize=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        cwd=library and library.parent,
        env=os.environ | preload | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
    )


_process = _TrialProcess()


def refusal(signature: Signature, threads: int) -> str | None:
    """Why this signature must never run on so many threads. Raises if there was no verdict."""
    answer = _process.answer(
        msgspec.json.encode((threads, msgspec.msgpack.encode(signature))) + b"\n"
    )
    if answer == PASSED:
        return None
    if isinstance(answer, bytes):
        raise OperationFailed(msgspec.json.decode(answer, type=str))
    if answer in _FAULTS:
        return (
            f"{signature.operation}: on this site's processor, PyTorch's kernel leaves its buffers "
            "for these sizes and options. Change the stride, padding, memory format or type, or "
            "switch off `torch.backends.mkldnn`"
        )
    raise OperationFailed(f"{signature.operation}: the site could not make its trial run")
