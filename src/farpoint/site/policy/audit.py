"""The audit log, which never shows less than what has left, and which no step waits for.

The first event of a kind is written at once, and repeats are summed in memory. A repeated release
must be covered by an allowance, which is on disk in the catalogue beforehand. The log lists an open
allowance as if all of it had left. Writing the sums renews or closes it, and a crash forfeits it.
"""

import dataclasses
import secrets
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from farpoint.errors import OperationFailed
from farpoint.site.catalogue import Catalogue
from farpoint.site.policy.audit_chain import RELEASE, Chain, Entry, Verdict

TALLIES_MAX = 16_384
IDLE_S = 1.5
"""A flush closes an allowance that has not been used for this long."""
_FIRST_ALLOWANCE_RELEASES = 4
_ALLOWANCES = "audit/allowance/"

Holder = tuple[str, tuple[str, ...], str]
"""A researcher, datasets and a stream. One allowance serves all their destinations."""


class EventKind(NamedTuple):
    """Events of one kind are summed."""

    event: str
    holder: Holder
    destination: str = ""
    detail: str = ""

    def entry(self, size_bytes: int, count: int) -> Entry:
        researcher, datasets, stream = self.holder
        texts = (self.destination, self.detail, stream)
        return Entry(0, time.time(), self.event, researcher, datasets, *texts, size_bytes, count)


@dataclasses.dataclass(slots=True)
class _Amount:
    size_bytes: int = 0
    count: int = 0

    def __bool__(self) -> bool:
        return self.count > 0

    def add(self, size_bytes: int, count: int) -> None:
        self.size_bytes += size_bytes
        self.count += count

    def scaled(self, factor: float) -> "_Amount":
        return _Amount(int(self.size_bytes * factor), int(self.count * factor))

    def at_least(self, other: "_Amount") -> "_Amount":
        return _Amount(max(self.size_bytes, other.size_bytes), max(self.count, other.count))

    def at_most(self, other: "_Amount") -> "_Amount":
        return _Amount(min(self.size_bytes, other.size_bytes), min(self.count, other.count))


@dataclasses.dataclass(slots=True)
class _Allowance:
    key: str = dataclasses.field(default_factory=lambda: _ALLOWANCES + secrets.token_hex(8))
    destinations: set[str] = dataclasses.field(default_factory=set)
    used: _Amount = dataclasses.field(default_factory=_Amount)
    """Since its sums were last taken for writing."""
    limit: _Amount = dataclasses.field(default_factory=_Amount)
    """What the disk is sure to cover since then."""
    recent: _Amount = dataclasses.field(default_factory=_Amount)
    """All that was released since the last flush, also before the allowance last grew."""
    used_at: float = 0.0
    is_stored: bool = False

    def take(self, size_bytes: int, count: int) -> bool:
        used, limit = self.used, self.limit
        if used.size_bytes + size_bytes > limit.size_bytes or used.count + count > limit.count:
            return False
        used.add(size_bytes, count)
        self.recent.add(size_bytes, count)
        self.used_at = time.monotonic()
        return True

    def next_block(self) -> _Amount:
        return self.recent.scaled(2).at_least(self.limit.scaled(0.5))

    def renew(self, block: _Amount) -> None:
        """Until the new block is on disk, a release must fit both it and the old one."""
        self.limit.add(-self.used.size_bytes, -self.used.count)
        self.used, self.limit = _Amount(), self.limit.at_most(block)

    def stored(self, holder: Holder, block: _Amount) -> bytes | None:
        places = ", ".join(sorted(self.destinations))
        kind = EventKind(RELEASE, holder, places, "at most: reserved ahead, and not settled")
        return msgspec.json.encode(kind.entry(block.size_bytes, block.count)) if block else None


