"""nnU-Net's layout: `imagesTr/CASE_0000` for each channel, `labelsTr/CASE`, and `dataset.json`."""

import dataclasses
import json
import re
from collections.abc import Sequence
from pathlib import Path

import msgspec

from farpoint.errors import SetupError
from farpoint.importers.file_names import channel_named
from farpoint.importers.reading import reading

_FOLDER = re.compile(r"(images|labels)T[rs]")
_CHANNEL_FILE = re.compile(r"(.+)_([0-9]{4})")
_CHANNELS_MAX = 16
_CLASSES_MAX = 4096


class _DatasetJson(msgspec.Struct):
    channel_names: dict[int, str] = {}
    modality: dict[int, str] = {}
    labels: dict[str, int | str | list[int]] = {}


@dataclasses.dataclass(frozen=True)
class Declared:
    """What `dataset.json` says of a folder's scans."""

    channels: tuple[str, ...] | None = None
    classes: tuple[str, ...] | None = None

    def channel_of(self, name: str) -> str | None:
        found = _CHANNEL_FILE.fullmatch(name)
        return dict(enumerate(self.channels or ())).get(int(found[2])) if found else None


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
        stated = msgspec.convert(json.loads(path.read_bytes()), _DatasetJson, strict=False)
        if folder.name.startswith("labels"):
            return Declared(classes=_classes(stated.labels))
        names = stated.channel_names or stated.modality
        if sorted(names) != list(range(len(names))):
            raise ValueError("its channels are not numbered from 0 up")
        return Declared(tuple(channel_named(names[at].strip()) for at in sorted(names)) or None)


def _classes(labels: dict[str, int | str | list[int]]) -> tuple[str, ...] | None:
    """Version 1 maps numbers to names, and version 2 names to numbers or to regions of several."""
    if not labels or any(isinstance(value, list) for value in labels.values()):
        return None
    if all(key.isdecimal() for key in labels):
        names = {int(key): str(value) for key, value in labels.items()}
    else:
        names = {int(str(value)): key for key, value in labels.items()}
    if len(names) != len(labels) or not 0 <= min(names) <= max(names) < _CLASSES_MAX:
        raise ValueError(f"its labels need different numbers, from 0 to {_CLASSES_MAX - 1}")
    return tuple(names.get(at, f"unused {at}").strip() for at in range(max(names) + 1))
