"""DICOM slices put together. They are ordered by position in the patient, never by name or number.

ITK's series reader is not used: it spreads the slices evenly over a gap, ignores a tilt, and
rounds every slice to the first one's type.
"""

import collections
import dataclasses
import functools
import itertools
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from farpoint.errors import SetupError
from farpoint.importers.formats.dicom_headers import (
    B_VALUE_TAG,
    CONTRAST_TAGS,
    ECHO_TIME_TAGS,
    HEARTBEAT_TAGS,
    TIME_TAG,
    Slice,
    open_dicom,
)
from farpoint.importers.formats.dicom_values import real_values, stored_frames
from farpoint.importers.grid import OFFSET_VOXELS_MAX, Array, Grid, same_spacing
from farpoint.importers.reading import reading
from farpoint.importers.scan import LPS_TO_RAS, Scan, towards_ras, turn_between, turned

POSITION_ROUNDING_MM = 0.11
"""Some scanners write positions to a tenth of a millimetre."""
GAP_TOLERANCE = 0.02
COSINE_TOLERANCE = 0.002
_SAME_POSITION_MM = 1e-3
_SERIES_S_MAX = 12 * 3600
"""Times that lie further apart have passed midnight without a date."""
_JITTER_MS_MAX = 15
_DOUBTFUL_MS_MAX = 100
"""Trigger times that span no more may be jitter too."""
_HEARTBEAT_S = 1
_CONTRAST_RATIO_MAX = 1.25
"""The slabs of one volume may differ a little in their echo times."""
_B_VALUE_RATIO_MAX = 1.1
_B_VALUE_STEP = 50
"""Scanners state 5 for 0, and 995 for 1000."""
_VOLUME_MODALITIES = ("CT", "MR", "PT")
_UPRIGHT = ("FL", "FP", "PL")
"""Where the rows and the columns lead in a frontal, a lateral and an axial picture."""
_UPRIGHT_BREASTS = {"R": ("FP", "LP"), "L": ("FA", "RA")}


def read_series(slices: Sequence[Slice]) -> list[Scan]:
    """One volume, or if the images have no positions, a picture or a clip for each file."""
    if slices[0].is_mosaic:
        raise SetupError(f"{slices[0].path} is a mosaic of slices: convert it to NIfTI first")
    if slices[0].meaning.modality == "SEG":
        raise SetupError(
            f"{slices[0].path} is a DICOM segmentation (SEG), which is not read: convert it to a "
            "label map in NIfTI or NRRD on its scan's grid, as 3D Slicer does, or move it out"
        )
    placed = [len(each.position) == 3 and len(each.cosines) == 6 for each in slices]
    if all(placed):
        with reading(slices[0].path):
            return [_volume(slices)]
    if len(slices) > 1 and (any(placed) or slices[0].meaning.modality in _VOLUME_MODALITIES):
        raise SetupError(
            f"{slices[placed.index(False)].path} states no position, so the order of the slices "
            "is unknown: export the series again, or convert it to NIfTI"
        )
    return [_picture(list(frames)) for _, frames in itertools.groupby(slices, lambda s: s.path)]


def _picture(frames: Sequence[Slice]) -> Scan:
    first = frames[0]
    grid = Grid.of_picture(first.shape[1:], first.spacing)
    read = functools.partial(_read_picture, _places([[each] for each in frames]), first.shape)
    scan = Scan(
        first.path, len(frames) * first.shape[0], grid, read, first.meaning, is_lossy=first.is_lossy
    )
    stated = _directions(first)
    is_breast = first.meaning.modality == "MG"
    for axes in _UPRIGHT_BREASTS.get(first.laterality, ()) if is_breast else _UPRIGHT:
        if (turn := turn_between(stated, axes)) is not None:
            scan = dataclasses.replace(scan, meaning=dataclasses.replace(scan.meaning, axes=axes))
            return scan if stated == axes else turned(scan, turn)
    return scan


def _directions(picture: Slice) -> str:
    """Where the row number and the column number lead."""
    if len(picture.orientation) == 2:
        return "".join(each[:1] for each in reversed(picture.orientation))
    vectors = np.reshape(picture.cosines, (2, 3))[::-1] if len(picture.cosines) == 6 else ()
    axes = [int(np.abs(vector).argmax()) for vector in vectors]
    return "".join(("LPH" if v[at] > 0 else "RAF")[at] for v, at in zip(vectors, axes, strict=True))


