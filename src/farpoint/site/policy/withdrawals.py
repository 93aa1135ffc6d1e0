"""What a withdrawal or a deletion takes with it: every value that holds one of the records.

The store erases the records themselves. Labels say which saves, shares and pointers hold them too.
A save or share checks itself once it can be found, so none that is under way is missed.
"""

import functools
from pathlib import Path

import msgspec
from msgspec.structs import replace

from farpoint.errors import ObjectLost, OperationFailed
from farpoint.site.memory.shares import remove_shares
from farpoint.site.policy.labels import Label, Source, encoding, holds_any
from farpoint.site.policy.labels.label import bare, interned
from farpoint.site.policy.labels.rows import Rows, renumbered
from farpoint.site.store import Description, Records, Store


def lost(what: str) -> ObjectLost:
    return ObjectLost(
        f"{what} held records that the steward has since withdrawn, deleted or replaced: "
        "open the dataset again and recompute it"
    )


class _Versioned(msgspec.Struct):
    """Any encoded labels. Version 1 is from a release that had no appends and no withdrawals."""

    version: int


class Withdrawals:
    """Answers for one moment: it reads each dataset's entry in the catalogue once."""

    def __init__(self, store: Store, *, erases: bool = False) -> None:
        """One that `erases` spares what rests on an import that the steward may yet claim."""
        self._waiting = store.waiting_versions if erases else lambda _: set()
        self._entry, self._as_at = functools.cache(store.entry), functools.cache(store.as_at)
        self._gone: dict[Source, frozenset[int] | None] = {}

    def takes(self, label: Label) -> bool:
        for source in label.sources:
            if source not in self._gone:
                self._gone[source] = self._records_gone(source)
            gone = self._gone[source]
            if (gone is None or gone) and holds_any(label, source.dataset, gone):
                return True
        return False

    def takes_any(self, encoded: bytes) -> bool:
        return any(map(self.takes, encoding.decode(encoded).values()))

    def fields_taken(self, save: Description) -> list[str]:
        """Those that are still on disk."""
        labels = encoding.decode(save.provenance) if save.provenance else {}
        return [
            key
            for key, label in labels.items()
            if key not in save.erased and (self.takes(label) or self._may_have_missed(save, label))
        ]

    def brought_up_to_date(self, label: Label) -> Label:
        """A saved label that nothing has taken, as it would be had its imports been opened now."""
        sources, numberings = set(), set()
        for source in label.sources:
            entry = self._entry(source.dataset)
            if entry is None or entry.version != source.version:
                sources.add(source)
                continue
            sources.add(replace(source, withdrawals=len(entry.records.withdrawals), by_id=True))
            if source.dataset in label.form.datasets:
                earlier = 0 if source.by_id else source.withdrawals
                numberings.add(entry.records.after(earlier) if earlier else Records())
        form = label.form.but(sources=frozenset(sources))
        if label.rows is None:
            return bare(form)
        return Label(interned(form), _by_id(label.rows, numberings))

    def _may_have_missed(self, save: Description, label: Label) -> bool:
        """A save from before a restore counts other withdrawals, and may have other ids."""
        saved = self._entry(save.name)
        if not (saved and saved.was_found and saved.version == save.version):
            return False
        if msgspec.msgpack.decode(save.provenance, type=_Versioned).version == 1:
            return False
        held = label.rows.held if label.rows else frozenset()
        for source in label.sources:
            entry = self._entry(source.dataset)
            gone = entry.records.withdrawn if entry and entry.version == source.version else []
            if not (entry and gone and holds_any(label, source.dataset, None)):
                continue
            then = self._as_at(entry, saved.generation)
            counts_others = source.withdrawals > then.withdrawals
            is_exact = source.by_id and bool(held) and len(label.form.datasets) == 1
            ids = gone if source.by_id else None
            if (counts_others or is_exact) and holds_any(label, source.dataset, ids):
                return True
            if min(gone[-1], max(held, default=-1)) >= then.added:
                return True
        return False

    def _records_gone(self, source: Source) -> frozenset[int] | None:
        """As that source numbers them. None stands for all."""
        if (entry := self._entry(source.dataset)) is None:
            return frozenset()
        if entry.version != source.version:
            return frozenset() if source.version in self._waiting(source.dataset) else None
        records = entry.records
        since = records.ids_withdrawn_since if source.by_id else records.rows_withdrawn_since
        return frozenset(since(source.withdrawals))


def _by_id(rows: Rows, numberings: set[Records]) -> Rows:
    """A label with several numberings does not say which its rows have, so all of them count."""
    if not any(each.withdrawals for each in numberings):
        return rows
    known = sorted(record for record in rows.held if record >= 0)
    latest, *others = sorted(
        numberings, key=lambda each: (-len(each.withdrawals), each.withdrawals)
    )
    found = renumbered(rows, dict(zip(known, latest.ids_of(known), strict=True)))
    return found.but_holding(found.also.union(*(each.ids_of(known) for each in others)))


def erase_shares(store: Store, run_dir: Path) -> None:
    remove_shares(run_dir, Withdrawals(store).takes_any)


def erase_unfinished_saves(store: Store) -> None:
    withdrawals = Withdrawals(store)

    def must_go(encoded: bytes) -> bool:
        try:
            return withdrawals.takes_any(encoded)
        except OperationFailed:
            # Its labels are still being written, so it has yet to check itself.
            return False

    store.cancel_saves(must_go)
