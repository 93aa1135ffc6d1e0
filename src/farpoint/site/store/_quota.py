"""The limit on what each researcher's saves take of every folder."""

import contextlib
import shutil
from collections.abc import Iterator

from farpoint.errors import ObjectLost, QuotaExceeded
from farpoint.site.store._copies import Copies, Disks, key_of
from farpoint.site.store._index import Index, charge_bytes
from farpoint.site.store._manifest import Description

_DEFAULT_SHARE_OF_DISK = 0.1


class Quota:
    def __init__(self, disks: Disks, index: Index, limit_bytes: int | None) -> None:
        self._disks = disks
        self._index = index
        self._limit_bytes = limit_bytes

    def check(self, new: Description) -> None:
        """Refuse a save that does not fit. The version that it replaces does not count."""
        if new.owner is None:
            return
        limit_bytes, new_bytes = self._limit_bytes or self._default_bytes(), charge_bytes(new)
        entries = self._index.entries(new.owner)
        if entries is not None and sum(size for _, size in entries) + new_bytes <= limit_bytes:
            return
        others = [each for each in self._saves_of(new.owner) if each.name != new.name]
        used_bytes = sum(map(charge_bytes, others))
        if used_bytes + new_bytes > limit_bytes:
            raise QuotaExceeded(
                f"saving {new.name!r} takes {new_bytes} bytes of disk, and your other saves at "
                f"this site take {used_bytes} of the {limit_bytes} allowed: delete some, or ask "
                "the steward to raise `researcher_disk_bytes`"
            )

    @contextlib.contextmanager
    def admitting(self, new: Description) -> Iterator[None]:
        """Check, and keep the owner's other saves from committing meanwhile."""
        with Copies(self._disks, key_of(new.owner or new.name)).owner_lock():
            self.check(new)
            yield

    def candidates(self, owner: str) -> list[Copies]:
        """All of the owner's datasets, and perhaps others."""
        entries = self._index.entries(owner)
        if entries is None:
            return self._disks.every_dataset()
        return [Copies(self._disks, key) for key in dict(entries)]

    def _saves_of(self, owner: str) -> Iterator[Description]:
        # No manifest locks: only a commit hides one, and the owner lock keeps out the owner's.
        for copies in self.candidates(owner):
            with contextlib.suppress(ObjectLost):
                if (found := copies.newest()) and found.description.owner == owner:
                    yield found.description

    def _default_bytes(self) -> int:
        sizes = [shutil.disk_usage(folder.root).total for folder in self._disks.folders]
        return int(min(sizes) * _DEFAULT_SHARE_OF_DISK)
