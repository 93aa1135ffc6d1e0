"""Finds an append that is run again, where its records have no names to know it by."""

from collections.abc import Mapping

from farpoint.errors import SetupError
from farpoint.importers.field import Field, convert
from farpoint.site.store.reader import FieldReader, Stored
from farpoint.wire import tensors


def require_new_values(stored: Stored, fields: Mapping[str, Field]) -> None:
    """It reads only as far as the first difference."""
    records = stored.description.records
    count = next(iter(fields.values())).shape[0]
    for batch in records.batches:
        first, *_ = records.rows_of([batch.start])
        is_whole = not any(batch.start <= id_ < batch.stop for id_ in records.withdrawn)
        if not (batch.start and batch.stop - batch.start == count and is_whole):
            continue
        if all(_is_at(first, field, stored.readers[name]) for name, field in fields.items()):
            raise SetupError(
                f"{stored.name} already has these values, which were appended as records "
                f"{batch.start} to {batch.stop - 1}: add --yes if they are other patients'"
            )


def _is_at(row: int, field: Field, reader: FieldReader) -> bool:
    offset = row * (reader.layout.span_bytes // reader.layout.shape[0])
    for path, piece in field.pieces():
        values = convert(piece, field.dtype, path).resolve_conj().contiguous()
        stored = bytearray(values.nbytes)
        reader.read(offset, memoryview(stored))
        if stored and stored != tensors.memory(values):
            return False
        offset += len(stored)
    return True
