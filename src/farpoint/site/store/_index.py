"""Which datasets each researcher may own, so that their saves and lists need not read everyone's.

The manifests are the truth, and this is rebuilt from them at each start. An entry is made before
its commit and removed after its replacement, so a crash can leave one too many but never too few.
Callers that change it hold the dataset's manifest lock.
"""

import contextlib
from pathlib import Path

import msgspec

from farpoint.site.durable import make_directory
from farpoint.site.store._blocks import place_fields
from farpoint.site.store._copies import key_of
from farpoint.site.store._folder import names_in
from farpoint.site.store._manifest import BESIDE, Description

_FILES_OVERHEAD_BYTES = 12 * 1024
"""A block each for a dataset's directory, and the ends of its manifest and its data."""


class Index:
    def __init__(self, run_dir: Path) -> None:
        self._state, self._folder = run_dir.parent, run_dir / "owners"
        self._complete = self._folder / "complete"

    def add(self, description: Description) -> None:
        if description.owner is not None:
            entry = self._entry(description)
            make_directory(entry.parent, self._state)
            entry.touch(0o600)

    def remove(self, old: Description) -> None:
        if old.owner is not None:
            with contextlib.suppress(OSError):
                self._entry(old).unlink()

    def mark_complete(self) -> None:
        make_directory(self._folder, self._state)
        self._complete.touch(0o600)

    def entries(self, owner: str) -> list[tuple[str, int]] | None:
        """The key and charge of each. None if no start has filled the index."""
        if not self._complete.exists():
            return None
        names = (name.split("-") for name in names_in(self._folder / key_of(owner)))
        return [(key, int(charge)) for key, charge, _ in names]

    def _entry(self, description: Description) -> Path:
        name = f"{key_of(description.name)}-{charge_bytes(description)}-{description.version}"
        return self._folder / key_of(description.owner or "") / name


def charge_bytes(description: Description) -> int:
    """What a dataset takes of each folder."""
    description = msgspec.structs.replace(description, name=description.name.removesuffix(BESIDE))
    erased = set(description.erased)
    fields = {key: each for key, each in description.fields.items() if key not in erased}
    runs, data_bytes = place_fields(description.version, fields)
    return data_bytes + len(msgspec.json.encode((description, runs))) + _FILES_OVERHEAD_BYTES
