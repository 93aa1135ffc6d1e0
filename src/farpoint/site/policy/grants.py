"""Who may use which dataset, and the switch that stops all release."""

import math
import time
from pathlib import Path
from typing import Literal

import msgspec

from farpoint.config import MIN_RECORDS_DEFAULT
from farpoint.site.policy.database import Database

STALE_SECONDS_MAX = 1.0

_SCHEMA = """
CREATE TABLE grants (
    dataset TEXT NOT NULL,
    researcher TEXT NOT NULL,
    "release" TEXT,
    min_records INTEGER NOT NULL,
    expires REAL,
    version TEXT NOT NULL,
    PRIMARY KEY (dataset, researcher)
);
CREATE TABLE switch (releases_stopped INTEGER NOT NULL);
INSERT INTO switch VALUES (0)
"""


class Grant(msgspec.Struct, frozen=True):
    """`expires` is a Unix time. `version` is the store's, of the one import that it covers.

    Names are reused, and a new import may leave patients out or number them differently. So values
    from an earlier import must neither leave under this grant nor meet the new records.
    """

    dataset: str
    researcher: str
    release: Literal["aggregates"] | None = None
    min_records: int = MIN_RECORDS_DEFAULT
    expires: float | None = None
    version: str = ""

    @property
    def expired(self) -> bool:
        return self.expires is not None and self.expires <= time.time()


class Grants:
    """A yes may be a second old. A no is always read afresh."""

    def __init__(self, state: Path) -> None:
        self._database = Database(state / "grants.sqlite", _SCHEMA)
        self._found: dict[tuple[str, str], tuple[float, Grant]] = {}
        self._releasing_until = -math.inf

    def put(self, grant: Grant) -> None:
        """Add a grant, or replace the one for the same dataset and researcher."""
        row = msgspec.structs.astuple(grant)
        self._change("INSERT OR REPLACE INTO grants VALUES (?, ?, ?, ?, ?, ?)", *row)

    def revoke(self, dataset: str, researcher: str) -> bool:
        """Remove a grant, and say whether there was one."""
        statement = "DELETE FROM grants WHERE dataset = ? AND researcher = ?"
        return self._change(statement, dataset, researcher) > 0

    def carry_over(self, dataset: str, version: str) -> None:
        """Make a dataset's grants cover this import of it, and no earlier one."""
        self._change("UPDATE grants SET version = ? WHERE dataset = ?", version, dataset)

    def stop_releases(self, stopped: bool) -> None:
        self._change("UPDATE switch SET releases_stopped = ?", stopped)

    def find(self, dataset: str, researcher: str, *, fresh: bool = False) -> Grant | None:
        """The grant in force. Ask with `fresh` before refusing on the terms of a cached one."""
        key, now = (dataset, researcher), time.monotonic()
        cached = self._found.get(key)
        if cached and not fresh and now < cached[0] and not cached[1].expired:
            return cached[1]
        with self._database.reading() as connection:
            statement = "SELECT * FROM grants WHERE dataset = ? AND researcher = ?"
            for row in connection.execute(statement, key).fetchall():
                if not (grant := Grant(*row)).expired:
                    self._found[key] = (now + STALE_SECONDS_MAX, grant)
                    return grant
            self._found.pop(key, None)
        return None

    def releases_stopped(self, *, fresh: bool = False) -> bool:
        now = time.monotonic()
        if now < self._releasing_until and not fresh:
            return False
        with self._database.reading() as connection:
            [(stopped,)] = connection.execute("SELECT releases_stopped FROM switch").fetchall()
            self._releasing_until = -math.inf if stopped else now + STALE_SECONDS_MAX
        return bool(stopped)

    def datasets(self, researcher: str) -> list[str]:
        """Those on which the researcher has a grant, even an expired one."""
        with self._database.reading() as connection:
            statement = "SELECT dataset FROM grants WHERE researcher = ?"
            return [dataset for (dataset,) in connection.execute(statement, (researcher,))]

    def list(self) -> list[Grant]:
        """Every grant, expired ones too."""
        with self._database.reading() as connection:
            rows = connection.execute("SELECT * FROM grants ORDER BY dataset, researcher")
            return [Grant(*row) for row in rows]

    def _change(self, statement: str, *values: object) -> int:
        with self._database.writing() as connection, connection:
            self._found.clear()
            self._releasing_until = -math.inf
            return connection.execute(statement, values).rowcount
