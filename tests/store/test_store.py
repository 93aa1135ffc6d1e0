import os
import re
import shutil

import pytest
import torch

from farpoint.errors import AccessDenied, LeaseExpired, OperationFailed, QuotaExceeded, SetupError
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES
from tests.store.helpers import exit_code, files, read_version, start_process, store_on, version


def as_bytes(tensor):
    return tensor.clone(memory_format=torch.contiguous_format).reshape(-1).view(torch.uint8)


@pytest.mark.filterwarnings("ignore:ComplexHalf")
def test_every_type_and_stride_comes_back_on_its_own_aligned_storage(store):
    generator = torch.Generator().manual_seed(0)
    noise = torch.randint(0, 2, (3, 48), dtype=torch.uint8, generator=generator)
    big = torch.randn(3, 700, 500, generator=generator)
    fields = {name: noise.view(dtype) for name, dtype in DTYPES.items()} | {
        "scalar": torch.tensor(1.5, dtype=torch.bfloat16),
        "empty": torch.empty(0, 3),
        "transposed": big.permute(2, 0, 1),
        "rows over a chunk": big,
        "gaps": big[:, 1::3, 5:],
        "zeros": torch.zeros(900_000),
        "broadcast": torch.arange(3).expand(4, 3),
        "conjugated": torch.tensor([1 + 2j]).conj(),
        "negated": torch.tensor([1 + 2j]).conj().imag,
        "parameter": torch.ones(2, requires_grad=True),
    }
    store.save("d", fields, owner="ada", provenance=b"\x00\xff")
    stored = store.open("d")
    assert (stored.owner, stored.description.provenance) == ("ada", b"\x00\xff")
    assert list(stored.fields) == list(fields)
    for name, tensor in stored.fields.items():
        assert (tensor.dtype, tensor.shape) == (fields[name].dtype, fields[name].shape)
        assert torch.equal(as_bytes(tensor), as_bytes(fields[name].detach())), name
        assert tensor.stride() == store.describe("d").fields[name].stride
        assert tensor.storage_offset() == tensor.data_ptr() % 64 == 0
        assert tensor.untyped_storage().nbytes() == tensor.nbytes


def test_a_dataset_of_only_empty_fields(store):
    store.save("d", {"x": torch.empty(0)}, owner="ada")
    assert store.open("d").fields["x"].shape == (0,)


def test_the_most_fields_fit_and_one_more_is_refused(store):
    fields = {str(index): torch.tensor(index) for index in range(16_384)}
    store.save("d", fields, owner="ada")
    assert [int(each) for each in store.open("d").fields.values()] == list(range(16_384))
    with pytest.raises(QuotaExceeded):
        store.save("e", fields | {"more": torch.ones(1)}, owner="ada")


@pytest.mark.parametrize("name", ["../../out", "/etc/x", ".", "..", "a/b", "é" * 256, "lock"])
def test_a_name_is_never_a_path(store, folders, tmp_path, name):
    store.save(name, {name: torch.ones(1)}, owner="ada")
    assert [each.name for each in store.list()] == [name]
    [entry] = files(tmp_path / "run")
    assert re.fullmatch(r"run/owners/[0-9a-f]{64}/[0-9a-f-]+", str(entry.relative_to(tmp_path)))
    assert files(tmp_path) == files(*folders, tmp_path / "run")


@pytest.mark.parametrize("name", ["", "x" * 257, "a\nb", "a\x00", "\udc80"])
def test_a_bad_name_is_refused(store, name):
    with pytest.raises(OperationFailed, match="printable"):
        store.save(name, version(1), owner="ada")
    with pytest.raises(AccessDenied):
        store.open(name)


@pytest.mark.parametrize("shapes", [[(3,), (4,)], [()], [(0, 2)]])
def test_an_import_needs_records_on_axis_0(store, shapes):
    with pytest.raises(OperationFailed, match="axis 0"):
        store.save("d", {str(shape): torch.ones(shape) for shape in shapes}, owner=None)


def test_only_the_owner_overwrites_or_deletes(store):
    store.save("d", version(1), owner="ada")
    with pytest.raises(OperationFailed, match="exists already"):
        store.save("d", version(2), owner="ada")
    for other in ("bob", None):
        with pytest.raises(AccessDenied):
            store.save("d", {"x": torch.ones(1)}, owner=other, overwrite=True)
        with pytest.raises(AccessDenied) as not_yours:
            store.delete("d", owner=other)
    assert read_version(store) == 1
    store.delete("d", owner="ada")
    with pytest.raises(AccessDenied) as absent:
        store.open("d")
    assert str(absent.value) == str(not_yours.value)
    store.save("d", version(3), owner="bob")
    assert read_version(store) == 3


