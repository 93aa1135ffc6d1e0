"""A sum copies, and is charged for, only the parts of captured tensors that its function reads."""

import pytest
import torch

from farpoint.wire.limits import MIB


def test_small_slices_of_a_tensor_that_takes_most_of_the_quota(clinic):
    data = clinic.open({"x": torch.ones(32, 4)}, release="aggregates")
    table = torch.zeros(75 * MIB, device=clinic.device)
    table[:4], table[-4:] = 2, 5
    total = data.sum(lambda r: r["x"] * table[:4] + table[-4:], range(32), noise=0)
    assert total.tolist() == [32 * 7] * 4


READS = {
    "overlapping": lambda t: t[1001:1009] + t[1005:1013] + t[1003:1011],
    "one inside another": lambda t: t[100:9000].sum() + t[203:211] + t[9001:9009],
    "strided": lambda t: t[77:4077:500] * t.view(-1, 8)[900],
    "of other types": lambda t: t.view(torch.uint8)[40_003:40_011] + t.view(torch.int64)[9:17] % 7,
    "conjugated": lambda t: t.view(torch.complex64).conj()[5001:5009].imag + t[:8],
    "empty": lambda t: t[5000:5000].sum() + t[7001:7009],
    "only empty": lambda t: t[5000:5000].sum(),
    "unaligned products": lambda t: t[3:803].view(8, 100) @ t[10_001:10_101],
}


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("read", READS.values(), ids=READS)
def test_any_parts_give_the_bits_of_one_machine(clinic, read, is_saved):
    x, table = torch.zeros(32, 8), torch.randn(16_000)
    x[5] = 1
    data, remote = clinic.open({"x": x}, release="aggregates"), table.to(clinic.device)
    if is_saved:
        clinic.site.save("table", {"t": remote}, overwrite=True)
        remote = clinic.site.dataset("table")["t"]
    total = data.sum(lambda r: r["x"] * read(remote), range(32), noise=0)
    assert torch.equal(total.cpu(), x[5] * read(table))
