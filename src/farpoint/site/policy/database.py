"""A durable SQLite database that threads and processes share."""

import contextlib
import os
import sqlite3
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from farpoint.errors import OperationFailed, SetupError
from farpoint.site.durable import opened, sync_directory
from farpoint.site.locks import file_lock, resuming_holders

SCHEMA_VERSION = 1
BUSY_SECONDS_MAX = 30


class Database:
    """Connects on first use. A process that has used it must not hand it to a forked child."""

    def __init__(self, path: Path, schema: str, admit: Callable[[Path], None]) -> None:
        """`admit` raises `OSError` unless the site may write in the file's folder."""
        self._admit = admit
        self._path = path
        self._schema = schema
        self._threads = threading.Lock()
        self._connection: sqlite3.Connection | None = None
        self._inode = 0

    @contextlib.contextmanager
    def reading(self) -> Iterator[sqlite3.Connection]:
        with self._threads:
            try:
                yield self._connect()
            except (sqlite3.Error, OSError) as error:
                cause = error.strerror if isinstance(error, OSError) else error
                raise OperationFailed(
                    f"the site cannot use its {self._path.name} ({cause}): "
                    "the steward must check the state folder and its disk"
                ) from error

    @contextlib.contextmanager
    def writing(self) -> Iterator[sqlite3.Connection]:
        """The only writer's turn. `with connection:` inside it commits to disk."""
        with self.reading() as connection, self._turn():
            yield connection

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        # SQLite's own waiting polls with growing sleeps, which starves one writer among many.
        path = self._path.with_suffix(".lock")
        with opened(path, os.O_RDWR | os.O_CREAT) as descriptor, file_lock(descriptor):
            yield

    def _connect(self) -> sqlite3.Connection:
        if self._connection is None:
            self._admit(self._path.parent.resolve())
            with self._turn():
                if not self._path.exists():
                    self._path.touch(0o600)
                status = self._path.stat()
                # A command that closes the last connection holds SQLite's own lock meanwhile.
                with resuming_holders((status.st_dev, status.st_ino)):
                    self._connection = self._open()
                self._inode = status.st_ino
        elif self._path.stat().st_ino != self._inode:
            # SQLite would go on using a file that nobody else can see.
            raise sqlite3.OperationalError("it was replaced while the site was running")
        return self._connection

    def _open(self) -> sqlite3.Connection:
        connection = sqlite3.connect(self._path, timeout=BUSY_SECONDS_MAX, check_same_thread=False)
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("PRAGMA synchronous = FULL")
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if version == 0:
            connection.executescript(
                f"BEGIN; {self._schema}; PRAGMA user_version = {SCHEMA_VERSION}; COMMIT"
            )
            sync_directory(self._path.parent)
        elif version != SCHEMA_VERSION:
            raise SetupError(
                f"{self._path} has version {version}, and this release reads {SCHEMA_VERSION}: "
                "upgrade Farpoint"
            )
        return connection