def test_a_save_that_is_no_longer_wanted_leaves_nothing(store, folders):
    store.save("d", version(1), owner="ada")
    before = files(*folders)
    for name in ("d", "new"):
        with pytest.raises(LeaseExpired):
            store.save(name, version(2), owner="ada", overwrite=True, still_wanted=lambda: False)
    assert files(*folders) == before
    assert read_version(store) == 1


@pytest.mark.parametrize(
    ("writes", "problem"),
    [([("x", 3)], "fewer"), ([("x", 5)], "more"), ([("y", 4), ("x", 4)], "order")],
)
def test_a_writer_given_the_wrong_values_commits_nothing(store, folders, writes, problem):
    layouts = dict.fromkeys("xy", Layout.contiguous("float32", (4,)))
    with (
        pytest.raises(OperationFailed, match=problem),
        store.writer("d", layouts, owner=None) as writer,
    ):
        for field, count in writes:
            writer.write(field, torch.ones(count))
    assert files(*folders) == []


def test_200_gb_of_mostly_holes_opens_reads_and_repairs(store, folders):
    records, values = 50_000, 1_000_000
    with store.writer("d", {"x": Layout.contiguous("float32", (records, values))}, owner=None) as w:
        w.write_zeros("x", (records - 2) * values)
        w.write("x", torch.ones(values))
        w.write_zeros("x", values)
    shutil.rmtree(folders[0])
    store.recover()
    assert store.open("d").readers["x"].rows(range(records - 3, records)).sum(1).tolist() == [
        0,
        values,
        0,
    ]
    assert len(files(*folders)) == 4
    assert sum(path.stat().st_blocks * 512 for path in files(*folders)) < 32 << 20


def test_starting_and_opening_read_no_data_and_a_row_reads_only_itself(store, monkeypatch):
    store.save("d", {"x": torch.ones(20, 100_000)}, owner=None)
    sizes, preadv = [], os.preadv
    monkeypatch.setattr(os, "preadv", lambda *given: sizes.append(preadv(*given)) or sizes[-1])
    store.recover()
    reader = store.open("d").readers["x"]
    assert sizes == []
    reader.rows([3, 17])
    assert sum(sizes) == 2 * 400_000


def test_an_open_save_outlives_its_version(store):
    store.save("d", version(1), owner="ada")
    first = store.open("d")
    store.save("d", version(2), owner="ada", overwrite=True)
    assert store.describe("d").version != first.version
    store.delete("d", owner="ada")
    assert torch.equal(first.fields["a"], version(1)["a"])


def test_recovery_spares_an_import_in_progress(store):
    with store.writer("d", {"x": Layout.contiguous("float32", (2,))}, owner=None) as writer:
        writer.write("x", torch.ones(2))
        store.recover()
    assert store.open("d").fields["x"].tolist() == [1, 1]


def test_readers_never_go_backwards_while_another_process_overwrites(store):
    store.save("d", version(0), owner="ada")

    def write():
        for number in range(1, 21):
            store.save("d", version(number), owner="ada", overwrite=True)

    def read():
        seen = []
        for _ in range(60):
            store.recover()
            seen.append(read_version(store))
        assert seen == sorted(seen)

    processes = [start_process(each) for each in (write, read, read)]
    assert [exit_code(process) for process in processes] == [0, 0, 0]
    assert read_version(store) == 20


def test_one_of_many_racing_for_a_name_gets_it(store):
    def claim(number):
        try:
            store.save("d", version(number), owner=str(number), overwrite=True)
        except AccessDenied:
            raise SystemExit(7) from None

    processes = [start_process(claim, number) for number in range(6)]
    codes = [exit_code(process) for process in processes]
    assert sorted(codes) == [0, 7, 7, 7, 7, 7]
    assert read_version(store) == int(store.describe("d").owner) == codes.index(0)


def test_a_later_format_is_refused(tmp_path):
    (tmp_path / "format-3").mkdir()
    with pytest.raises(SetupError, match="upgrade"):
        store_on([tmp_path], tmp_path)
