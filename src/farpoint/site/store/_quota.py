"""The limit on what each researcher's saves take of every folder."""

import contextlib
import shutil
from collections.abc import Iterator, Sequence

import msgspec

from farpoint.errors import ObjectLost, QuotaExceeded
from farpoint.site.store._copies import Copies, every_dataset, key_of
from farpoint.site.store._folder import Folder
from farpoint.site.store._head import Description, place

_DEFAULT_SHARE_OF_DISK = 0.1
_FILES_OVERHEAD_BYTES = 12 * 1024
"""A block each for a dataset's directory, and the ends of its head and its data."""


class Quota:
    def __init__(self, folders: Sequence[Folder], limit_bytes: int | None) -> None:
        self._folders = folders
        self._limit_bytes = limit_bytes

    def check(self, new: Description) -> None:
        """Refuse a save that does not fit. The version that it replaces does not count."""
        if new.owner is None:
            return
        others = [each for each in self._saves_of(new.owner) if each.name != new.name]
        used_bytes, new_bytes = sum(map(_charge_bytes, others)), _charge_bytes(new)
        limit_bytes = self._limit_bytes or self._default_bytes()
        if used_bytes + new_bytes > limit_bytes:
            raise QuotaExceeded(
                f"saving {new.name!r} takes {new_bytes} bytes of disk, and your other saves at "
                f"this site take {used_bytes} of the {limit_bytes} allowed: delete some, or ask "
                "the steward to raise `researcher_disk_bytes`"
            )

    @contextlib.contextmanager
    def admitting(self, new: Description) -> Iterator[None]:
        """Check, and keep the owner's other saves from committing meanwhile."""
        with Copies(self._folders, key_of(new.owner or new.name)).owner_lock():
            self.check(new)
            yield

    def _saves_of(self, owner: str) -> Iterator[Description]:
        # No head locks: only a commit hides a head, and the owner lock keeps out those that count.
        for copies in every_dataset(self._folders):
            with contextlib.suppress(ObjectLost):
                if (head := copies.newest()) and head.description.owner == owner:
                    yield head.description

    def _default_bytes(self) -> int:
        smallest_bytes = min(shutil.disk_usage(folder.root).total for folder in self._folders)
        return int(smallest_bytes * _DEFAULT_SHARE_OF_DISK)


def _charge_bytes(description: Description) -> int:
    _, data_bytes = place(description.fields)
    return data_bytes + len(msgspec.json.encode(description)) + _FILES_OVERHEAD_BYTES
