"""A view whose rows lie among each other is saved, although each part of it needs every record."""

import torch

from farpoint.site.store import reader
from farpoint.wire.limits import MIB
from farpoint.wire.tensors import layout_of, memory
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
