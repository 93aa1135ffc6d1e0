"""The audit log: durable entries, each hashed together with the one before it.

Removing the newest entries leaves a sound chain, so the last number and hash are also kept in an
anchor file. Someone who can write both files can rewrite history: against that, the steward keeps
a head hash elsewhere and gives it to `verify`.
"""

import contextlib
import hashlib
import os
import re
import sqlite3
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from farpoint.site.durable import opened
from farpoint.site.policy.database import Database

TALLIES_MAX = 16_384
TEXT_CHARACTERS_MAX = 2_000
_PAGE_ENTRIES = 1_000
_START = (0, "0" * 64)
_ANCHOR = re.compile(rb"([0-9]{20}) ([0-9a-f]{64})\n")
_SCHEMA = (
    "CREATE TABLE entries (number INTEGER PRIMARY KEY, entry TEXT NOT NULL, hash TEXT NOT NULL)"
)

_Key = tuple[str, str, tuple[str, ...], str, str, str]
_Sum = tuple[_Key, int, int]


class Entry(msgspec.Struct, frozen=True):
    """`count` events of `size_bytes` in all, written at the Unix time `time`."""

    number: int
    time: float
    event: str
    researcher: str
    datasets: tuple[str, ...]
    destination: str
    detail: str
    stream: str
    size_bytes: int
    count: int


class Verdict(msgspec.Struct, frozen=True):
    """`entries` and `head` describe the log as far as it is sound."""

    entries: int
    head: str
    problem: str | None = None


class Audit:
    """Every method raises `OperationFailed` if the log cannot be written or read."""

    def __init__(self, state: Path) -> None:
        self._database = Database(state / "audit.sqlite", _SCHEMA)
        self._anchor_path = state / "audit.anchor"
        self._tallies: dict[_Key, list[int]] = {}
        self._tallies_lock = threading.Lock()
        self._flush_lock = threading.Lock()
        self._unwritten: list[_Sum] = []

    def record(
        self,
        event: str,
        researcher: str,
        datasets: Sequence[str],
        *,
        size_bytes: int = 0,
        destination: str = "",
        detail: str = "",
        count: int = 1,
    ) -> None:
        """Return once the entry is on disk."""
        key = (event, researcher, tuple(datasets), destination, detail, "")
        self._append([(key, size_bytes, count)])

    def tally(
        self,
        event: str,
        researcher: str,
        datasets: Sequence[str],
        *,
        size_bytes: int = 0,
        destination: str = "",
        detail: str = "",
        count: int = 1,
        stream: str = "",
    ) -> None:
        """Record the first event of its kind at once, and sum repeats until `flush`."""
        key = (event, researcher, tuple(datasets), destination, detail, stream)
        with self._tallies_lock:
            if sums := self._tallies.get(key):
                sums[0] += size_bytes
                sums[1] += count
                return
        self._append([(key, size_bytes, count)])
        with self._tallies_lock:
            if len(self._tallies) < TALLIES_MAX:
                self._tallies.setdefault(key, [0, 0])

    def flush(self) -> None:
        """Write the sums. If that fails they are kept, and no repeat is summed until it works."""
        with self._flush_lock:
            with self._tallies_lock:
                sums = [(key, size, count) for key, (size, count) in self._tallies.items() if count]
                crowded = len(self._tallies) > TALLIES_MAX // 2
                kept = [key for key, _, _ in sums] if crowded else self._tallies
                self._tallies = {key: [0, 0] for key in kept}
            self._unwritten += sums
            try:
                self._append(self._unwritten)
            except BaseException:
                with self._tallies_lock:
                    self._unwritten += [(k, s, c) for k, (s, c) in self._tallies.items() if c]
                    self._tallies = {}
                raise
            self._unwritten = []

    def entries(self) -> Iterator[Entry]:
        """Oldest first. One that is too damaged to read is left for `verify` to report."""
        for _, text, _ in self._rows():
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                yield msgspec.json.decode(text, type=Entry)

    def verify(self, earlier_head: str | None = None) -> Verdict:
        """Check the chain, the anchor, and that the log still holds a head noted earlier."""
        with self._database.writing():
            anchor = self._read_anchor()
        last, head = _START
        seen_earlier = earlier_head in (None, head)
        for number, text, stored in self._rows():
            if number != last + 1:
                return Verdict(last, head, f"entries {last + 1} to {number - 1} were removed")
            computed = _chain(head, text)
            if stored != computed.encode() or (number == anchor[0] and computed != anchor[1]):
                return Verdict(last, head, f"entry {number} was changed")
            last, head = number, computed
            seen_earlier = seen_earlier or head == earlier_head
        if anchor[0] > last:
            return Verdict(last, head, f"entries {last + 1} to {anchor[0]} were removed")
        if not seen_earlier:
            return Verdict(last, head, "no entry has the given head: the log was cut or rewritten")
        return Verdict(last, head)

    def _append(self, sums: Sequence[_Sum]) -> None:
        if not sums:
            return
        with self._database.writing() as connection:
            # Going on from the anchor keeps a cut visible, where going on from the log hides it.
            number, head = max(self._read_anchor(), _last(connection), key=lambda end: end[0])
            with connection:
                for (event, researcher, datasets, *texts), size_bytes, count in sums:
                    number += 1
                    destination, detail, stream = map(_bounded, texts)
                    entry = Entry(
                        number,
                        time.time(),
                        event,
                        researcher,
                        tuple(map(_bounded, datasets)),
                        destination,
                        detail,
                        stream,
                        size_bytes,
                        count,
                    )
                    text = msgspec.json.encode(entry)
                    head = _chain(head, text)
                    row = (number, text.decode(), head)
                    connection.execute("INSERT INTO entries VALUES (?, ?, ?)", row)
            # After the commit and not synced: a crash may leave the anchor behind, never ahead.
            with (
                contextlib.suppress(OSError),
                opened(self._anchor_path, os.O_WRONLY | os.O_CREAT) as anchor,
            ):
                os.pwrite(anchor, f"{number:020} {head}\n".encode(), 0)

    def _read_anchor(self) -> tuple[int, str]:
        with contextlib.suppress(FileNotFoundError):
            if found := _ANCHOR.fullmatch(self._anchor_path.read_bytes()):
                return int(found[1]), found[2].decode()
        return _START

    def _rows(self) -> Iterator[tuple[int, bytes, bytes]]:
        statement = (
            "SELECT number, CAST(entry AS BLOB), CAST(hash AS BLOB) FROM entries"
            " WHERE number > ? ORDER BY number LIMIT ?"
        )
        after = -(2**63)
        while True:
            with self._database.reading() as connection:
                page = connection.execute(statement, (after, _PAGE_ENTRIES)).fetchall()
            if not page:
                return
            yield from page
            after = page[-1][0]


def _last(connection: sqlite3.Connection) -> tuple[int, str]:
    statement = "SELECT number, hash FROM entries ORDER BY number DESC LIMIT 1"
    return max(connection.execute(statement).fetchall(), default=_START)


def _chain(previous: str, text: bytes) -> str:
    return hashlib.sha256(previous.encode() + text).hexdigest()


def _bounded(text: str) -> str:
    return text[:TEXT_CHARACTERS_MAX].encode(errors="backslashreplace").decode()
