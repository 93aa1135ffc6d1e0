"""Moves the grants and the stop switch of release 0.1 from `grants.sqlite` into the catalogue.

One transaction takes them in and notes that it has. The file is removed afterwards, and ignored if
a crash leaves it or an old backup brings it back. The audit log's file needs no change.

A folder then takes the name of that release's lock. Its commands fail on that, where they would
write a new file that no site reads.
"""

import contextlib
import sqlite3
from pathlib import Path

from msgspec.structs import replace

from farpoint.config import MIN_RECORDS_FLOOR
from farpoint.errors import SetupError
from farpoint.site.catalogue import Catalogue, Transaction
from farpoint.site.policy.grants import Grant, grant_on_record, put_grant, put_switch

_DONE = "migrated/grants.sqlite"
_LOCK = "grants.lock"


def migrate_grants(state: Path, catalogue: Catalogue) -> None:
    if (path := state / "grants.sqlite").exists():
        _take_in(path, catalogue)
    with contextlib.suppress(OSError):
        (state / _LOCK).mkdir(0o700)


def _take_in(path: Path, catalogue: Catalogue) -> None:
    if catalogue.get(_DONE) is None:
        try:
            grants, stopped = _read(path)
        except sqlite3.Error as error:
            if catalogue.get(_DONE) is not None:
                return
            raise SetupError(
                f"cannot read the grants in {path} ({error}): restore it from a backup, or remove "
                "it and grant again"
            ) from None

        def change(transaction: Transaction) -> None:
            if transaction.get(_DONE) is None:
                transaction.put(_DONE, b"true")
                for grant in grants:
                    if not grant_on_record(transaction, grant.dataset, grant.researcher):
                        put_grant(transaction, grant)
                if stopped:
                    put_switch(transaction, True)

        # A steward who revokes must not be held up by a store that has failed.
        catalogue.update(change, any_copy=True)
    # Written again, since the process that wrote it may have died before it reached the disk.
    catalogue.update(lambda transaction: transaction.put(_DONE, b"true"), urgent=True)
    for name in (_LOCK, "grants.sqlite-shm", "grants.sqlite-wal", path.name):
        with contextlib.suppress(OSError):
            path.with_name(name).unlink()


def _read(path: Path) -> tuple[list[Grant], bool]:
    address = f"{path.absolute().as_uri()}?mode=rw"
    with contextlib.closing(sqlite3.connect(address, uri=True)) as connection:
        if connection.execute("PRAGMA user_version").fetchone() == (0,):
            return [], False
        rows = connection.execute("SELECT * FROM grants").fetchall()
        [(stopped,)] = connection.execute("SELECT releases_stopped FROM switch").fetchall()
    return [_converted(Grant(*row)) for row in rows], bool(stopped)


def _converted(old: Grant) -> Grant:
    """A plain grant released nothing, and one record was never taken for an aggregate."""
    grant = replace(old, min_records=max(old.min_records, MIN_RECORDS_FLOOR))
    return grant if old.release == "aggregates" else replace(grant, release="private", epsilon=0)
