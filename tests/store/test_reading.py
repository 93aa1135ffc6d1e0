"""Kernels on fields that the cache does not hold give the bits of plain PyTorch."""

import fcntl
import mmap
import os
from types import SimpleNamespace

import psutil
import pytest
import torch

import farpoint as fp
from farpoint.site.executor import opened_datasets
from farpoint.site.store import _cache, _pager, reader
from farpoint.wire.limits import KIB, MIB
from tests.simulation.world import World
from tests.store.helpers import data_files, flip_byte, store_on

X = torch.randn(96, 6, 5000, generator=torch.Generator().manual_seed(0))
ROWS = torch.tensor([70, 3, 4, 5, 95, 3])
needs_paging = pytest.mark.skipif(not reader.can_page(), reason="userfaultfd is not allowed here")


@pytest.fixture
def world(monkeypatch):
    """The field has 11 MB, which is more than the cache and than a session's whole quota."""
    monkeypatch.setattr(reader, "SMALL_IMAGE_BYTES_MAX", 64 * KIB)
    monkeypatch.setattr(reader, "_PIECE_BYTES_MAX", MIB)
    with World(cache_bytes=MIB, session_memory_bytes=10 * MIB) as simulated:
        yield simulated


@pytest.fixture
def site(world):
    return world.connect("ada").site("a")


@pytest.fixture
def x(world, site):
    world.sites["a"].store.save("d", {"x": X}, owner="ada", provenance=_open_label())
    return site.dataset("d")["x"]


def _open_label():
    from farpoint.site.policy.labels import OPEN, encoding

    return encoding.encode({"x": OPEN})


@pytest.fixture
def read_bytes(monkeypatch):
    sizes, preadv = [], os.preadv
    monkeypatch.setattr(os, "preadv", lambda *given: sizes.append(preadv(*given)) or sizes[-1])
    return sizes


PARTS = {
    "rows": lambda x: x[ROWS],
    "from the end": lambda x: x[-ROWS],
    "index_select": lambda x: x.index_select(0, ROWS.to(x.device, torch.int32)),
    "grid": lambda x: x[ROWS.view(2, 3)],
    "two axes": lambda x: x[ROWS, ROWS % 6],
    "broadcast axes": lambda x: x[ROWS[:, None], torch.tensor([5, 0])],
    "merged axes": lambda x: x.view(-1, 5000)[ROWS * 6 + 1],
    "crop": lambda x: x[:, 1:3, 7:4000:3][ROWS],
    "turned records": lambda x: x.transpose(1, 2)[ROWS],
    "another type": lambda x: x.view(torch.int16)[ROWS],
    "one element each": lambda x: x[ROWS, 2, 11],
    "no rows": lambda x: x[ROWS[:0]],
    "slice": lambda x: x[7:12, :, 3:].sum(2),
    "two slices": lambda x: x[1:3] * x[50:52],
    "record": lambda x: x[9],
    "fetched crop": lambda x: x[::9, 2, ::7],
    "nothing": lambda x: x[5:5].sum(),
}
WHOLES = {
    "mean": lambda x: x.mean(),
    "mean of records": lambda x: x.mean(0),
    "each record's sum": lambda x: x.sum((1, 2)),
    "deviation": lambda x: x[:, 1:].std(),
    "largest": lambda x: x.amax(2),
    "with itself": lambda x: x.view(96, -1) @ x.view(96, -1).T,
    "column": lambda x: x[:, 0, 0] * 2,
    "inner axis": lambda x: x[:, :, ROWS],
    "mask": lambda x: x[(torch.arange(96) % 40 == 0).to(x.device)],
    "fetched across": lambda x: x[:, :, :9].permute(2, 0, 1),
}


@pytest.mark.parametrize("case", PARTS)
def test_a_part_of_a_field(x, case):
    found, expected = PARTS[case](x).cpu(), PARTS[case](X)
    assert torch.equal(found, expected)


@needs_paging
@pytest.mark.parametrize("case", WHOLES)
def test_the_whole_of_a_field_that_is_larger_than_memory(x, case):
    assert torch.equal(WHOLES[case](x).cpu(), WHOLES[case](X))


