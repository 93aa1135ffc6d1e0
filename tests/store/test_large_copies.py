"""Calls that copy their whole operand give PyTorch's bits when no memory has room for the copy."""

import contextlib
import random

import pytest
import torch

import farpoint as fp
from farpoint.site.store.derived import ConvertedReader, MemoryReader
from farpoint.site.store.reader import StoredView, can_page
from farpoint.wire import tensors
from farpoint.wire.limits import MIB

SITE = "site-00"
needs_paging = pytest.mark.skipif(not can_page(), reason="userfaultfd is not allowed here")


@pytest.mark.parametrize("seed", range(20))
def test_any_bytes_of_a_converted_view_are_those_of_its_copy(seed, monkeypatch):
    draw = random.Random(seed)
    monkeypatch.setattr("farpoint.site.store.derived._SOURCE_BYTES_MAX", draw.choice([8, 300]))
    monkeypatch.setattr("farpoint.site.store.derived._GATHERED_ELEMENTS_MAX", 200)
    whole = torch.arange(-1000, 1520, dtype=torch.int16).view(5, 7, 8, 9)
    cuts = [slice(draw.randrange(3), draw.randint(3, 9), draw.randint(1, 2)) for _ in range(4)]
    view = whole[tuple(cuts)].permute(draw.sample(range(4), 4))
    dtype = draw.choice([torch.int64, torch.float32, torch.bfloat16, torch.bool])
    copy = view.to(dtype).contiguous() if seed % 2 else view.to(dtype)
    source = MemoryReader(whole, whole.nbytes), tensors.layout_of(view), 2 * view.storage_offset()
    reader = ConvertedReader(StoredView(*source), tensors.layout_of(copy))
    for _ in range(10):
        start, end = sorted(draw.sample(range(copy.nbytes + 1), 2))
        reader.read(start, found := memoryview(bytearray(end - start)))
        assert found == tensors.memory(copy)[start:end]


@pytest.fixture(scope="module")
def fields():
    source = torch.Generator().manual_seed(0)
    scans = torch.randint(-1000, 2000, (48, 3, 500, 500), dtype=torch.int16, generator=source)
    return {"ct": scans, "mask": (scans > 1900).byte(), "half": (scans / 2**17).half()}


@contextlib.contextmanager
def site_with(fields, **settings):
    with fp.LocalCluster(1, 0, session_memory_bytes=48 * MIB, **settings) as cluster:
        cluster.add_dataset(SITE, "d", fields)
        cluster.grant(SITE, "d", release="aggregates")
        with cluster.connect() as session:
            yield session.sites[SITE]


@pytest.fixture(scope="module")
def site(fields):
    """The scans have 72 MB, which is more than the cache and than a session's quota."""
    with site_with(fields, cache_bytes=MIB) as connected:
        yield connected


COHORT = torch.arange(47, 7, -1)
CALLS = {
    "sum": lambda d: d["ct"][:20].sum(),
    "sum of a mask": lambda d: d["mask"][:20].sum(),
    "sum of a crop": lambda d: d["ct"][:, 1:, 3:-4:1].sum((0, 2, 3), dtype=torch.float32),
    "sum of halves": lambda d: d["half"].sum((0, 2, 3)),
    "mean": lambda d: d["ct"].mean(dtype=torch.float32),
    "mean of a turned crop": lambda d: (
        d["ct"][1:, :, :, 7:].transpose(1, 3).mean(dtype=torch.float)
    ),
    "mean of halves": lambda d: d["half"].mean(),
    "norm": lambda d: torch.linalg.vector_norm(d["half"][:20], dtype=torch.float64),
    "count": lambda d: d["mask"][:20].count_nonzero((0, 2, 3)),
    "largest of a crop": lambda d: d["ct"][:, :, 1:].max(),
    "cast of a cohort": lambda d: d["ct"][COHORT].float().mean(),
    "cast and deviation": lambda d: d["ct"].float().std(),
    "rows of a cast": lambda d: d["mask"].float()[torch.arange(47, 35, -1), 1, :90].mean(),
}


@needs_paging
@pytest.mark.parametrize("case", CALLS)
def test_a_call_that_converts_a_field_larger_than_memory(site, fields, case):
    found, expected = CALLS[case](site.dataset("d")).cpu(), CALLS[case](fields)
    assert found.dtype == expected.dtype and torch.equal(found, expected)


@needs_paging
def test_a_cached_field_in_a_plan(fields):
    def both(scans):
        return scans.float().mean() * 2 + scans.sum()

    with site_with({"ct": fields["ct"][:18]}) as site:
        scans, planned = site.dataset("d")["ct"], fp.plan(both)
        assert {planned(scans).item() for _ in range(4)} == {both(fields["ct"][:18]).item()}
        assert planned.replays


def test_a_cohort_larger_than_memory_is_saved(site, fields):
    site.save("cohort", {"ct": site.dataset("d")["ct"][COHORT]})
    found = site.dataset("cohort")["ct"][:, 1, ::9].sum(0).cpu()
    assert torch.equal(found, fields["ct"][COHORT, 1, ::9].sum(0))


def test_a_cast_stays_protected_and_has_no_room_to_be_written(site):
    scans = site.dataset("d")["ct"].float()
    with pytest.raises(fp.ReleaseRefused):
        scans[3].cpu()
    with pytest.raises(fp.OperationFailed, match="IndexError"):
        scans[COHORT + 1][0, 0, 0, 0].item()
    with pytest.raises(fp.QuotaExceeded, match="to write to"):
        scans.div_(255)[0, 0, 0, 0].item()


@pytest.mark.parametrize("part", [(slice(48, None),), (slice(None), slice(0)), (3, 1, slice(0))])
def test_an_empty_part_of_a_cast_or_a_cohort_is_saved(site, fields, part):
    for make in (lambda ct: ct.float(), lambda ct: ct[COHORT]):
        site.save("nothing", {"x": make(site.dataset("d")["ct"])[part]}, overwrite=True)
        assert site.dataset("nothing")["x"].shape == make(fields["ct"])[part].shape


def test_an_empty_slice_of_a_cast_is_fetched_and_shared():
    with fp.LocalCluster(1, 0, session_memory_bytes=16 * MIB) as cluster, cluster.connect() as s:
        s.sites[SITE].save("mine", {"x": torch.ones(100, 65536, dtype=torch.uint8)})
        cast = s.sites[SITE].dataset("mine")["x"].float()
        for nothing in (cast[100:], cast[:, :0], cast[7, 9:9], cast.T[:0]):
            assert nothing.cpu().shape == s.adopt(fp.share(nothing)).shape == nothing.shape
