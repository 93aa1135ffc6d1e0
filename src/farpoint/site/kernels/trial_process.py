"""The process of `kernel_trials`: it runs each signature once, on junk, between guard pages."""

import contextlib
import ctypes
import os
import resource
import select
import sys

import msgspec
import torch

from farpoint.site.kernels import kernels
from farpoint.site.kernels import trials as kernel_trials
from farpoint.wire.tensors import allocate

_IDLE_S = 30
_TRIALS_MAX = 512
"""The guard allocator never reuses the addresses of large blocks."""


def _try(threads: int, encoded: bytes) -> bytes:
    torch.set_num_threads(threads)
    try:
        kernel = kernels.prepare(encoded)
        kernel.needs_trial = False
        kernel.run([allocate(layout) for layout in kernel.operands], ())
    except Exception as error:
        return msgspec.json.encode(str(error)) + b"\n"
    return kernel_trials.PASSED


def main() -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    # MKL and oneDNN print their complaints.
    replies = os.fdopen(os.dup(1), "wb", buffering=0)
    os.dup2(2, 1)
    with contextlib.suppress(ValueError):  # The guard allocator was not built.
        ctypes.c_int.in_dll(ctypes.CDLL(None), "guard_enabled").value = 1
    with torch.inference_mode():
        for _ in range(_TRIALS_MAX):
            is_asked = select.select([sys.stdin], [], [], _IDLE_S)[0]
            if not (is_asked and (request := sys.stdin.buffer.readline())):
                break
            replies.write(_try(*msgspec.json.decode(request, type=tuple[int, bytes])))
    os._exit(0)


if __name__ == "__main__":
    main()
