"""Compares our routines with PyTorch's on all floats: `python -m tests.compiler.every_float`.

Each takes half a minute. If none differs, this machine's fingerprint may join those in `maps.py`.
"""

import sys
from array import array

import torch

from farpoint.site.compiler import maps, tape

CHUNK = 1 << 20


def differences(function, values):
    """NaNs are left out, since the tape declines them."""
    result, zero = torch.empty_like(values), array("d", [0])
    shape = tape.Map(len(values), tape.Form.FULL, 4, tape.routine(f"vms{function.title()}"))
    instruction = tape.Instruction(function, ((0, 0), (1, 0), (1, 0), (1, 0), (2, 0)), shape)
    bases = array("Q", [result.data_ptr(), values.data_ptr(), tape.address(zero)])
    tape.Tape([instruction], 1).run(tape.address(bases), keeps_nan=True)
    differ = result.view(torch.int32) != getattr(values, function)().view(torch.int32)
    return int((differ & ~(values.isnan() & result.isnan())).sum())


if __name__ == "__main__":
    torch.set_num_threads(1)
    first = torch.arange(CHUNK, dtype=torch.int32)
    total = 0
    for function in ("exp", "tanh") if tape.HAS_OWN_EXP else ("tanh",):
        chunks = ((first + start).view(torch.float32) for start in range(-(2**31), 2**31, CHUNK))
        count = sum(differences(function, chunk) for chunk in chunks)
        print(f"{function}, fingerprint {maps.fingerprint(function)}: {count} floats differ")
        total += count
    sys.exit(total > 0)
