"""Compares the size of new values with a dataset's, where the dataset does not know its units."""

from collections.abc import Iterator
from pathlib import Path

import torch

from farpoint.errors import SetupError
from farpoint.importers import units
from farpoint.importers.field import Field
from farpoint.wire.descriptions import FieldDescription

_RECORDS_MAX = 16
_FACTOR_MAX = 100
"""PET in Bq/ml is some thousands of times its SUV."""


def of_like_size(
    name: str, field: Field, old: FieldDescription | None, stored: torch.Tensor
) -> Iterator[tuple[Path, torch.Tensor]]:
    """The field's pieces. A channel with a physical unit must be near the last ones stored."""
    known = dict(old.facts) if old else {}
    doubtful = {
        at: field.facts[key]
        for at in range(field.scans_a_record)
        if units.is_physical(field.facts.get(key := f"units of scan {at}")) and key not in known
    }
    if not doubtful or (old and old.units) or field.shape[1] != field.scans_a_record:
        yield from field.pieces()
        return
    last = range(len(stored))[-_RECORDS_MAX:]
    sizes = torch.stack([_sizes(stored[at]) for at in last])
    for path, piece in field.pieces():
        for at, unit in doubtful.items():
            size, seen = float(_sizes(piece)[at]), sizes[:, at][sizes[:, at] > 0].tolist()
            if size and seen and not min(seen) / _FACTOR_MAX <= size <= max(seen) * _FACTOR_MAX:
                raise SetupError(
                    f"channel {at} of the record of {path} reaches {size:g} {unit}, but the "
                    f"dataset's reach {min(seen):g} to {max(seen):g}, so their units may differ: "
                    f"convert it, or give --units {name}=arbitrary if the mixture is meant"
                )
        yield path, piece


def _sizes(record: torch.Tensor) -> torch.Tensor:
    return record.real.float().nan_to_num(0, 0, 0).abs().flatten(1).amax(1)
