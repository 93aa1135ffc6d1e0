"""What the rules allocate is outside the session's quota, so they read values in pieces."""

import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from farpoint.site.policy.labels import Source
from farpoint.site.policy.labels.label import of_field
from farpoint.wire.tensors import flatten
from tests.gate.wards import DATASET, MIN_RECORDS, LocalWard

BYTES_MAX = 5 << 20


class Largest(TorchDispatchMode):
    """The largest tensor that is made, or that a sum would convert its operand to."""

    size_bytes = 0

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        made = [] if func.is_view or "atleast" in func.__name__ else flatten(result)
        sizes = [each.nbytes for each in made if isinstance(each, torch.Tensor)]
        if "sum" in func.__name__ and result.dtype != args[0].dtype:
            sizes.append(args[0].numel() * result.itemsize)
        self.size_bytes = max([self.size_bytes, *sizes])
        return result


@pytest.mark.parametrize(
    ("shape", "dtype", "work"),
    [
        ((4_000_000,), torch.uint8, lambda field: field[:32].float()),
        ((250_000, 16), torch.float32, lambda field: field.mean(0)),
        ((128, 512, 7, 7), torch.uint8, lambda field: field.amax((0, 2, 3))),
        ((12, 8, 512, 512), torch.uint8, lambda field: field.amax((0, 2, 3))),
    ],
    ids=["census", "terms", "small maps", "large maps"],
)
def test_no_check_copies_a_field(shape, dtype, work):
    field = torch.randint(100, shape, dtype=dtype, generator=torch.Generator().manual_seed(0))
    ward = LocalWard()
    ward.relabel(field, of_field(Source(DATASET, MIN_RECORDS), "f", len(field), field[0].nbytes))
    with Largest() as largest, ward:
        work(field)
    assert 0 < largest.size_bytes < BYTES_MAX
