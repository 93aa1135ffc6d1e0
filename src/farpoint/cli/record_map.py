"""The steward's map from the records' names in their source to their ids.

It only grows. A batch's rows are on disk before the batch is committed, under its token. So every
named record has a row, and rows whose batch the site does not have, because it was interrupted,
replaced or lost with a disk, stand for nobody. A record that is named by a DICOM series has a
second row, with its patient's ID.
"""

import contextlib
import csv
import io
import itertools
import os
import shutil
import unicodedata
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from farpoint.errors import SetupError
from farpoint.importers.file_names import split_name
from farpoint.importers.id_columns import loose_key
from farpoint.importers.label_rows import without_checksum
from farpoint.site.durable import opened, sync_directory
from farpoint.site.locks import file_lock

if TYPE_CHECKING:
    from farpoint.site.store import Batch, Description

_COLUMNS = ["name", "id", "import"]
_PATIENT = " patient"
"""Follows the token in such a row."""
_ESCAPE = "'"
_ESCAPED = ("=", "+", "-", "@", _ESCAPE)
"""A spreadsheet runs a cell that begins with one of the first four."""


class _Row(NamedTuple):
    name: str
    id: int
    token: str


def default_map(dataset: str) -> Path:
    return Path(f"{dataset.replace('/', '_')}.records.csv")


class _Spellings:
    """Finds records by any spelling of what they are called."""

    def __init__(self) -> None:
        self._by_ending: dict[str, set[str]] = defaultdict(set)
        self._by_key: dict[str, set[str]] = defaultdict(set)

    def add(self, called: str, record: str) -> None:
        endings = _endings(called)
        self._by_key[endings[0]].add(record)
        for ending in endings:
            self._by_ending[ending].add(record)

    def like(self, called: str) -> set[str]:
        endings = _endings(called)
        found = self._by_ending[endings[0]].union(*(self._by_key[each] for each in endings))
        return found | self._by_key[_endings(without_checksum(called))[0]]


class RecordMap:
    """What a map says of one dataset."""

    def __init__(self, path: Path, dataset: "Description", *, may_be_partial: bool) -> None:
        self._path, self._dataset = path, dataset
        self._withdrawn = set(dataset.records.withdrawn)
        self._ids: dict[str, set[int]] = defaultdict(set)
        self._names: dict[int, set[str]] = defaultdict(set)
        self._rows = _read(path)
        batches = {each.token: range(each.start, each.stop) for each in dataset.records.batches}
        patients: dict[int, str] = {}
        for name, id_, token in self._rows:
            if token.endswith(_PATIENT) and id_ in batches.get(token.removesuffix(_PATIENT), ()):
                patients[id_] = name.removeprefix(_ESCAPE)
            if id_ in batches.get(token, ()):
                name = name.removeprefix(_ESCAPE)
            elif token != dataset.version or id_ not in _before_batches(dataset):
                continue
            self._ids[_composed(name)].add(id_)
            self._names[id_].add(_composed(name))
        self._by_name, self._by_owner = _Spellings(), _Spellings()
        self._owners: dict[str, str] = {}
        for name, ids in self._ids.items():
            self._owners[name] = _owner(name, patients.get(min(ids), ""))
            self._by_name.add(name, name)
            self._by_owner.add(self._owners[name], name)
        if not may_be_partial:
            self._require_every_record()

    def require_new(self, names: Sequence[str], patients: Sequence[str] = ()) -> None:
        """A patient who was in twice would count twice, and could outlast a withdrawal.

        Two scans that each have an ending or a series of their own, such as a later visit, pass.
        """
        alike = (
            (name, self._remaining_like(name, _owner(name, patient)))
            for name, patient in itertools.zip_longest(names, patients, fillvalue="")
        )
        if repeated := [(name, found) for name, found in alike if found]:
            name, found = repeated[0]
            spelling = "" if _composed(name) in found else f", as {min(found)!r}"
            raise SetupError(
                f"{self._path} shows that {self._dataset.name} already has {name!r}{spelling} "
                f"({len(repeated)} of {len(names)} records): append only the new ones, under "
                "names of their own"
            )

    def ids_of(self, names: Sequence[str]) -> set[int]:
        """It refuses where it might take too few records, or somebody else's."""
        chosen = {_composed(name) for name in names}
        for name in names:
            if _composed(name) not in self._ids:
                raise self._unknown(name)
            owner = self._owners[_composed(name)]
            if others := (self._remaining_like(name, owner) | self._remaining_like(owner)) - chosen:
                raise SetupError(
                    f"{self._path} has both {name!r} and {min(others)!r}, so nothing was "
                    "withdrawn: give both names if they are one patient, or else the right --id"
                )
        ids = {id_ for name in chosen for id_ in self._ids[name]}
        for id_ in sorted(ids - self._withdrawn):
            if others := self._names[id_] - chosen:
                raise SetupError(
                    f"{self._path} gives id {id_} to {min(others)!r} too, as after a restore from "
                    "a backup, so nothing was withdrawn: remove the rows that the site has lost"
                )
        return ids

    def _remaining_like(self, name: str, owner: str = "") -> set[str]:
        """Those that a table of labels could mean by it, or that could mean it."""
        found = self._by_name.like(name) | self._by_owner.like(name)
        found |= self._by_name.like(owner) if owner else set()
        return {each for each in found if not self._ids[each] <= self._withdrawn}

    def _unknown(self, name: str) -> SetupError:
        cure = "give the name exactly as it stands there"
        if like := self._remaining_like(name, _owner(name, "")):
            cure += f", such as {min(like)!r}"
        elif any(name in (row.name, row.name.removeprefix(_ESCAPE)) for row in self._rows):
            cure = "it is only in an import or an append that the site does not have"
        return SetupError(
            f"{self._path} has no record of {self._dataset.name} named {name!r}, so nothing was "
            f"withdrawn: {cure}"
        )

    def _require_every_record(self) -> None:
        dataset = self._dataset
        named = [range(each.start, each.stop) for each in dataset.records.batches if each.is_named]
        # Release 0.1 kept neither maps nor descriptions. The next did not note which had names.
        earlier = _before_batches(dataset)
        first = 0 if dataset.descriptions else min(self._names, default=earlier.stop)
        ids = (id_ for each in (earlier[first:], *named) for id_ in each)
        if missing := [id_ for id_ in ids if id_ not in self._withdrawn and id_ not in self._names]:
            lack = "lacks" if self._path.exists() else "is not there, so nothing names"
            raise SetupError(
                f"the map {self._path} {lack} {len(missing)} of the records of {dataset.name}, "
                f"from id {missing[0]}, and a patient could be among them: give the map that its "
                "import and appends wrote, as --map. If there are several, join them end to end. "
                "If those records have no map, add --partial-map"
            )