def _volume(slices: Sequence[Slice]) -> Scan:
    first = slices[0]
    for each in slices:
        if topic := _difference(each, first):
            raise SetupError(
                f"{each.path} and {first.path} differ in {topic}, so they are not slices of one "
                "volume: move localisers, projections and other scans out"
            )
    along_row, along_column = np.array(first.cosines[:3]), np.array(first.cosines[3:])
    normal = np.cross(along_row, along_column)
    if abs(np.linalg.norm(normal) - 1) > 0.05:
        raise SetupError(f"{first.path} has a degenerate orientation: export it again")
    stacks = _stacks(slices, normal)
    for stack in stacks:
        _require_one_contrast(stack)
    origin, step = _even_steps(stacks, normal)
    spacing = first.spacing or (1.0, 1.0)
    affine = np.eye(4)
    affine[:3] = np.column_stack([step, along_column * spacing[0], along_row * spacing[1], origin])
    grid = Grid((len(stacks[0]), *first.shape[1:]), LPS_TO_RAS @ affine, bool(first.spacing))
    read = functools.partial(_read_volume, _places(stacks), first.shape)
    channels = len(stacks) * first.shape[0]
    scan = Scan(first.path, channels, grid, read, first.meaning, first.frame_of_reference)
    is_lossy = any(each.is_lossy for each in slices)
    return towards_ras(dataclasses.replace(scan, is_lossy=is_lossy, b_values=_b_values(stacks)))


def _require_one_contrast(stack: Sequence[Slice]) -> None:
    """An export that broke off may have one echo of some slices and another of the rest."""
    for tag in (*ECHO_TIME_TAGS, B_VALUE_TAG):
        stated = sorted((each.repeat[tag][0], each.path) for each in stack if each.repeat[tag])
        stated = [each for each in stated if each[0] or tag == B_VALUE_TAG]
        slack = _B_VALUE_STEP / 2 if tag == B_VALUE_TAG else 0
        ratio_max = _B_VALUE_RATIO_MAX if tag == B_VALUE_TAG else _CONTRAST_RATIO_MAX
        if stated and stated[-1][0] > stated[0][0] * ratio_max + slack:
            raise SetupError(
                f"{stated[0][1]} and {stated[-1][1]} differ in their echo time or b-value, so they "
                "are not slices of one volume: add the missing slices, or convert it to NIfTI"
            )


def _b_values(stacks: Sequence[Sequence[Slice]]) -> tuple[int, ...]:
    stated = [stack[0].repeat[B_VALUE_TAG] for stack in stacks]
    if len(stated) < 2 or not any(stated):
        return ()
    # Some scanners leave the tag out where the value is zero.
    return tuple(round(e[0] / _B_VALUE_STEP) * _B_VALUE_STEP if e else 0 for e in stated)


def _difference(one: Slice, other: Slice) -> str | None:
    if max(abs(a - b) for a, b in zip(one.cosines, other.cosines, strict=True)) > COSINE_TOLERANCE:
        return "orientation"
    if one.shape != other.shape:
        return "size"
    if one.spacing != other.spacing and not same_spacing(one.spacing, other.spacing):
        return "pixel spacing"
    return None if one.meaning == other.meaning else "modality or units"


def _stacks(slices: Sequence[Slice], normal: Array) -> list[Sequence[Slice]]:
    """The slices in order along the normal, once for each time point, echo or b-value."""
    depths = np.array([each.position for each in slices]) @ normal
    order = np.argsort(depths, kind="stable")
    starts = np.flatnonzero(np.diff(depths[order]) >= _SAME_POSITION_MM) + 1
    groups = [[slices[at] for at in group] for group in np.split(order, starts)]
    fullest = max(groups, key=len)
    if len(fullest) == 1:
        return [[group[0] for group in groups]]
    usable = _ordering_tags(groups)
    keyed = [
        {tuple(each.repeat[tag] for tag in usable): each for each in group} for group in groups
    ]
    if any(len(each) != len(fullest) for each in keyed):
        raise SetupError(
            f"{fullest[0].path} and {fullest[1].path} hold slices at one position, but the series "
            "is not whole time points, echoes or b-values: remove any duplicates, add any missing "
            "slices, or convert it to NIfTI"
        )
    ordered = [[each[key] for key in sorted(each)] for each in keyed]
    if heartbeat_tags := [tag for tag in usable if tag in HEARTBEAT_TAGS]:
        others = [tag for tag in usable if tag not in (*HEARTBEAT_TAGS, TIME_TAG)]
        for stack in zip(*ordered, strict=True):
            _require_alike(stack, others)
        is_one_beat = any(_is_one_beat(groups, tag) for tag in heartbeat_tags)
        for group in ordered:
            repeats = collections.defaultdict(list)
            for each in group:
                repeats[tuple(each.repeat[tag] for tag in others)].append(each)
            for images in repeats.values():
                is_timed = TIME_TAG in usable and _span(images, TIME_TAG) > 0
                _require_one_order(images, is_timed, is_one_beat and is_timed)
    return list(zip(*ordered, strict=True))


