"""Finds what a dataset is for those who only read, even while a disk or a lock is of no use."""

import contextlib
import logging
from collections.abc import Iterator
from typing import NamedTuple

from farpoint.errors import ObjectLost, OperationFailed
from farpoint.site.locks import hurrying
from farpoint.site.store._copies import Copies, Disks
from farpoint.site.store._manifest import Description, Manifest

_log = logging.getLogger(__name__)


class Unlocked(NamedTuple):
    copies: Copies
    """In the folders that can be read."""
    manifest: Manifest | None


@contextlib.contextmanager
def reading(disks: Disks, key: str, is_serving: bool) -> Iterator[Unlocked | None]:
    """Hold the manifest lock, unless a folder or its holder has failed and the rest suffice.

    A stopped site cannot do without a folder, which may be the only current one.
    """
    with contextlib.ExitStack() as stack:
        copies, unlocked = Copies(disks, key), None
        try:
            with hurrying() if is_serving else contextlib.nullcontext():
                stack.enter_context(copies.manifest_lock())
        except (OSError, OperationFailed):
            if not is_serving:
                raise
            rest = Copies(disks.readable(), key)
            with contextlib.suppress(OSError, ObjectLost):
                if confirmed := rest.confirmed():
                    unlocked = Unlocked(rest, *confirmed)
            if not unlocked:
                stack.enter_context(copies.manifest_lock())
        yield unlocked


def listed(copies: Copies, is_thorough: bool) -> Description | None:
    """No trouble keeps a dataset that the catalogue has out of a listing, not even a full disk."""
    try:
        if (manifest := copies.settle(sweeps=is_thorough)) and is_thorough:
            copies.punch_holes(manifest)
        return manifest.description if manifest else None
    except (OSError, ObjectLost, OperationFailed) as error:
        _log.error("dataset %s: %s", copies.key, str(error))
        is_lost = isinstance(error, ObjectLost)
        if not is_lost and copies.entry() is None:
            raise
    if (entry := copies.entry()) is None or entry.version is None:
        return None
    with contextlib.suppress(OSError, ObjectLost):
        found = None if is_lost else copies.newest()
        if found and found.description.version == entry.version:
            if entry.owner is None:
                return found.description.with_records(entry.records)
            return found.description
    return entry.as_lost()
