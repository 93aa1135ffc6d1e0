"""Counts the turns of private sums that ran past their padding, or whose process died.

A function can be built to do either on some records only, and then each tells its author something
that no budget pays for. So a grant allows only a few in its whole life.
"""

import hashlib
import os
from collections.abc import Callable
from pathlib import Path

import msgspec

from farpoint.errors import ReleaseRefused
from farpoint.site.catalogue import Catalogue, Transaction, View
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.grants import overruns_key

OVERRUNS_MAX = 4
SLOW, DIED = "a private sum's records were slow", "a private sum's process died"


class _Entry(msgspec.Struct):
    count: int = 0
    stretches: dict[str, int] = {}
    """By a function's digest: the multiple of the usual allowance that its turns get."""


def lock_path(run_dir: Path, researcher: str, dataset: str) -> Path:
    """Of the file whose lock lets a researcher run one sum at a time on a dataset."""
    name = hashlib.sha256(overruns_key(dataset, researcher).encode()).hexdigest()
    return run_dir / "sums" / name


def refusal(view: View, researcher: str, dataset: str) -> ReleaseRefused | None:
    if _entry(view, overruns_key(dataset, researcher)).count < OVERRUNS_MAX:
        return None
    return ReleaseRefused(
        f"your sums over {dataset!r} have {OVERRUNS_MAX} times been far slower than on made-up "
        "records, or have crashed, and the time of more could reveal records. Ask the site's "
        "steward to give the grant again"
    )


class Overruns:
    """For whoever holds the lock. The count is in the catalogue, so no restart resets it."""

    def __init__(
        self, catalogue: Catalogue, audit: Audit, researcher: str, dataset: str, lock: int
    ) -> None:
        self._catalogue, self._audit, self._lock = catalogue, audit, lock
        self._researcher, self._dataset = researcher, dataset
        self._key = overruns_key(dataset, researcher)

    def require_some_left(self) -> None:
        if os.fstat(self._lock).st_size:
            self.add("an earlier one, which the disks did not take")
        if error := refusal(self._catalogue, self._researcher, self._dataset):
            raise error

    def add(self, detail: str) -> None:
        """The lock's file has a byte until the count is on disk, so a failing disk hides none."""

        def count(entry: _Entry) -> None:
            entry.count += 1

        os.ftruncate(self._lock, 1)
        self._change(count)
        os.ftruncate(self._lock, 0)
        self._audit.record(
            "overrun", self._researcher, [self._dataset], destination="researcher", detail=detail
        )

    def stretch(self, function: str) -> int:
        return _entry(self._catalogue, self._key).stretches.get(function, 1)

    def set_stretch(self, function: str, stretch: int) -> None:
        """So that a function which is honestly slow on real records overruns only once."""
        self._change(lambda entry: entry.stretches.update({function: stretch}))

    def _change(self, edit: Callable[[_Entry], None]) -> None:
        def change(transaction: Transaction) -> None:
            edit(entry := _entry(transaction, self._key))
            transaction.put(self._key, msgspec.json.encode(entry))

        self._catalogue.update(change)


def _entry(view: View, key: str) -> _Entry:
    return msgspec.json.decode(view.get(key) or b"{}", type=_Entry)
