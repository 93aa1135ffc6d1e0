"""Refuses datasets whose numbers mean different things."""

from collections.abc import Collection, Iterable
from typing import Any

import farpoint as fp
from farpoint.training.records import Records

_DESCRIBED = ("classes", "units", "channels", "axes")
"""Modality and spacing are not among them: models are often meant to span those."""


def check_agreement(datasets: Iterable[Records], may_differ: Collection[str]) -> None:
    """What one dataset leaves unstated agrees with anything."""
    stated: dict[tuple[str, str], tuple[Any, Records]] = {}
    for records in datasets:
        for field in sorted(records.info.fields.keys() - set(may_differ)):
            for aspect, value in _meaning(records, field).items():
                known, other = stated.setdefault((field, aspect), (value, records))
                # Further classes at the end leave every number its meaning.
                shared = min(len(value), len(known)) if aspect == "classes" else None
                if value[:shared] != known[:shared]:
                    raise fp.SetupError(
                        f"the field {field!r} differs in {aspect}: {other.title} has {known!r}, "
                        f"and {records.title} has {value!r}. Ask the stewards to import it alike. "
                        f"If your code converts or ignores it, give may_differ=[{field!r}]"
                    )
                if len(value) > len(known):
                    stated[field, aspect] = value, records


def _meaning(records: Records, field: str) -> dict[str, Any]:
    description = records.info.descriptions.get(field)
    meaning = {aspect: getattr(description, aspect, None) for aspect in _DESCRIBED}
    meaning["type"] = records.info.fields[field].dtype
    return {aspect: value for aspect, value in meaning.items() if value is not None}