def require_writable(path: Path) -> None:
    """Call it before importing, so that a wrong path costs nothing."""
    _read(path)
    with _draft_of(path) as (_, draft):
        draft.unlink()


def add_to_map(
    path: Path, batch: "Batch", names: Sequence[str], patients: Sequence[str] = ()
) -> None:
    """All the rows or none. A name may stand for several records."""
    text = io.StringIO(newline="")
    rows = csv.writer(text)
    with _draft_of(path) as (descriptor, draft):
        target = path.resolve()
        if old := target.read_bytes() if target.exists() else b"":
            shutil.copymode(target, draft)
            text.write("" if old.endswith(b"\n") else "\r\n")
        else:
            rows.writerow(_COLUMNS)
        for name, id_ in zip(names, range(batch.start, batch.stop), strict=True):
            rows.writerow((_escaped(name), id_, batch.token))
        for id_, patient in enumerate(patients, batch.start):
            if patient:
                rows.writerow((_escaped(patient), id_, batch.token + _PATIENT))
        with open(descriptor, "wb", closefd=False) as file:
            file.truncate()
            file.write(old + text.getvalue().encode(errors="surrogateescape"))
        os.fsync(descriptor)
        draft.replace(target)
        sync_directory(target.parent)


@contextlib.contextmanager
def _draft_of(path: Path) -> Iterator[tuple[int, Path]]:
    """The file that will replace the map. Holding it keeps out other writers of that map."""
    target = path.resolve()
    draft = target.with_name(target.name + ".draft")
    try:
        while True:
            with opened(draft, os.O_RDWR | os.O_CREAT) as descriptor, file_lock(descriptor):
                if draft.exists() and os.path.samestat(os.fstat(descriptor), draft.stat()):
                    yield descriptor, draft
                    return
    except OSError as error:
        raise SetupError(f"cannot write {path} ({error.strerror}): give another --map") from None


def _read(path: Path) -> list[_Row]:
    try:
        with path.open(encoding="utf-8", errors="surrogateescape", newline="") as file:
            # A spreadsheet adds this mark, and maps may have been joined end to end.
            lines = (line.removeprefix("\N{BYTE ORDER MARK}") for line in file)
            rows = list(filter(any, csv.reader(lines)))
        if rows[:1] in ([], [_COLUMNS]):
            found = (row for row in rows if row != _COLUMNS)
            return [_Row(name, int(id_), token) for name, id_, token in found]
    except FileNotFoundError:
        return []
    except OSError as error:
        raise SetupError(
            f"cannot read {path} ({error.strerror}): give the map that the import wrote, as --map"
        ) from None
    except (ValueError, csv.Error):
        pass
    raise SetupError(
        f"{path} is not a map of records, with the columns {','.join(_COLUMNS)} between commas: "
        "give another --map"
    )


def _before_batches(dataset: "Description") -> range:
    """The ids that an earlier release added, and mapped under the import's version."""
    records = dataset.records
    return range(records.batches[0].start if records.batches else records.added)


def _escaped(name: str) -> str:
    return _ESCAPE * name.lstrip().startswith(_ESCAPED) + name


def _owner(name: str, patient: str) -> str:
    """Whose scan it is: `p3` for `p3_ct`."""
    folder, slash, file = name.rpartition("/")
    rest, kind = split_name(file)
    return patient or (name if kind is None else (folder + slash + rest).rstrip("/") or name)


def _composed(name: str) -> str:
    """Nobody can see, or choose at a keyboard, how an accent is coded."""
    return unicodedata.normalize("NFC", name)


def _endings(name: str) -> list[str]:
    """Longest first. Where a name's path begins depends on the folder that was imported."""
    parts = name.replace("\\", "/").split("/")
    return [loose_key("/".join(parts[start:])) for start in range(len(parts))]
