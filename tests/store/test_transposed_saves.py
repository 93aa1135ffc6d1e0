"""A view whose rows lie among each other is saved, although each part of it needs every record."""

import pytest
import torch

from farpoint.errors import OperationFailed
from farpoint.site.store import reader
from farpoint.site.store._folder import Incoming
from farpoint.wire.limits import MIB
from farpoint.wire.tensors import layout_of, memory
from tests.store.helpers import files, store_on
from tests.store.test_reading import needs_paging


class Field:
    def __init__(self, values):
        self.values, self.read_bytes = memory(values), 0

    def read(self, offset, into):
        into[:] = self.values[offset : offset + len(into)]
        self.read_bytes += len(into)


def pieces_of(field, view):
    pieces = reader.StoredView(field, layout_of(view)).pieces()
    return torch.cat([piece.flatten() for piece in pieces]).view(view.shape)


def test_a_span_that_fits_the_budget_is_read_once():
    x = torch.randn(400, 256, 256)
    field, view = Field(x), x.transpose(0, 1)
    assert torch.equal(pieces_of(field, view), view)
    assert field.read_bytes == x.nbytes


@needs_paging
def test_a_larger_one_may_have_more_parts_than_a_kernel_has_passes(monkeypatch):
    monkeypatch.setattr(reader, "_PIECES_BUDGET_BYTES", 4 * MIB)
    monkeypatch.setattr(reader, "_PIECE_BYTES_MAX", 128 << 10)
    x = torch.randn(2048, 64, 16)
    view = x.transpose(0, 1)
    assert torch.equal(pieces_of(Field(x), view), view)


VIEWS = {
    "transposed": lambda x: x.transpose(0, 1),
    "reversed axes": lambda x: x.permute(2, 1, 0),
    "cropped": lambda x: x[:301, :50:3, :7].permute(1, 2, 0),
    "expanded": lambda x: x.transpose(0, 2)[:, :2, None].expand(-1, -1, 3, -1),
    "in halves": lambda x: x.view(2, -1, 64 * 9).transpose(1, 2),
}


@pytest.fixture
def small_pieces(monkeypatch):
    monkeypatch.setattr(reader, "_PIECES_BUDGET_BYTES", 128 << 10)
    monkeypatch.setattr(reader, "_PIECE_BYTES_MAX", 32 << 10)


@pytest.mark.parametrize("view", VIEWS)
def test_a_save_reads_a_larger_one_once_too(tmp_path, small_pieces, view):
    x = torch.randn(510, 64, 9, generator=torch.Generator().manual_seed(0))
    store, field, turned = store_on([tmp_path / "disk"], tmp_path), Field(x), VIEWS[view](x)
    store.save("d", {"x": reader.StoredView(field, layout_of(turned))}, owner="ada")
    assert torch.equal(store.open("d").fields["x"], turned)
    assert field.read_bytes <= x.nbytes and len(files(tmp_path / "disk")) == 2


def test_a_withdrawal_empties_its_scratch_file_and_fails_it(tmp_path, small_pieces, monkeypatch):
    def read(*given, read=Incoming.read):
        store.cancel_saves(lambda _: True)
        assert all(path.suffix == ".labels" for path in files(tmp_path / "disk"))
        read(*given)

    x, store = torch.randn(512, 512), store_on([tmp_path / "disk"], tmp_path)
    view = reader.StoredView(Field(x), layout_of(x.T))
    monkeypatch.setattr(Incoming, "read", read)
    with pytest.raises(OperationFailed, match="cancelled"):
        store.save("d", {"x": view}, owner="ada", provenance=b"labels")
    assert not files(tmp_path / "disk")
