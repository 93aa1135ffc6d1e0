"""What a withdrawal or a deletion takes with it: every value that holds one of the records.

The store erases the records themselves. Labels say which saves, shares and pointers hold them too.
A save or share that is committed during `purge` checks itself afterwards, so it is not missed.
"""

import functools
import logging
from collections.abc import Iterable
from pathlib import Path

from farpoint.errors import FarpointError, ObjectLost
from farpoint.site.memory.shares import remove_shares
from farpoint.site.policy.labels import Label, Source, encoding, holds_any
from farpoint.site.store import Description, Store

_log = logging.getLogger(__name__)


def lost(what: str) -> ObjectLost:
    return ObjectLost(
        f"{what} held records that the steward has since withdrawn, deleted or replaced: "
        "open the dataset again and recompute it"
    )


class Withdrawals:
    """Answers for one moment: it reads each dataset's entry in the catalogue once."""

    def __init__(self, store: Store) -> None:
        self._entry = functools.cache(store.entry)
        self._rows: dict[Source, frozenset[int] | None] = {}

    def takes(self, label: Label) -> bool:
        for source in label.sources:
            if source not in self._rows:
                self._rows[source] = self._rows_gone(source)
            rows = self._rows[source]
            if (rows is None or rows) and holds_any(label, source.dataset, rows):
                return True
        return False

    def fields_taken(self, save: Description) -> list[str]:
        """Those that are still on disk."""
        labels = encoding.decode(save.provenance) if save.provenance else {}
        return [
            key for key, label in labels.items() if key not in save.erased and self.takes(label)
        ]

    def _rows_gone(self, source: Source) -> frozenset[int] | None:
        """As that source numbers them. None stands for all."""
        if (entry := self._entry(source.dataset)) is None:
            return frozenset()
        if entry.version != source.version:
            return None
        return frozenset(entry.records.rows_withdrawn_since(source.withdrawals))


def purge(store: Store, run_dir: Path, datasets: Iterable[Description]) -> list[Description]:
    """Finish every withdrawal and deletion so far. It gives the saves that lost fields."""
    withdrawals = Withdrawals(store)
    remove_shares(run_dir, lambda packed: any(map(withdrawals.takes, _labels_in(packed))))
    return [each for each in datasets if erase_taken(store, each, withdrawals)]


def recover(store: Store) -> None:
    """At a start, for what a crash interrupted or an old disk brought back."""
    for dataset in store.recover():
        try:
            erase_taken(store, dataset, Withdrawals(store))
        except FarpointError as error:
            # The gate still keeps it from being opened.
            _log.error("could not erase withdrawn records from %r: %s", dataset.name, error)


def erase_taken(store: Store, dataset: Description, withdrawals: Withdrawals) -> bool:
    if fields := withdrawals.fields_taken(dataset):
        store.erase(dataset, fields)
    return bool(fields)


def _labels_in(packed: bytes) -> Iterable[Label]:
    return encoding.decode(packed).values()
