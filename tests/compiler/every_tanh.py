"""Compares `_tanh.c` with PyTorch on all 2**32 floats: `python -m tests.compiler.every_tanh`.

It takes half a minute. If none differs, this machine's fingerprint may join those in `maps.py`.
"""

import sys
from array import array

import torch

from farpoint.site.compiler import maps, tape

CHUNK = 1 << 20


def differences(values):
    """NaNs are left out, since the tape declines them."""
    result, zero = torch.empty_like(values), array("d", [0])
    shape = tape.Map(len(values), tape.Form.FULL, 4, tape.routine("vmsTanh"))
    instruction = tape.Instruction("tanh", ((0, 0), (1, 0), (1, 0), (1, 0), (2, 0)), shape)
    bases = array("Q", [result.data_ptr(), values.data_ptr(), tape.address(zero)])
    tape.Tape([instruction], len(values), 1).run(tape.address(bases), keeps_nan=True)
    differ = result.view(torch.int32) != values.tanh().view(torch.int32)
    return int((differ & ~(values.isnan() & result.isnan())).sum())


if __name__ == "__main__":
    torch.set_num_threads(1)
    first = torch.arange(CHUNK, dtype=torch.int32)
    chunks = ((first + start).view(torch.float32) for start in range(-(2**31), 2**31, CHUNK))
    count = sum(map(differences, chunks))
    print(f"fingerprint {maps.tanh_fingerprint()}: {count} floats differ")
    sys.exit(count > 0)
