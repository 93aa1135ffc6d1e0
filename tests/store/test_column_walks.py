"""A kernel that walks down the columns of a paged field ends after a bounded number of reads."""

import psutil
import pytest
import torch

import farpoint as fp
from farpoint.wire.limits import MIB
from tests.store.test_reading import needs_paging

pytestmark = [needs_paging, pytest.mark.timeout(180)]
SITE = "site-00"
X = torch.randn(6000, 3, 37, 9, generator=torch.Generator().manual_seed(0))
"""It has 24 MB, and a record is less than a page."""
CALLS = {
    "deviation": lambda x: x.std(0),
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


def test_any_other_walk_is_refused_and_harms_nothing(cluster, x):
    before = read_bytes(cluster)
    with pytest.raises(fp.QuotaExceeded, match="again and again"):
        x.permute(0, 2, 3, 1).mean(0).cpu()
    assert read_bytes(cluster) - before < 200 * X.nbytes
    assert torch.equal(x.amax((1, 2, 3)).cpu(), X.amax((1, 2, 3)))
