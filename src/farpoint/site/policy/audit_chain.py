"""The audit log's file: durable entries, each hashed together with the one before it.

Removing the newest entries leaves a sound chain, so the catalogue keeps the last number and hash,
and the totals of what each researcher has taken out. A log that comes back old or empty fails
verification, and is given entries for the releases that it no longer shows.

Someone who can write to every folder can rewrite history: against that, the steward keeps a head
hash elsewhere and gives it to `verify`.
"""

import contextlib
import hashlib
import re
import sqlite3
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from farpoint.site.catalogue import Catalogue, Transaction
from farpoint.site.catalogue.interface import Changes
from farpoint.site.policy.database import Database

FILE_NAME = "audit.sqlite"
RELEASE = "release"
TEXT_CHARACTERS_MAX = 2_000
_LOSS = "loss"
_PAGE_ENTRIES = 1_000
_HEAD = "audit/head"
_TOTALS = "audit/total/"
_ACCEPTED = "audit/accepted/"
"""Before a loss's digest, the key for the hash of the entry that stood before the gap."""
_UNBOUND = b"true"
"""What earlier releases kept there."""
_OLD_ANCHOR = re.compile(rb"([0-9]{20}) ([0-9a-f]{64})\n")
_SCHEMA = (
    "CREATE TABLE entries (number INTEGER PRIMARY KEY, entry TEXT NOT NULL, hash TEXT NOT NULL)"
)
_Row = tuple[int, bytes, bytes]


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
    accepted_losses: int = 0


class _Head(NamedTuple):
    number: int = 0
    hash: str = "0" * 64


class _Totals:
    """Releases by researcher and datasets, under their keys in the catalogue."""

    def __init__(self, entries: Iterable[Entry]) -> None:
        self.size_bytes: Counter[str] = Counter()
        self.count: Counter[str] = Counter()
        for entry in entries:
            if entry.event == RELEASE:
                key = _TOTALS + msgspec.json.encode((entry.researcher, entry.datasets)).decode()
                self.size_bytes[key] += entry.size_bytes
                self.count[key] += entry.count

    def add_to(self, transaction: Transaction) -> None:
        for key in self.count:
            size_bytes, count = msgspec.json.decode(transaction.get(key) or b"[0,0]")
            total = (size_bytes + self.size_bytes[key], count + self.count[key])
            transaction.put(key, msgspec.json.encode(total))

    def shortfall(self, catalogue: Catalogue) -> Iterator[Entry]:
        """Entries for what the catalogue has counted beyond these."""
        for key, stored in catalogue.scan(_TOTALS).items():
            size_bytes, count = msgspec.json.decode(stored)
            size_bytes, count = size_bytes - self.size_bytes[key], count - self.count[key]
            if size_bytes > 0 or count > 0:
                researcher, datasets = msgspec.json.decode(key.removeprefix(_TOTALS))
                texts = ("", "the sum of entries that were lost", "")
                amounts = (max(size_bytes, 0), max(count, 0))
                yield Entry(0, 0, RELEASE, researcher, tuple(datasets), *texts, *amounts)


