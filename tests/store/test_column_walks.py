"""A kernel that walks down the columns of a paged field ends after a bounded number of reads."""

import functools
import random
from types import SimpleNamespace

import psutil
import pytest
import torch

import farpoint as fp
from farpoint.site.executor.bands import bands_of
from farpoint.wire.limits import MIB
from farpoint.wire.tensors import layout_of
from tests.store.test_reading import needs_paging

pytestmark = [needs_paging, pytest.mark.timeout(180)]
SITE = "site-00"
X = torch.randn(6000, 3, 37, 9, generator=torch.Generator().manual_seed(0))
"""It has 24 MB, and a record is less than a page."""
CALLS = {
    "deviation": lambda x: x.std(0),
    "mean": lambda x: x.mean(0),
    "sum over two axes": lambda x: x.view(3000, 2, 3, 333).sum((0, 1), keepdim=True),
    "kept axis": lambda x: x.var(0, keepdim=True, correction=0),
    "two axes": lambda x: torch.var_mean(x, (0, 2)),
    "channels last": lambda x: x.permute(0, 2, 3, 1).std(0),
    "records last": lambda x: x.view(6000, -1).T.std(-1),
    "crop": lambda x: torch.std_mean(x[5:, 1:, 3:30:2], (0, 1)),
    "norm": lambda x: torch.linalg.vector_norm(x, dim=0),
    "largest": lambda x: x.max(0),
    "place": lambda x: x.argmin(0),
    "range": lambda x: x.aminmax(dim=0),
    "halves": lambda x: x.view(6000, -1)[:, 1:].view(torch.bfloat16)[:, 1::2].std(0),
}


@pytest.fixture(scope="module")
def cluster():
    with fp.LocalCluster(1, 0, session_memory_bytes=16 * MIB, cache_bytes=MIB) as found:
        with found.connect() as session:
            session.sites[SITE].save("d", {"x": X[:2]})
        store = found._steward(SITE).store
        label = store.describe("d").provenance
        store.save("d", {"x": X}, owner="researcher", provenance=label, overwrite=True)
        yield found


@pytest.fixture(scope="module", params=[1, 3], ids=["one thread", "three"])
def x(cluster, request):
    with cluster.connect(threads=request.param) as session:
        yield session.sites[SITE].dataset("d")["x"]


def read_bytes(cluster):
    return sum(psutil.Process(pid).io_counters().read_chars for pid in cluster.executor_pids(SITE))


@pytest.mark.parametrize("case", CALLS)
def test_a_reduction_by_columns_gives_pytorchs_bits(cluster, x, case):
    before, found, expected = read_bytes(cluster), CALLS[case](x), CALLS[case](X)
    pairs = zip(found, expected, strict=True) if isinstance(found, tuple) else [(found, expected)]
    assert all(torch.equal(ours.cpu(), theirs) for ours, theirs in pairs)
    assert read_bytes(cluster) - before < 32 * X.nbytes


@pytest.mark.parametrize("threads", [1, 2, 3, 5])
def test_bands_of_any_shape_change_no_bit(threads, request):
    request.addfinalizer(functools.partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(threads)
    draw, source, banded = random.Random(threads), torch.Generator().manual_seed(threads), 0
    for _ in range(150):
        shape = [draw.randint(20, 90), draw.randint(1, 3), draw.randint(1, 70), draw.randint(1, 90)]
        x = torch.randn(shape, generator=source, dtype=draw.choice([torch.float32, torch.float64]))
        if draw.random() < 0.3:
            x = x[:, :, :: draw.randint(1, 2)].permute(draw.sample(range(4), 4))
        name = draw.choice(["sum.dim_IntList", "mean.dim", "std.correction", "linalg_vector_norm"])
        packet, _, overload = name.partition(".")
        call = getattr(getattr(torch.ops.aten, packet), overload or "default")
        dim = draw.choice([[0], [0, 1], [0, 2], [1]])
        expected = call(x, dim=dim)
        kernel = SimpleNamespace(
            operation=SimpleNamespace(packet=packet, overload=call),
            operands=[layout_of(x)],
            results=[layout_of(expected)],
            written=(),
            arguments=lambda given, _, dim=dim: {"self": given[0], "dim": dim},
        )
        room_bytes = x.nbytes // draw.randint(2, 9)
        if bands := bands_of(kernel, (), room_bytes):
            banded += 1
            [found] = bands.run(x, torch.empty(bands.size_bytes, dtype=torch.uint8), ())
            assert bands.size_bytes <= room_bytes
            torch.testing.assert_close(found, expected, rtol=0, atol=0, equal_nan=True)
    assert banded > 30


def test_any_other_walk_is_refused_and_harms_nothing(cluster, x):
    before = read_bytes(cluster)
    with pytest.raises(fp.QuotaExceeded, match="again and again"):
        x.permute(0, 2, 3, 1).mean(0).cpu()
    assert read_bytes(cluster) - before < 200 * X.nbytes
    assert torch.equal(x.amax((1, 2, 3)).cpu(), X.amax((1, 2, 3)))
