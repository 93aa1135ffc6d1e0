"""Writes one version's data to every folder, in bounded memory."""

from collections.abc import Iterator, Mapping, Sequence

import torch

from farpoint.errors import OperationFailed
from farpoint.site.store._chunks import CHUNK_BYTES, Checksummer, Checksums
from farpoint.site.store._folder import Incoming
from farpoint.site.store._head import place
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES, memory


class Writer:
    """Takes the fields in their declared order, each as any number of pieces in row-major order."""

    def __init__(self, fields: Mapping[str, Layout], files: Sequence[Incoming]) -> None:
        self._fields = fields
        self._files = files
        self._offsets, self._size_bytes = place(fields)
        self._written_bytes = dict.fromkeys(fields, 0)
        self._checksum = Checksummer()
        self._chunk = bytearray()
        self._chunk_offset = 0

    def write(self, field: str, values: torch.Tensor) -> None:
        """Append elements to a field: a record, several, or part of one."""
        layout = self._fields[field]
        if values.dtype != DTYPES[layout.dtype]:
            raise OperationFailed(f"field {field!r} holds {layout.dtype}, not {values.dtype}")
        if values.numel() == 0:
            return
        self._skip_to(self._claim(field, values.numel()))
        for piece in _pieces(values.detach()):
            content = memory(piece.resolve_conj().resolve_neg().contiguous())
            room = CHUNK_BYTES - len(self._chunk)
            self._chunk += content[:room]
            if len(content) >= room:
                self._emit()
                self._chunk += content[room:]

    def write_zeros(self, field: str, elements: int) -> None:
        """Append zeros, which take neither time nor disk space."""
        self._claim(field, elements)

    def finish(self) -> Checksums:
        """Sync the data and return its checksums."""
        for field, layout in self._fields.items():
            if self._written_bytes[field] != layout.span_bytes:
                raise OperationFailed(f"field {field!r} got fewer values than its shape holds")
        self._skip_to(self._size_bytes)
        self._emit()
        for file in self._files:
            file.finish(self._size_bytes)
        return self._checksum.checksums()

    def _claim(self, field: str, elements: int) -> int:
        layout, written = self._fields[field], self._written_bytes[field]
        if not 0 <= elements * layout.item_bytes <= layout.span_bytes - written:
            raise OperationFailed(f"field {field!r} got more values than its shape holds")
        self._written_bytes[field] += elements * layout.item_bytes
        return self._offsets[field] + written

    def _skip_to(self, offset: int) -> None:
        if offset < self._chunk_offset + len(self._chunk):
            raise OperationFailed("fields must be written in their declared order")
        if offset >= self._chunk_offset + CHUNK_BYTES:
            self._chunk += bytes(CHUNK_BYTES - len(self._chunk))
            self._emit()
            self._chunk_offset = offset - offset % CHUNK_BYTES
        self._chunk += bytes(offset - self._chunk_offset - len(self._chunk))

    def _emit(self) -> None:
        if self._checksum.add(self._chunk_offset, self._chunk):
            for file in self._files:
                file.write(self._chunk_offset, self._chunk)
        self._chunk_offset += CHUNK_BYTES
        self._chunk = bytearray()


def _pieces(values: torch.Tensor) -> Iterator[torch.Tensor]:
    """Views of at most a chunk each, in row-major order, whatever the strides."""
    if values.nbytes <= CHUNK_BYTES:
        yield values
        return
    rows = CHUNK_BYTES // values[0].nbytes
    for start in range(0, len(values), max(rows, 1)):
        yield from _pieces(values[start : start + rows] if rows else values[start])
