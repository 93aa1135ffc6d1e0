"""Withdrawing records, and the map from source names to record ids that the steward keeps."""

import contextlib
import csv
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Annotated, TextIO

import typer

from farpoint.cli import shared
from farpoint.cli.shared import SITE_FILE, ConfigPath, steward_of
from farpoint.errors import SetupError

commands = shared.group()

_COLUMNS = ["name", "id", "import"]


def default_map(dataset: str) -> Path:
    return Path(f"{dataset.replace('/', '_')}.records.csv")


class RecordMap:
    """It only grows. Each row names its import, so a replaced one's rows do no harm."""

    def __init__(self, file: TextIO) -> None:
        self._file = file

    def write(self, version: str, names: Sequence[str], ids: Sequence[int]) -> None:
        """Call it once the records are committed. A name may stand for several."""
        rows = csv.writer(self._file)
        if not self._file.tell():
            rows.writerow(_COLUMNS)
        rows.writerows((name, id_, version) for name, id_ in zip(names, ids, strict=True))
        self._file.flush()
        os.fsync(self._file.fileno())


@contextlib.contextmanager
def map_file(path: Path) -> Iterator[RecordMap]:
    """Open it before importing, so that a wrong path costs nothing."""
    is_new = not path.exists()
    if not is_new and path.stat().st_size:
        _read_map(path)
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
    except OSError as error:
        raise SetupError(f"cannot write {path} ({error.strerror}): give another --map") from None
    with open(descriptor, "a", encoding="utf-8", errors="surrogateescape", newline="") as file:
        try:
            if file.tell() and not path.read_bytes().endswith(b"\n"):
                file.write("\r\n")
            yield RecordMap(file)
        finally:
            if is_new and not file.tell():
                path.unlink()


def _read_map(path: Path) -> list[tuple[str, int, str]]:
    try:
        with path.open(encoding="utf-8-sig", errors="surrogateescape", newline="") as file:
            header, *rows = filter(any, csv.reader(file))
        if header == _COLUMNS:
            return [(name, int(id_), version) for name, id_, version in rows]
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


def ids_by_name(path: Path, version: str) -> dict[str, list[int]]:
    ids: dict[str, list[int]] = {}
    for name, id_, of_import in _read_map(path):
        if of_import == version:
            ids.setdefault(name, []).append(id_)
    return ids


def _ids_named(path: Path, version: str, names: Sequence[str]) -> list[int]:
    ids = ids_by_name(path, version)
    if not ids:
        raise SetupError(f"{path} is the map of another import: give this one's, as --map")
    if unknown := [name for name in names if name not in ids]:
        raise SetupError(
            f"{path} has no record named {unknown[0]!r}, so nothing was withdrawn: give the name "
            "exactly as it stands there"
        )
    return [id_ for name in names for id_ in ids[name]]


@commands.command()
def withdraw(
    dataset: str,
    names: Annotated[
        list[str] | None, typer.Argument(help="Source names, as the map has them.")
    ] = None,
    map_path: Annotated[
        Path | None, typer.Option("--map", help="The import's map, if not ./DATASET.records.csv.")
    ] = None,
    ids: Annotated[
        list[int] | None, typer.Option("--id", help="A record's id: its row when it was imported.")
    ] = None,
    rows: Annotated[
        list[int] | None, typer.Option("--row", help="A record's row today, counting from 0.")
    ] = None,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask first.")] = False,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Erase records from an import, and from every save and share that holds them."""
    if not (names or ids or rows):
        raise SetupError("say which records to withdraw: give their names, --id or --row")
    steward = steward_of(config)
    found = steward.import_named(dataset)
    records = found.records
    if outside := [row for row in rows or () if not 0 <= row < records.count]:
        raise SetupError(f"{dataset!r} has rows 0 to {records.count - 1}, and no row {outside[0]}")
    chosen = {*(ids or ()), *records.ids_of(rows or ())}
    if names:
        chosen.update(_ids_named(map_path or default_map(dataset), found.version, names))
    if not yes:
        typer.confirm(f"Erase {len(chosen)} of the records of {dataset} for good?", abort=True)
    saves = steward.withdraw(dataset, chosen, found.version)
    left = steward.import_named(dataset).records.count
    typer.echo(
        f"Withdrew {len(chosen.difference(records.withdrawn))} from {dataset}, leaving {left}."
    )
    for save in saves:
        typer.echo(f"Erased what held them from {save.name}, a save of {save.owner}'s.")
