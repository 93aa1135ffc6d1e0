"""What the steward says about an import, beyond what its files say."""

import dataclasses
import math
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from farpoint.errors import SetupError

SCAN_VOXELS_MAX = 1 << 31
WORKBOOKS = (".xlsx", ".xlsm", ".xlsb", ".xls", ".ods")
TABLES = (".csv", ".tsv", *WORKBOOKS)


@dataclasses.dataclass(frozen=True)
class Labels:
    """`columns` maps field to column, and `classes` maps field to class names in number order."""

    path: Path
    columns: Mapping[str, str] = dataclasses.field(default_factory=lambda: {"labels": "label"})
    classes: Mapping[str, Sequence[str]] = dataclasses.field(default_factory=dict)
    id_column: str | None = None
    decimal_mark: str | None = None
    encoding: str = "utf-8"
    sheet: str | None = None


@dataclasses.dataclass(frozen=True)
class Sources:
    """`paths` pairs each file or folder with its field's name, or None for the usual one.

    Every mapping is by field.
    """

    paths: Sequence[tuple[str | None, Path]]
    labels: Labels | None = None
    size: tuple[int, ...] | None = None
    pad_values: Mapping[str, float] = dataclasses.field(default_factory=dict)
    dtypes: Mapping[str, str] = dataclasses.field(default_factory=dict)
    spacing: tuple[float, ...] | None = None
    patterns: Mapping[str, Sequence[str]] = dataclasses.field(default_factory=dict)
    """Each picks one of a record's files or series, as the field's next channels."""
    each_scan: bool = False
    masks: Collection[str] = ()
    own_grids: Collection[str] = ()
    classes: Mapping[str, Sequence[str]] = dataclasses.field(default_factory=dict)
    channels: Mapping[str, Sequence[str]] = dataclasses.field(default_factory=dict)
    units: Mapping[str, str] = dataclasses.field(default_factory=dict)
    modalities: Mapping[str, str] = dataclasses.field(default_factory=dict)
    colours: Mapping[str, str] = dataclasses.field(default_factory=dict)
    non_finite: Mapping[str, float] = dataclasses.field(default_factory=dict)
    """What replaces a value that is not finite. NaN here keeps them as they are."""
    frames: int | None = None
    inherited: Collection[str] = ()
    """The fields whose type in `dtypes` is a dataset's, and not the steward's word."""
    same_visits: Collection[str] = ()
    """The fields whose files are of their record's one visit, though their names differ."""

    def __post_init__(self) -> None:
        size = self.size
        if size is not None and not (min(size) > 0 and math.prod(size) <= SCAN_VOXELS_MAX):
            raise SetupError(f"--shape must be positive, with at most {SCAN_VOXELS_MAX} voxels")
        if not all(0 < each < math.inf for each in self.spacing or ()):
            raise SetupError("--spacing must be positive numbers of millimetres")
        if not all(map(math.isfinite, self.pad_values.values())):
            raise SetupError("--pad-value must be a finite number")
        if self.frames is not None and self.frames < 1:
            raise SetupError("--frames must be at least 1")
        if not {*self.colours.values()} <= {"rgb", "grey"}:
            raise SetupError("--colour must be rgb or grey")

    def classes_of(self, field: str) -> Sequence[str] | None:
        return self.classes.get(field) or (self.labels.classes.get(field) if self.labels else None)

    def class_values(self, field: str) -> Sequence[int] | None:
        """The number that stands for each class in a mask or an array: `0:none,255:lesion`."""
        if not (classes := self.classes_of(field)):
            return None
        parts = class_parts(classes)
        if not all(code != name and code.removeprefix("-").isdecimal() for code, name in parts):
            return range(len(parts))
        values = [int(code) for code, _ in parts]
        if len(set(values)) != len(values):
            raise SetupError("--classes gives one number to two classes: list each number once")
        return values

    def fields_named(self) -> list[str]:
        return [
            *(*self.pad_values, *self.dtypes, *self.patterns, *self.masks, *self.own_grids),
            *(*self.classes, *self.channels, *self.units, *self.modalities, *self.colours),
            *(*self.non_finite, *self.same_visits),
            *(self.labels.classes if self.labels else ()),
        ]


def class_parts(classes: Sequence[str]) -> list[tuple[str, str]]:
    """Each class as the source writes it, and its name. `B:benign,M:malignant` gives both."""
    has_codes = all(each.count(":") == 1 for each in classes)
    pairs = [each.split(":") if has_codes else (each, each) for each in classes]
    return [(code.strip(), name.strip()) for code, name in pairs]
