"""Finds an append that is run again, where its records have no names to know it by."""

from collections.abc import Mapping

import torch

from farpoint.errors import SetupError
from farpoint.importers.field import Field, convert
from farpoint.site.store.reader import FieldReader, Stored
from farpoint.wire import tensors


def require_new_values(stored: Stored, fields: Mapping[str, Field]) -> None:
    """It reads only as far as the first difference."""
    records = stored.description.records
    count = next(iter(fields.values())).shape[0]
    withdrawn = torch.tensor(records.withdrawn, dtype=torch.int64)
    for batch in records.batches:
        if batch.start == 0 or batch.stop - batch.start != count:
            continue
        [first] = records.rows_of([batch.start])
        remains = ~torch.isin(torch.arange(batch.start, batch.stop), withdrawn)
        if remains.any() and all(
            _is_at(first, remains, field, stored.readers[name]) for name, field in fields.items()
        ):
            raise SetupError(
                f"{stored.name} already has these values, which were appended as records "
                f"{batch.start} to {batch.stop - 1}: add --yes if they are other patients'"
            )


def _is_at(row: int, remains: torch.Tensor, field: Field, reader: FieldReader) -> bool:
    """Whether those of the field's records that would remain are stored from that row on."""
    record_bytes = reader.layout.span_bytes // reader.layout.shape[0]
    if not record_bytes:
        return True
    offset = row * record_bytes
    for path, piece in field.pieces():
        values = convert(piece, field.dtype, path).resolve_conj().contiguous()
        if not values.numel():
            continue
        given = torch.frombuffer(tensors.memory(values), dtype=torch.uint8).view(-1, record_bytes)
        given, remains = given[remains[: len(given)]], remains[len(given) :]
        found = torch.empty_like(given)
        if len(given):
            reader.read(offset, tensors.memory(found))
        if not torch.equal(found, given):
            return False
        offset += given.nbytes
    return True