@needs_paging
def test_saves_and_shares_of_a_field_on_disk(world, site, x):
    views = {
        "all": lambda x: x,
        "some": lambda x: x[3:70:2, 1:],
        "turned": lambda x: x.permute(2, 1, 0),
    }
    site.save("copy", {name: view(x) for name, view in views.items()})
    saved = world.sites["a"].store.open("copy").fields
    assert all(torch.equal(saved[name], view(X)) for name, view in views.items())
    adopted = world.clients[0].session.adopt(fp.share(x[5:9, 1:], lifetime_s=1))
    assert torch.equal(adopted.cpu(), X[5:9, 1:])
    assert torch.equal(x[2].to(world.clients[0].device("b")).cpu(), X[2])


def test_without_paging_a_view_must_fit_the_quota(x, monkeypatch):
    monkeypatch.setattr(_pager, "_refusal", lambda: "Operation not permitted")
    assert torch.equal(x[:50].mean().cpu(), X[:50].mean())
    with pytest.raises(
        fp.QuotaExceeded, match=r"userfaultfd \(Operation not permitted\): .* allow"
    ):
        x.mean().item()


def test_wrong_calls_fail_and_harm_nothing(x):
    for wrong in (lambda: x[ROWS + 1], lambda: x.index_select(0, -ROWS.to(x.device))):
        with pytest.raises(fp.OperationFailed, match="out of bounds"):
            wrong().cpu()
    assert torch.equal(x[ROWS].cpu(), X[ROWS])
    with pytest.raises(fp.AccessDenied, match="read-only"):
        x.add_(1).sum().item()


@pytest.mark.parametrize("case", ["rows", "slice", pytest.param("mean", marks=needs_paging)])
def test_damage_to_one_copy_changes_nothing_and_to_both_is_an_error(world, x, case):
    use, offset = (PARTS | WHOLES)[case], (70 if case == "rows" else 8) * X[0].nbytes + 100
    first, second = data_files(world.sites["a"].disk.root)
    flip_byte(first, offset)
    assert torch.equal(use(x).cpu(), use(X))
    assert first.read_bytes() == second.read_bytes()
    for path in (first, second):
        flip_byte(path, offset)
    with pytest.raises(fp.ObjectLost, match="damaged"):
        use(x).cpu()
    assert torch.equal(x[20].cpu(), X[20])


STEPS = {
    "gather": lambda x, rows, start: x[rows].square().sum(0) * 2,
    "slice": lambda x, rows, start: x[start : start + 3].square().sum(0) * 2,
}


@pytest.mark.parametrize("planned", [False, True])
@pytest.mark.parametrize("kind", STEPS)
def test_queued_steps_are_read_together_and_once(world, x, read_bytes, kind, planned):
    step = fp.plan(STEPS[kind]) if planned else STEPS[kind]
    batches = list(torch.randperm(96, generator=torch.Generator().manual_seed(1)).split(3))
    for start, rows in enumerate(batches[:8]):
        step(x, rows, start).cpu()
    world.sites["a"].disk_s = lambda: 0.1
    read_bytes.clear()
    began = world.now
    found = [step(x, rows, 3 * start).mean() for start, rows in enumerate(batches[8:])]
    found = torch.stack(found).cpu()
    assert world.now - began < 0.1 * len(found) / 3
    rounding_bytes = 2 * mmap.PAGESIZE * len(read_bytes)
    assert sum(read_bytes) - rounding_bytes <= len(found) * 3 * X[0].nbytes
    assert len(read_bytes) <= len(found) * 3
    expected = [STEPS[kind](X, rows, 3 * start).mean() for start, rows in enumerate(batches[8:])]
    assert torch.equal(found, torch.stack(expected))
    assert not planned or step.replays > 20


@pytest.mark.parametrize(
    ("cache_bytes", "memory_bytes", "expected"),
    [(8 * MIB, MIB, [False, False]), (MIB, MIB, [True, True]), (MIB, 64 * MIB, [True, False])],
)
def test_a_field_bypasses_the_page_cache_until_it_is_worth_keeping_there(
    folders, tmp_path, monkeypatch, cache_bytes, memory_bytes, expected
):
    def watched(descriptor, *rest):
        modes.add(bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT))
        return preadv(descriptor, *rest)

    store, preadv = store_on(folders, tmp_path, cache_bytes=cache_bytes), os.preadv
    store.save("d", {"x": X}, owner=None)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(total=memory_bytes))
    field = store.open("d").readers["x"]
    monkeypatch.setattr(os, "preadv", watched)
    for is_direct in expected:
        modes = set()
        assert torch.equal(field.rows(range(len(X))), X)
        assert modes == {is_direct}


