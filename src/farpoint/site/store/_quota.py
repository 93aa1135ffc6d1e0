"""The limit on what each researcher's saves take of every folder."""

import contextlib
import shutil
from collections.abc import Iterator, Sequence

from farpoint.errors import ObjectLost, QuotaExceeded
from farpoint.site.store._copies import Copies, key_of
from farpoint.site.store._folder import Folder
from farpoint.site.store._head import Description
from farpoint.site.store._index import Index, charge_bytes

_DEFAULT_SHARE_OF_DISK = 0.1


class Quota:
    def __init__(self, folders: Sequence[Folder], index: Index, limit_bytes: int | None) -> None:
        self._folders = folders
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
        with Copies(self._folders, key_of(new.owner or new.name)).owner_lock():
            self.check(new)
            yield

    def _saves_of(self, owner: str) -> Iterator[Description]:
        # No head locks: only a commit hides a head, and the owner lock keeps out those that count.
        for copies in self._index.candidates(self._folders, owner):
            with contextlib.suppress(ObjectLost):
                if (head := copies.newest()) and head.description.owner == owner:
                    yield head.description

    def _default_bytes(self) -> int:
        smallest_bytes = min(shutil.disk_usage(folder.root).total for folder in self._folders)
        return int(smallest_bytes * _DEFAULT_SHARE_OF_DISK)
