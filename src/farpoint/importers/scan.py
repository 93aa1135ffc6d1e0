"""One scan as its header describes it, and the turn that gives scans a common orientation."""

import dataclasses
import functools
import re
from collections.abc import Callable, Mapping
from pathlib import Path

import numpy as np

from farpoint.errors import SetupError
from farpoint.importers.grid import Array, Grid

COLOURS = ("red", "green", "blue")
LPS_TO_RAS = np.diag([-1.0, -1.0, 1.0, 1.0])

_OPPOSITES = dict(zip("LRAPHF", "RLPAFH", strict=True))
_SCAN_SUFFIX = re.compile(
    r"\.(nii|nii\.gz|dcm|dicom|ima|(seg\.)?(nrrd|nhdr)|mha|mhd|png|jpe?g|tiff?|bmp)$", re.IGNORECASE
)


@dataclasses.dataclass(frozen=True)
class Meaning:
    """What a header says of the values. None is a format that cannot say, and fits with any."""

    modality: str | None = None
    units: str | None = None
    """Empty if the header gives the values no unit."""
    axes: str | None = None
    is_colour: bool = False
    class_names: Mapping[str, str] = dataclasses.field(default_factory=dict)
    """A mask's own name or colour for each "segment 1". Only their checksums are stored."""


@dataclasses.dataclass(frozen=True, eq=False)
class Scan:
    """`read` gives an array of `shape`: channels first, then two or three spatial axes.

    It may be called in another process, so it is no closure.
    """

    path: Path
    channels: int
    grid: Grid
    read: Callable[[], Array]
    meaning: Meaning = Meaning()
    frame_of_reference: str = ""
    """Positions can be compared only within one."""
    turn: Array | None = None
    """For a DICOM picture that was set upright: how, in nibabel's notation."""
    has_exif_turn: bool = False
    read_classes: Callable[[], Array] | None = None
    """As a mask: a palette's numbers instead of its colours, or scaled values made whole."""
    read_palette: Callable[[], Mapping[str, str]] | None = None
    """For a picture: its `class_names` as a mask."""
    is_lossy: bool = False
    directions: tuple[int, ...] = (1, 0, 0, 1)
    """For a picture: the matrix that NRRD and MetaImage may state, rounded."""
    origin: tuple[float, ...] | None = None
    """For such a picture: its first pixel's place, in pixels."""
    b_values: tuple[int, ...] = ()
    """Those of its channels, rounded, if it has several."""
    may_be_colour: bool = False
    """Its three channels could be colours, though its header does not say so."""

    @property
    def shape(self) -> tuple[int, ...]:
        return (self.channels, *self.grid.shape)


@dataclasses.dataclass(frozen=True)
class Placed:
    """A scan, and the grid on which it is wanted."""

    scan: Scan
    target: Grid
    within: Grid | None = None
    """If it came on another grid than its record's: the record's."""


def scan_name(file_name: str) -> str:
    return _SCAN_SUFFIX.sub("", file_name)


def shape_text(shape: tuple[int, ...]) -> str:
    return ",".join(map(str, shape))


def towards_ras(scan: Scan) -> Scan:
    """Swap and flip axes to run towards the patient's right, front and head, with no resampling."""
    from nibabel import orientations

    affine = scan.grid.affine
    if not (np.isfinite(affine).all() and np.linalg.det(affine)):
        raise SetupError(f"{scan.path} has a degenerate orientation or spacing: export it again")
    turn = np.asarray(orientations.io_orientation(affine))  # type: ignore[no-untyped-call]
    return turned(
        dataclasses.replace(scan, meaning=dataclasses.replace(scan.meaning, axes="RAS")), turn
    )


def turn_between(stated: str, wanted: str) -> Array | None:
    """Each has the letters of where a picture's two axes lead. None if their planes differ."""
    places = {wanted[0]: (0, 1), wanted[1]: (1, 1)}
    places |= {_OPPOSITES[letter]: (axis, -1) for letter, (axis, _) in places.items()}
    turn = np.array([places[letter] for letter in stated if letter in places])
    return turn if len(turn) == 2 and turn[0, 0] != turn[1, 0] else None


def turned(scan: Scan, turn: Array) -> Scan:
    """Row n of `turn` has the place to which axis n goes, and -1 if it is reversed."""
    from nibabel import orientations

    grid, order = scan.grid, np.argsort(turn[:, 0])
    shape = tuple(grid.shape[axis] for axis in order)
    read = functools.partial(_read_turned, scan.read, turn)
    if scan.read_classes:
        classes = functools.partial(_read_turned, scan.read_classes, turn)
        scan = dataclasses.replace(scan, read_classes=classes)
    if grid.is_volume:
        affine = grid.affine @ orientations.inv_ornt_aff(turn, grid.shape)  # type: ignore[no-untyped-call]
        return dataclasses.replace(scan, grid=Grid(shape, affine, grid.has_spacing), read=read)
    flat = Grid.of_picture(shape, grid.spacing[order].tolist() if grid.has_spacing else None)
    return dataclasses.replace(scan, grid=flat, read=read, turn=turn)


def _read_turned(read: Callable[[], Array], turn: Array) -> Array:
    from nibabel import orientations

    with_channels = np.vstack([[0, 1], np.add(turn, [1, 0])])
    return np.asarray(orientations.apply_orientation(read(), with_channels))  # type: ignore[no-untyped-call]