def _require_alike(stack: Sequence[Slice], tags: Sequence[int]) -> None:
    """Jitter in the trigger times can sort another gradient's slice into a volume."""
    for each in stack:
        if any(each.repeat[tag] != stack[0].repeat[tag] for tag in tags):
            raise SetupError(
                f"{stack[0].path} and {each.path} are one volume by their trigger times, but not "
                "by their gradients or other tags: convert the series to NIfTI"
            )


def _require_one_order(images: Sequence[Slice], is_timed: bool, is_one_beat: bool) -> None:
    """They were sorted by their trigger times, which the clock or their numbers may contradict."""
    if not is_timed and max(_span(images, tag) for tag in HEARTBEAT_TAGS) > _DOUBTFUL_MS_MAX:
        return
    times = [each.repeat[TIME_TAG] if is_timed else each.instance_number for each in images]
    falls = [at for at in range(1, len(times)) if times[at - 1] > times[at]]
    # A recording may begin in the middle of a beat.
    is_rotated = len(falls) == 1 and times[-1] < times[0] and len({*times}) == len(times) > 2
    if falls and all(times) and not (is_one_beat and is_rotated):
        raise SetupError(
            f"{images[falls[0] - 1].path} comes before {images[falls[0]].path} by their trigger "
            f"times, but after it by their {'acquisition times' if is_timed else 'numbers'}, so "
            "the series could be phases of one heartbeat or of several: convert it to NIfTI"
        )


def _ordering_tags(groups: Sequence[Sequence[Slice]]) -> list[int]:
    """A tag orders the repeats only if it has the same values at every position, or is a time."""
    tags = range(len(groups[0][0].repeat))
    usable = {
        tag
        for tag in tags
        if len({tuple(sorted(each.repeat[tag] for each in group)) for group in groups}) == 1
    }
    # Times differ between any two images, so they would hide that an echo is missing.
    is_uneven = any(
        len({each.repeat[tag] for each in group}) > 1
        for tag in {*CONTRAST_TAGS} - usable
        for group in groups
    )
    times = [each.repeat[TIME_TAG] for group in groups for each in group]
    usable.discard(TIME_TAG)
    if all(times) and not is_uneven and max(times)[0] - min(times)[0] < _SERIES_S_MAX:
        usable.add(TIME_TAG)
    phases = {
        tag
        for tag in HEARTBEAT_TAGS
        if _is_one_beat(groups, tag)
        or _are_steps(groups, tag)
        or all(_goes_round(each, tag) for each in groups)
        or any(_span(each, tag) > _JITTER_MS_MAX for each in groups)
    }
    return sorted(usable - {*HEARTBEAT_TAGS} | phases)


def _is_one_beat(groups: Sequence[Sequence[Slice]], tag: int) -> bool:
    """Every position has the same trigger times, and took no longer than a heartbeat."""
    delays = {tuple(sorted(each.repeat[tag] for each in group)) for group in groups}
    is_timed = all(each.repeat[TIME_TAG] for group in groups for each in group)
    is_brief = is_timed and all(_span(each, TIME_TAG) <= _HEARTBEAT_S for each in groups)
    return len(delays) == 1 and is_brief and _span(groups[0], tag) > 0


def _are_steps(groups: Sequence[Sequence[Slice]], tag: int) -> bool:
    """The trigger times differ far more within a position than between positions."""
    delays = [sorted({value for each in group for value in each.repeat[tag]}) for group in groups]
    if len(delays) < 2 or len({*map(len, delays)}) > 1 or len(delays[0]) < 2:
        return False
    return bool(np.diff(delays).min() > 2 * np.ptp(delays, axis=0).max())


