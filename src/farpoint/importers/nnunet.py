"""nnU-Net's layout: `imagesTr/CASE_0000` for each channel, `labelsTr/CASE`, and `dataset.json`."""

import dataclasses
import json
import re
from collections.abc import Sequence
from pathlib import Path

from farpoint.errors import SetupError
from farpoint.importers.file_names import channel_named
from farpoint.importers.reading import reading

_FOLDER = re.compile(r"(images|labels)T[rs]")
_CHANNEL_FILE = re.compile(r"(.+)_([0-9]{4})")
_CHANNELS_MAX = 16


@dataclasses.dataclass(frozen=True)
class Declared:
    """What `dataset.json` says of a folder's scans."""

    channels: tuple[str, ...] | None = None
    classes: tuple[str, ...] | None = None


def training_folders(folder: Path) -> list[tuple[str | None, Path]] | None:
    """The fields of a whole nnU-Net or Decathlon dataset, if the folder is one."""
    if not (folder / "imagesTr").is_dir():
        return None
    fields = {"scans": folder / "imagesTr", "masks": folder / "labelsTr"}
    return [(field, path) for field, path in fields.items() if path.is_dir()]


def channel_files(folder: Path, names: Sequence[str]) -> list[tuple[str, str]] | None:
    """Each name's case and channel number, or None if the numbers only count the files."""
    parts = [(m[1], m[2]) for m in map(_CHANNEL_FILE.fullmatch, names) if m]
    if not parts or len(parts) != len(names):
        return None
    cases, last = {case for case, _ in parts}, max(int(number) for _, number in parts)
    is_named = bool(_FOLDER.fullmatch(folder.resolve().name))
    if last == 0 or (is_named and len(cases) > 1):
        return parts
    if is_named and len(declared(folder).channels or ()) == len(names):
        return parts
    if last < _CHANNELS_MAX and (len(cases) > 1 or is_named):
        raise SetupError(
            f"the names in {folder}, such as {names[0]!r}, may end in nnU-Net's channel numbers: "
            "if so, give --match '*_0000*' and one for each further channel; if each file is a "
            "record, give --each-scan"
        )
    return None


def declared(folder: Path) -> Declared:
    folder = folder.absolute()
    path = folder.parent / "dataset.json"
    if not (_FOLDER.fullmatch(folder.name) and path.is_file()):
        return Declared()
    with reading(path):
        stated = json.loads(path.read_bytes())
        if folder.name.startswith("labels"):
            return Declared(classes=_in_number_order(stated.get("labels", {})))
        channels = _in_number_order(stated.get("channel_names") or stated.get("modality", {}))
        return Declared(channels=channels and tuple(map(channel_named, channels)))


def _in_number_order(table: dict[str, object]) -> tuple[str, ...] | None:
    """Version 1 maps numbers to names, and version 2 labels the other way, perhaps to regions."""
    pairs = [(str(key), str(value)) for key, value in table.items()]
    if not all(key.isdigit() for key, _ in pairs):
        pairs = [(value, key) for key, value in pairs]
    names = dict(pairs)
    numbers = list(map(str, range(len(pairs))))
    return tuple(map(names.__getitem__, numbers)) if pairs and {*names} == {*numbers} else None
