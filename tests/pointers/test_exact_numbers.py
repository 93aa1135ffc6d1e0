"""Numbers that compare or print alike still reach the site as they were given."""

import math
import struct

import pytest
import torch

(WITH_PAYLOAD,) = struct.unpack("d", struct.pack("Q", 0x7FF8123400000000))
CALLS = {
    "fixed": lambda x, number: x.nan_to_num(posinf=number),
    "complex": lambda x, number: torch.full_like(x, complex(1, number), dtype=torch.complex64),
}


@pytest.mark.parametrize("name", CALLS)
def test_each_nan_and_zero_is_its_own(name, session):
    values = torch.tensor([1.0, math.inf])
    pointer = values.to(session.sites["site-00"].device)
    for number in (math.nan, -math.nan, WITH_PAYLOAD, 0.0, -0.0) * 3:
        actual, expected = (CALLS[name](x, number).cpu() for x in (pointer, values))
        assert torch.equal(actual.view(torch.uint8), expected.view(torch.uint8))