def _goes_round(group: Sequence[Slice], tag: int) -> bool:
    """By the clock its trigger times rise from some phase on, and begin again at most once."""
    by_clock = [each.repeat[tag] for each in sorted(group, key=lambda each: each.repeat[TIME_TAG])]
    rises = sum(one < other for one, other in itertools.pairwise([*by_clock, by_clock[0]]))
    return _span(group, TIME_TAG) > 0 and len(group) > 2 and rises == len(group) - 1


def _span(group: Sequence[Slice], tag: int) -> float:
    values = [value for each in group for value in each.repeat[tag]]
    return max(values, default=0) - min(values, default=0)


def _even_steps(stacks: Sequence[Sequence[Slice]], normal: Array) -> tuple[Array, Array]:
    """The first slice's position and the step to the next, which every slice must keep to."""
    ordered = stacks[0]
    positions = np.array([[each.position for each in stack] for stack in stacks])
    origin, count = positions[0, 0], len(ordered)
    step = normal * abs((*ordered[0].thickness, 0)[0] or 1.0)
    measured = (positions[0, -1] - origin) / (count - 1) if count > 1 else step
    gap_mm = float(measured @ normal)
    tolerance_mm = min(
        max(POSITION_ROUNDING_MM, GAP_TOLERANCE * gap_mm), OFFSET_VOXELS_MAX * gap_mm
    )
    errors = positions - (origin + np.arange(count)[:, None] * measured)
    if np.abs(errors @ normal).max() > tolerance_mm:
        gaps_mm = np.diff(positions[0] @ normal)
        at = int(gaps_mm.argmax())
        raise SetupError(
            f"{ordered[at].path} and {ordered[at + 1].path} are {gaps_mm[at]:.2f} mm apart, but "
            f"other slices are {gaps_mm.min():.2f} mm: add the missing slices, or resample the "
            "series to NIfTI"
        )
    aside_mm = np.abs(errors - (errors @ normal)[..., None] * normal).max(-1)
    if aside_mm.max() > max(
        POSITION_ROUNDING_MM, OFFSET_VOXELS_MAX * min(ordered[0].spacing or [0])
    ):
        stack, at = map(int, np.unravel_index(aside_mm.argmax(), aside_mm.shape))
        raise SetupError(
            f"{stacks[stack][at].path} has a position {aside_mm.max():.2f} mm to the side of the "
            "other slices, so they are not one volume: export the series again"
        )
    # Rounded positions give a rough step, so the stated one is better wherever it fits them.
    is_stated = ordered[0].thickness and np.abs(step - measured).max() * (count - 1) < tolerance_mm
    return origin, step if is_stated else measured


_Places = dict[Path, list[tuple[int, int, int]]]
"""For each file: a frame's number, its stack's, and its place in that stack."""


def _places(stacks: Sequence[Sequence[Slice]]) -> _Places:
    places: _Places = {}
    for number, stack in enumerate(stacks):
        for index, each in enumerate(stack):
            places.setdefault(each.path, []).append((each.frame, number, index))
    return places


def _read_picture(places: _Places, shape: tuple[int, int, int]) -> Array:
    return _read_volume(places, shape)[:, 0]


def _read_volume(places: _Places, shape: tuple[int, int, int]) -> Array:
    """[channels, slices, rows, columns]. Each file is decoded once, however many frames it has."""
    samples, rows, columns = shape
    _, stacks, slices = np.max([each for file in places.values() for each in file], axis=0) + 1
    volume: Array = np.empty((stacks, samples, slices, rows, columns), np.float32)
    for path, frames_here in places.items():
        with reading(path):
            dataset = open_dicom(path)
            frames = stored_frames(dataset)
            for frame, stack, index in frames_here:
                values = np.moveaxis(real_values(dataset, frame, frames[frame]), -1, 0)
                volume[stack, :, index] = values
                # Most scans are whole numbers, for which half the memory will do.
                is_narrow = not np.can_cast(values.dtype, volume.dtype)
                if is_narrow and not np.array_equal(volume[stack, :, index], values):
                    volume = volume.astype(np.float64)
                    volume[stack, :, index] = values
    return volume.reshape(-1, slices, rows, columns)
