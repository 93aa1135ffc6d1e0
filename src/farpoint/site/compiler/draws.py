"""A recipe for dropout's mask, which PyTorch draws one element at a time, with no vectors."""

import ctypes
import functools
import math
import struct
from collections.abc import Iterator
from typing import Any

import torch

from farpoint.site.compiler import tape
from farpoint.site.compiler.recipe import Call, Recipe
from farpoint.site.compiler.tape import Returns

PACKETS = ("bernoulli",)
_PROBE_SEED, _SEARCHED_BYTES, _SEED_BYTES = 0x1234567887654321, 256, 8


def guesses(call: Call) -> Iterator[Recipe]:
    chance, start = call.arguments.get("p"), _state_offset()
    if type(chance) is float and call.kernel.written and call.dtypes == {"float32"} and start:
        state = _address(torch.default_generator) + start
        # A draw of 53 bits stands for that many 2**-53.
        arguments = call.to, call.destination.elements, math.ceil(chance * 2**53), state
        yield call.recipe(tape.own("draw_mask", arguments, Returns.STATUS))


def _address(generator: Any) -> int:
    return int(generator._cdata)


@functools.cache
def _state_offset() -> int | None:
    """Where a generator has the `Twister` of `_layers.c`, which follows its seed."""
    probe = torch.Generator().manual_seed(_PROBE_SEED)
    data = ctypes.string_at(_address(probe), _SEARCHED_BYTES)
    at = data.find(struct.pack("Q", _PROBE_SEED)) + _SEED_BYTES
    is_found = at >= _SEED_BYTES and struct.unpack_from("i?II", data, at) == (
        1,
        1,
        0,
        _PROBE_SEED % 2**32,
    )
    return at if is_found else None
