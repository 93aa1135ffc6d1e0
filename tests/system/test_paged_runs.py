"""A reduction of a paged field over its records and its innermost axis needs few passes."""

import functools
import random
from types import SimpleNamespace

import psutil
import pytest
import torch

from farpoint.site.executor.bands import bands_of
from farpoint.wire.limits import MIB
from farpoint.wire.tensors import flatten, layout_of
from tests.store.test_reading import needs_paging

SITE = "site-00"
NAMES = (
    *("sum.dim_IntList", "mean.dim", "amax.default", "amin.default"),
    *("std.correction", "var_mean.correction", "linalg_vector_norm.default"),
)


@needs_paging
@pytest.mark.timeout(300)
def test_it_gives_pytorchs_bits_in_few_passes(make_cluster):
    x = torch.randn(3000, 100, 21, generator=torch.Generator().manual_seed(0))
    cluster = make_cluster(sites=1, rtt_ms=0, session_memory_bytes=16 * MIB, cache_bytes=MIB)
    cluster.add_dataset(SITE, "d", {"x": x})
    cluster.grant(SITE, "d", release="aggregates")

    def read_bytes():
        executors = map(psutil.Process, cluster.executor_pids(SITE))
        return sum(each.io_counters().read_chars for each in executors)

    with cluster.connect() as session:
        paged = session.sites[SITE].dataset("d")["x"]
        for reduce in (torch.sum, torch.mean, torch.std):
            before = read_bytes()
            assert torch.equal(reduce(paged, (2, 0)).cpu(), reduce(x, (2, 0)))
            assert read_bytes() - before < 32 * x.nbytes


@pytest.mark.parametrize("threads", [1, 2, 3, 5])
def test_bands_across_runs_change_no_bit(threads, request):
    request.addfinalizer(functools.partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(threads)
    draw, source, banded = random.Random(threads), torch.Generator().manual_seed(threads), 0
    for _ in range(300):
        shape = [draw.randint(1, most) for most in draw.sample([3, 12, 40, 60], 4)]
        shape.append(draw.choice([1, 2, 7, 33]))
        x = torch.randn(shape, generator=source, dtype=draw.choice([torch.float32, torch.float64]))
        order = draw.sample(range(5), 5) if draw.random() < 0.3 else list(range(5))
        x = x[:, :, :, :: draw.choice([1, 1, 1, 2])].permute(order)
        dim = [order.index(axis) for axis in (4, *draw.sample(range(4), draw.randint(1, 3)))]
        packet, overload = draw.choice(NAMES).split(".")
        call = getattr(getattr(torch.ops.aten, packet), overload)
        expected = flatten(call(x, dim=dim))
        kernel = SimpleNamespace(
            operation=SimpleNamespace(packet=packet, overload=call),
            operands=[layout_of(x)],
            results=list(map(layout_of, expected)),
            written=(),
            arguments=lambda given, _, dim=dim: {"self": given[0], "dim": dim},
        )
        if bands := bands_of(kernel, (), x.nbytes // draw.randint(2, 9)):
            banded += 1
            found = bands.run(x, torch.empty(bands.size_bytes, dtype=torch.uint8), ())
            torch.testing.assert_close(found, expected, rtol=0, atol=0, equal_nan=True)
    assert banded > 50