class Chain:
    def __init__(self, state: Path, catalogue: Catalogue) -> None:
        self._database = Database(state / FILE_NAME, _SCHEMA, catalogue.admit)
        self._old_anchor = state / "audit.anchor"
        self._catalogue = catalogue

    @contextlib.contextmanager
    def appending(self, entries: Sequence[Entry]) -> Iterator[Changes]:
        """Number the entries and write them to disk, and then move the catalogue's head on.

        The block runs in between. The changes that it makes are committed with the head.
        """
        with self._database.writing() as connection:
            known, counted_number = self._known_head()
            last = _last(connection)
            # A crash, or an old catalogue, leaves the log ahead of the totals.
            uncounted = _decoded(_rows_after(connection, counted_number))
            entries = [_bounded(entry) for entry in entries]
            totals = _Totals(entry for each in (uncounted, entries) for entry in each)
            if not _holds(connection, known):
                shown = _Totals(_decoded(_rows_after(connection, 0)))
                detail = f"the log came back without entry {known.number}, and perhaps others"
                loss = Entry(0, 0, _LOSS, "", (), "", detail, "", 0, 1)
                entries = [loss, *shown.shortfall(self._catalogue), *entries]
                # Going on from the known hash keeps the loss visible.
                last = _Head(max(last.number, known.number), known.hash)
            head = _insert(connection, last, entries)
            changes: Changes = {_HEAD: msgspec.json.encode(head)}
            yield changes

            def change(transaction: Transaction) -> None:
                totals.add_to(transaction)
                transaction.changes.update(changes)

            # A store that has failed must not stop releases, nor a revocation's entry.
            self._catalogue.update(change, any_copy=True)
            if not counted_number:
                with contextlib.suppress(OSError):
                    self._old_anchor.unlink()

    def entries(self) -> Iterator[Entry]:
        """Oldest first. One that is too damaged to read is left for `verify` to report."""
        known, _ = self._known_head()
        with self._database.reading() as connection:
            is_current = _holds(connection, known)
        if not is_current:
            with self.appending([]):
                pass
        return _decoded(self._rows())

    def verify(self, earlier_head: str | None = None) -> Verdict:
        """Check the chain, the catalogue's head, and that the log holds a head noted earlier."""
        known, _ = self._known_head()
        accepted, losses = self._catalogue.scan(_ACCEPTED), 0
        last, head = _Head()
        seen_earlier = earlier_head in (None, head)
        for number, text, stored in self._rows():
            computed = _chain(head, text)
            if accepted and (before := accepted.get(_acceptance(text, stored))):
                if before not in (head.encode(), _UNBOUND):
                    return Verdict(last, head, f"entries before {number} were removed or changed")
                computed, losses = stored.decode(), losses + 1
            elif number != last + 1:
                return Verdict(last, head, f"entries {last + 1} to {number - 1} were removed")
            if stored != computed.encode() or (number == known.number and computed != known.hash):
                return Verdict(last, head, f"entry {number} was changed")
            last, head = number, computed
            seen_earlier = seen_earlier or head == earlier_head
        if known.number > last:
            return Verdict(last, head, f"entries {last + 1} to {known.number} were removed")
        if not seen_earlier:
            return Verdict(last, head, "no entry has the given head: the log was cut or rewritten")
        return Verdict(last, head, accepted_losses=losses)

    def accept_losses(self) -> None:
        """Let verification pass over the losses that the log records so far, and nothing else."""
        self._accept(self._losses())

    def bind_acceptances(self) -> None:
        """Those of earlier releases did not say what stood before the gap."""
        accepted = self._catalogue.scan(_ACCEPTED)
        if unbound := [key for key, before in accepted.items() if before == _UNBOUND]:
            losses = self._losses()
            self._accept({key: losses.get(key, b"gone") for key in unbound})

    def _accept(self, losses: dict[str, bytes]) -> None:
        def change(transaction: Transaction) -> None:
            for key, before in losses.items():
                if transaction.get(key) in (None, _UNBOUND):
                    transaction.put(key, before)

        self._catalogue.update(change)

    def _losses(self) -> dict[str, bytes]:
        losses, before = {}, _Head().hash.encode()
        for number, text, stored in self._rows():
            if any(entry.event == _LOSS for entry in _decoded([(number, text, stored)])):
                losses[_acceptance(text, stored)] = before
            before = stored
        return losses

    def _known_head(self) -> tuple[_Head, int]:
        """The newest entry known to have been written, and the last that the totals count."""
        if stored := self._catalogue.get(_HEAD):
            head = msgspec.json.decode(stored, type=_Head)
            return head, head.number
        # Release 0.1 kept the head beside the log, and no totals.
        with contextlib.suppress(FileNotFoundError):
            if found := _OLD_ANCHOR.fullmatch(self._old_anchor.read_bytes()):
                return _Head(int(found[1]), found[2].decode()), 0
        return _Head(), 0

    def _rows(self) -> Iterator[_Row]:
        after = -(2**63)
        while True:
            with self._database.reading() as connection:
                page = list(_rows_after(connection, after, _PAGE_ENTRIES))
            if not page:
                return
            yield from page
            after = page[-1][0]


def _insert(connection: sqlite3.Connection, head: _Head, entries: Iterable[Entry]) -> _Head:
    with connection:
        for entry in entries:
            number = head.number + 1
            text = msgspec.json.encode(
                msgspec.structs.replace(entry, number=number, time=time.time())
            )
            head = _Head(number, _chain(head.hash, text))
            row = (number, text.decode(), head.hash)
            connection.execute("INSERT INTO entries VALUES (?, ?, ?)", row)
    return head


def _rows_after(connection: sqlite3.Connection, number: int, limit: int = -1) -> Iterator[_Row]:
    statement = (
        "SELECT number, CAST(entry AS BLOB), CAST(hash AS BLOB) FROM entries"
        " WHERE number > ? ORDER BY number LIMIT ?"
    )
    return connection.execute(statement, (number, limit))


def _last(connection: sqlite3.Connection) -> _Head:
    statement = "SELECT number, hash FROM entries ORDER BY number DESC LIMIT 1"
    return _Head(*max(connection.execute(statement).fetchall(), default=()))


def _holds(connection: sqlite3.Connection, head: _Head) -> bool:
    statement = "SELECT 1 FROM entries WHERE number = ? AND hash = ?"
    return not head.number or bool(connection.execute(statement, head).fetchall())


def _decoded(rows: Iterable[_Row]) -> Iterator[Entry]:
    for _, text, _ in rows:
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            yield msgspec.json.decode(text, type=Entry)


def _chain(previous: str, text: bytes) -> str:
    return hashlib.sha256(previous.encode() + text).hexdigest()


def _acceptance(text: bytes, stored_hash: bytes) -> str:
    return _ACCEPTED + hashlib.sha256(stored_hash + text).hexdigest()


def _bounded(entry: Entry) -> Entry:
    def cut(text: str) -> str:
        return text[:TEXT_CHARACTERS_MAX].encode(errors="backslashreplace").decode()

    return msgspec.structs.replace(
        entry,
        datasets=tuple(map(cut, entry.datasets)),
        destination=cut(entry.destination),
        detail=cut(entry.detail),
        stream=cut(entry.stream),
    )
