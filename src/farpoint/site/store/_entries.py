"""What the catalogue holds for each dataset: enough to tell that every store folder is old."""

import time
from collections.abc import Iterable

import msgspec

from farpoint.site.catalogue import Catalogue, Transaction, View
from farpoint.site.store._manifest import Description, Manifest
from farpoint.site.store._records import Records

_PREFIX = "store/"
_ATTEMPTS = "attempts/"
_SUPERSEDED = "superseded/"
_STEPS = "steps/"


class Entry(msgspec.Struct, frozen=True, omit_defaults=True):
    generation: int
    version: str | None = None
    """None for a deleted dataset."""
    name: str = ""
    owner: str | None = None
    records: Records = Records()
    """A withdrawal counts once it is here. The manifest follows."""
    is_signed: bool = False
    was_lost: bool = False
    """Of a save that erasures could not look into, so that its files are checked if they return."""
    was_found: bool = False
    """Of a save whose commit the catalogue never noted. It may be from before a restore."""

    @classmethod
    def of(cls, manifest: Manifest) -> "Entry":
        found = manifest.description
        about = found.version, found.name, found.owner, found.records
        return cls(manifest.generation, *about, bool(manifest.signature))

    def as_lost(self) -> Description:
        return Description(self.name, self.version or "", self.owner, b"", {}, records=self.records)


class Attempt(msgspec.Struct, frozen=True):
    """A commit, noted before any folder can have its mark."""

    generation: int
    segment: str
    """The one that it adds."""
    is_abandoned: bool = False
    """The site has gone on without it. A disk that was away may yet bring its files."""


class Step(msgspec.Struct, frozen=True):
    """What an import had until the site appended to it or withdrew from it."""

    added: int
    withdrawals: int
    is_append: bool = False

    @classmethod
    def of(cls, entry: Entry, is_append: bool = False) -> "Step":
        return cls(entry.records.added, len(entry.records.withdrawals), is_append)


_decode = msgspec.msgpack.Decoder(Entry).decode


def read_entry(view: View, key: str) -> Entry | None:
    encoded = view.get(_PREFIX + key)
    return None if encoded is None else _decode(encoded)


def write_entry(
    catalogue: Catalogue, key: str, entry: Entry, *, urgent: bool = False, is_new: bool = False
) -> None:
    """Needs the dataset's manifest lock. A change that `is_new` was made now, and not found."""

    def change(transaction: Transaction) -> None:
        old = read_entry(transaction, key) if is_new and entry.version else None
        if old and old.version == entry.version:
            step = msgspec.msgpack.encode(Step.of(old, entry.records.added > old.records.added))
            transaction.put(f"{_STEPS}{old.version}/{time.time_ns():020}", step)
        transaction.put(_PREFIX + key, msgspec.msgpack.encode(entry))
        for each in attempts_at(transaction, key):
            if each.generation <= entry.generation:
                transaction.delete(_attempt_key(key, each))

    catalogue.update(change, urgent=urgent)


def as_at(view: View, entry: Entry, generation: int) -> Step:
    """That import without the ids and withdrawals that the site has made since that generation's
    time. Earlier releases noted none."""
    found = view.scan(f"{_STEPS}{entry.version}/").items()
    later = (encoded for key, encoded in found if int(key[-20:]) > generation)
    steps = [*(msgspec.msgpack.decode(each, type=Step) for each in later), Step.of(entry, True)]
    return Step(next(each.added for each in steps if each.is_append), steps[0].withdrawals)


def keys_with_attempts(view: View) -> set[str]:
    return {each.split("/")[1] for each in view.scan(_ATTEMPTS)}


def attempts_at(view: View, key: str) -> list[Attempt]:
    """Those that the dataset's entry does not yet outrank."""
    found = view.scan(f"{_ATTEMPTS}{key}/").values()
    return [msgspec.msgpack.decode(each, type=Attempt) for each in found]


def write_attempt(catalogue: Catalogue, key: str, attempt: Attempt, *, urgent: bool) -> None:
    name, encoded = _attempt_key(key, attempt), msgspec.msgpack.encode(attempt)
    catalogue.update(lambda transaction: transaction.put(name, encoded), urgent=urgent)


def _attempt_key(key: str, attempt: Attempt) -> str:
    return f"{_ATTEMPTS}{key}/{attempt.generation}"


def make_room_for(catalogue: Catalogue, entry: Entry) -> None:
    catalogue.make_room(len(msgspec.msgpack.encode(entry)))


def all_entries(catalogue: Catalogue) -> dict[str, Entry]:
    found = catalogue.scan(_PREFIX).items()
    return {key.removeprefix(_PREFIX): _decode(encoded) for key, encoded in found}


def is_superseded(catalogue: Catalogue, file: str) -> bool:
    """It outlasts the manifest that named the file."""
    return catalogue.get(_SUPERSEDED + file) is not None


def set_superseded(catalogue: Catalogue, files: Iterable[str], is_so: bool = True) -> None:
    changes = {
        _SUPERSEDED + each: b"true" if is_so else None
        for each in files
        if is_superseded(catalogue, each) != is_so
    }
    if changes:
        catalogue.update(lambda transaction: transaction.changes.update(changes), any_copy=True)
