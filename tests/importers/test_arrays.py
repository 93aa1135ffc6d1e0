import numpy as np
import pytest
import torch
from safetensors.torch import save_file

from farpoint.errors import FarpointError, SetupError
from farpoint.importers import arrays
from farpoint.importers.dataset import gather
from farpoint.importers.options import Labels, Sources
from tests.store.helpers import files, flip_byte

VALUES = np.arange(7 * 3 * 5).reshape(7, 3, 5)


@pytest.fixture(autouse=True)
def small_pieces(monkeypatch):
    monkeypatch.setattr(arrays, "PIECE_BYTES", 150)


@pytest.mark.parametrize("dtype", ["<f4", ">f4", ">i2", "uint16", "bool", "complex64"])
@pytest.mark.parametrize("order", "CF")
def test_npy_in_any_byte_and_axis_order(imported, tmp_path, dtype, order):
    array = VALUES.astype(dtype, order=order)
    np.save(tmp_path / "scans.npy", array)
    stored = imported(tmp_path / "scans.npy")["scans"].numpy()
    assert stored.dtype.name == array.dtype.name
    assert np.array_equal(stored, array)


def test_pieces_are_bounded(tmp_path):
    np.save(tmp_path / "x.npy", VALUES.astype("f4"))
    field = gather(Sources([(None, tmp_path / "x.npy")]))["x"]
    assert [len(piece) for _, piece in field.pieces()] == [2, 2, 2, 1]


def test_safetensors_without_their_metadata(imported, tmp_path):
    tensors = {
        "scans": torch.tensor(VALUES).bfloat16(),
        "labels": torch.arange(7, dtype=torch.int8),
    }
    save_file(tensors, tmp_path / "all.safetensors", {"patient": "SECRET"})
    torch.testing.assert_close(imported(tmp_path / "all.safetensors"), tensors, rtol=0, atol=0)
    assert not any(b"SECRET" in path.read_bytes() for path in files(tmp_path / "site"))


def test_labels_follow_an_array_s_order(imported, tmp_path):
    np.save(tmp_path / "x.npy", VALUES[:3])
    (tmp_path / "l.csv").write_text("label\n2\n0\n1\n")
    fields = imported(("scans", tmp_path / "x.npy"), labels=Labels(tmp_path / "l.csv"))
    assert (list(fields), fields["labels"].tolist()) == (["scans", "labels"], [2, 0, 1])


@pytest.mark.parametrize(
    "array", [np.array(["a"]), np.array([{}]), np.array(3), np.zeros((0, 2)), np.zeros(2, "i4,f4")]
)
def test_an_array_that_is_not_records_of_numbers_is_refused(imported, tmp_path, array):
    np.save(tmp_path / "odd.npy", array)
    with pytest.raises(SetupError, match=r"odd\.npy"):
        imported(tmp_path / "odd.npy")


def test_cut_files_are_refused(imported, tmp_path):
    np.save(tmp_path / "cut.npy", VALUES)
    save_file({"x": torch.tensor(VALUES)}, tmp_path / "cut.safetensors")
    for path in (tmp_path / "cut.npy", tmp_path / "cut.safetensors"):
        path.write_bytes(path.read_bytes()[:-1])
        with pytest.raises(SetupError, match=path.name):
            imported(path)


def test_arrays_of_different_lengths_are_refused(imported, tmp_path):
    np.save(tmp_path / "x.npy", VALUES)
    np.save(tmp_path / "y.npy", VALUES[1:])
    with pytest.raises(FarpointError, match="same records"):
        imported(tmp_path / "x.npy", tmp_path / "y.npy")


@pytest.mark.parametrize(
    ("value", "dtype"),
    [(0.5, "int64"), (-1, "uint8"), (-1, "uint64"), (7e4, "float16"), (2, "bool")],
)
def test_a_type_that_would_change_a_value_is_refused(imported, tmp_path, value, dtype):
    np.save(tmp_path / "x.npy", np.array([value]))
    with pytest.raises(SetupError, match="cannot hold"):
        imported(tmp_path / "x.npy", dtypes={"x": dtype})


@pytest.mark.parametrize("save", [np.savez, np.savez_compressed])
def test_npz_streams_each_array(imported, tmp_path, save):
    arrays = {"x": VALUES.astype(">f4"), "y": np.asfortranarray(VALUES)}
    save(tmp_path / "a.npz", **arrays)
    for name, stored in imported(tmp_path / "a.npz").items():
        assert np.array_equal(stored, arrays[name])
    assert len(list(gather(Sources([(None, tmp_path / "a.npz")]))["x"].pieces())) == 4
    picked = imported(("scans", tmp_path / "a.npz"), patterns={"scans": ["y"]})
    assert np.array_equal(picked["scans"], VALUES)


def test_a_damaged_npz_is_refused(imported, tmp_path):
    np.savez(tmp_path / "a.npz", x=np.zeros((9000, 2)))
    flip_byte(tmp_path / "a.npz", 100_000)
    with pytest.raises(SetupError, match=r"a\.npz"):
        imported(tmp_path / "a.npz")