class Audit:
    """A method that uses the disk raises `OperationFailed` if the log cannot be written or read."""

    def __init__(self, state: Path, catalogue: Catalogue) -> None:
        self._chain = Chain(state, catalogue)
        self._catalogue = catalogue
        self._sums: dict[EventKind, _Amount] = {}
        self._allowances: dict[Holder, _Allowance] = {}
        self._paused: dict[Holder, _Amount] = {}
        """What closed allowances would have been renewed at. A pause need not start over."""
        self._memory = threading.Lock()
        self._writer = threading.Lock()
        self._unwritten: list[Entry] = []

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
        kind = EventKind(event, (researcher, tuple(datasets), ""), destination, detail)
        with self._chain.appending([kind.entry(size_bytes, count)]):
            pass

    def anchor(self) -> None:
        """Have the catalogue count every entry that the log has."""
        with self._chain.appending([]):
            pass

    def record_done(
        self, event: str, researcher: str, datasets: Sequence[str], size_bytes: int
    ) -> None:
        """For what cannot be taken back. If the log fails, it waits as an allowance does."""
        entry = EventKind(event, (researcher, tuple(datasets), "")).entry(size_bytes, 1)
        try:
            with self._chain.appending([entry]):
                pass
        except OperationFailed:
            key, stored = _ALLOWANCES + secrets.token_hex(8), msgspec.json.encode(entry)
            self._catalogue.update(lambda transaction: transaction.put(key, stored), any_copy=True)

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
        """Sum an event with its kind if that is allowed, or else write it."""
        kind = EventKind(event, (researcher, tuple(datasets), stream), destination, detail)
        if not self.try_tally(kind, size_bytes, count):
            self.write(kind, size_bytes, count)

    def try_tally(self, kind: EventKind, size_bytes: int, count: int = 1) -> bool:
        """It never waits for the disk. If it says no, the event must be given to `write`."""
        with self._memory:
            total = self._sums.get(kind)
            if total is None:
                return False
            if kind.event == RELEASE:
                allowance = self._allowances.get(kind.holder)
                if not (allowance and allowance.take(size_bytes, count)):
                    return False
            total.add(size_bytes, count)
            return True

    def write(self, kind: EventKind, size_bytes: int, count: int = 1) -> None:
        """Return once the event is on disk, with a larger allowance if it is a repeat."""
        with self._writer:
            blocks = {}
            with self._memory:
                if kind.event == RELEASE:
                    allowance = self._allowances.setdefault(kind.holder, _Allowance())
                    allowance.used_at, block = time.monotonic(), allowance.limit.scaled(1)
                    allowance.recent.add(size_bytes, count)
                    if kind in self._sums:
                        first = _Amount(size_bytes, count).scaled(_FIRST_ALLOWANCE_RELEASES)
                        block = block.scaled(2).at_least(first)
                        block = block.at_least(self._paused.pop(kind.holder, first))
                    allowance.destinations.add(kind.destination)
                    blocks[kind.holder] = block
                self._take_sums(blocks, everything=False)
            self._commit([kind.entry(size_bytes, count)], blocks)
            with self._memory:
                if len(self._sums) < TALLIES_MAX:
                    self._sums.setdefault(kind, _Amount())

    def flush(self, *, closing: bool = False) -> None:
        """Write the sums. If that fails they are kept, and nothing is summed until it works.

        Allowances in use are renewed at twice their use, unless the process is `closing`.
        """
        with self._writer:
            with self._memory:
                idle_since = time.monotonic() - IDLE_S
                if len(self._paused) > TALLIES_MAX:
                    self._paused.clear()
                blocks = {}
                for holder, each in self._allowances.items():
                    blocks[holder], each.recent = each.next_block(), _Amount()
                    if closing or each.used_at <= idle_since:
                        self._paused[holder], blocks[holder] = blocks[holder], _Amount()
                self._take_sums(blocks, everything=True)
            self._commit([], blocks)

    def end_stream(self, stream: str) -> None:
        """Write a session's releases, and close its allowances."""
        with self._writer:
            with self._memory:
                blocks = {holder: _Amount() for holder in self._allowances if holder[2] == stream}
                self._take_sums(blocks, everything=False)
                self._paused = {key: it for key, it in self._paused.items() if key[2] != stream}
            self._commit([], blocks)

    def recover(self) -> None:
        """Enter what the last run's crashes forfeited. No executor may be serving yet."""
        forfeited = self._open_allowances()
        with self._chain.appending(list(forfeited.values())) as changes:
            changes.update(dict.fromkeys(forfeited))
        self._chain.bind_acceptances()

    def entries(self) -> Iterator[Entry]:
        """Oldest first, and then the open allowances, as releases with the number 0."""
        # Read first, since one that is settled meanwhile may count twice but must not be missed.
        allowances = self._open_allowances()
        yield from self._chain.entries()
        yield from allowances.values()

    def verify(self, earlier_head: str | None = None) -> Verdict:
        return self._chain.verify(earlier_head)

    def accept_losses(self) -> None:
        self._chain.accept_losses()

    def _open_allowances(self) -> dict[str, Entry]:
        found = self._catalogue.scan(_ALLOWANCES)
        return {key: msgspec.json.decode(stored, type=Entry) for key, stored in found.items()}

    def _take_sums(self, blocks: dict[Holder, _Amount], everything: bool) -> None:
        is_crowded = everything and len(self._sums) > TALLIES_MAX // 2
        for kind, total in list(self._sums.items()):
            if kind.event == RELEASE and kind.holder in blocks:
                self._allowances[kind.holder].destinations.add(kind.destination)
            if not total and is_crowded:
                del self._sums[kind]
            elif total and (everything or kind.holder in blocks):
                self._unwritten.append(kind.entry(total.size_bytes, total.count))
                self._sums[kind] = _Amount()
        for holder, block in blocks.items():
            self._allowances[holder].renew(block)

    def _commit(self, entries: list[Entry], blocks: dict[Holder, _Amount]) -> None:
        allowances = {holder: self._allowances[holder] for holder in blocks}
        changed = [
            holder for holder, each in allowances.items() if blocks[holder] or each.is_stored
        ]
        try:
            if entries or changed or self._unwritten:
                with self._chain.appending([*self._unwritten, *entries]) as changes:
                    self._unwritten = []
                    for holder in changed:
                        allowance = allowances[holder]
                        allowance.is_stored = True
                        changes[allowance.key] = allowance.stored(holder, blocks[holder])
        except BaseException:
            with self._memory:
                self._take_sums({holder: _Amount() for holder in self._allowances}, True)
                self._sums.clear()
                for allowance in self._allowances.values():
                    allowance.recent = _Amount()
            raise
        with self._memory:
            for holder, block in blocks.items():
                allowances[holder].limit, allowances[holder].is_stored = block, bool(block)
                if not block:
                    del self._allowances[holder]