def test_a_wrong_guess_at_the_rows_is_not_used(x):
    rows, found = ROWS.to(x.device), []
    x[rows].cpu()
    for _ in range(4):
        rows.sub_(1)
        found.append(x[rows].sum())
    expected = [X[ROWS - count].sum() for count in range(1, 5)]
    assert torch.equal(torch.stack(found).cpu(), torch.stack(expected))


def test_a_neighbour_works_while_a_session_waits_for_a_slow_disk():
    with World(sites=1, sessions_per_executor=64, cache_bytes=1) as world:
        site, other = world.connect("ada").site("a"), world.connect("bob").device("a")
        site.save("d", {"x": X})
        x = site.dataset("d")["x"]
        torch.ones(1, device=other).item()
        world.sites["a"].disk_s = lambda: 5.0
        waiting, began = fp.fetch(x[ROWS]), world.now
        assert torch.ones(3, device=other).sum().item() == 3
        assert (world.now - began < 0.2, waiting.done()) == (True, False)
        assert torch.equal(world.result(waiting), X[ROWS])


def test_a_field_enters_the_cache_once_that_pays_and_is_then_never_read(monkeypatch, read_bytes):
    monkeypatch.setattr(reader, "SMALL_IMAGE_BYTES_MAX", 64 * KIB)
    with World(sites=1) as world:
        site = world.connect("ada").site("a")
        site.save("d", {"x": X})
        x = site.dataset("d")["x"]
        x[ROWS].cpu()
        assert sum(read_bytes) == len(ROWS) * X[0].nbytes
        for _ in range(int(opened_datasets._ADMITTED_SHARE * 96 / 6) + 3):
            x[ROWS].cpu()
        again = world.connect("ada#2").site("a").dataset("d")["x"]
        again[ROWS].cpu()
        read_bytes.clear()
        for path in data_files(world.sites["a"].disk.root):
            flip_byte(path)
        assert torch.equal(x.mean(0).cpu(), X.mean(0))
        assert torch.equal(again[:3].cpu(), X[:3])
        assert not read_bytes


def test_the_cache_is_shared_bounded_and_cannot_be_written(folders, tmp_path, read_bytes):
    def load(store, name):
        (group,) = store.open(name).groups().values()
        return list(group.load(may_read=True).values())

    (tmp_path / "run").mkdir()
    one, other = (store_on(folders, tmp_path, cache_bytes=20 * MIB) for _ in range(2))
    for name in "ab":
        one.save(name, {"x": X}, owner=None)
    held = load(one, "a")
    read_bytes.clear()
    assert torch.equal(load(other, "a")[0], X)
    assert (load(other, "b"), read_bytes) == ([], [])
    [(_, _, path)] = _cache.Cache(tmp_path / "run", 0)._holders()
    with open(path, "r+b", buffering=0) as file, pytest.raises(PermissionError):
        file.write(b"x")
    del held
    assert torch.equal(load(other, "b")[0], X)


@needs_paging
def test_a_real_site_trains_and_reduces_on_a_field_larger_than_its_memory():
    values = torch.randn(600, 50_000, generator=torch.Generator().manual_seed(0))
    settings = {"memory_bytes": 96 * MIB, "session_memory_bytes": 64 * MIB, "cache_bytes": 8 * MIB}
    with fp.LocalCluster(1, rtt_ms=0, **settings) as cluster, cluster.connect() as session:
        cluster.add_dataset("site-00", "d", {"x": values})
        cluster.grant("site-00", "d", release="aggregates")
        x = session.sites["site-00"].dataset("d")["x"]
        assert torch.equal(x.mean().cpu(), values.mean())
        assert torch.equal(x.mean(0).cpu(), values.mean(0))
        step, batches = fp.plan(lambda rows: x[rows].square().mean()), torch.randperm(600).split(20)
        found = torch.stack([step(rows) for rows in batches]).cpu()
        assert torch.equal(found, torch.stack([values[rows].square().mean() for rows in batches]))
