"""Puts all the scans of a record on one grid, or says why they are not on one."""

import dataclasses
import math
from collections.abc import Sequence

import numpy as np

from farpoint.errors import SetupError
from farpoint.importers.grid import OFFSET_VOXELS_MAX, Grid
from farpoint.importers.options import SCAN_VOXELS_MAX, Sources
from farpoint.importers.records import ScanField
from farpoint.importers.scan import Placed, Scan, shape_text, turn_between, turned


def aligned(fields: Sequence[ScanField], sources: Sources) -> list[list[list[Placed]]]:
    """By field and record. The first field that is no mask sets each record's grid."""
    shared = [each for each in fields if each.name not in sources.own_grids]
    leader = next((each for each in shared if not each.is_mask), None)
    result = []
    for field in fields:
        guide = field if field.name in sources.own_grids else leader or shared[0]
        placed = []
        for record, guiding in zip(field.records, guide.records, strict=True):
            anchor = guiding.scans[0]
            target = _target(anchor, sources.spacing)
            scans = [_posed(e, guiding.scans) if field.is_mask else e for e in record.scans]
            placed.append([_place(each, anchor, target, field, sources) for each in scans])
        result.append(placed)
    return result


def _posed(mask: Scan, scans: Sequence[Scan]) -> Scan:
    """Each DICOM picture was set upright for its own modality, and a mask's is often another."""
    anchor, axes = scans[0], mask.meaning.axes
    if mask.grid.is_volume or anchor.grid.is_volume or axes is None:
        return mask
    if any(each.meaning.axes == axes for each in scans):
        return mask
    if anchor.meaning.axes is None:
        if mask.turn is None:
            return mask
        raise SetupError(
            f"{mask.path} states an orientation and {anchor.path} none, so the mask could match "
            "it as it is stored or once it is upright: save both in one format"
        )
    turn = turn_between(axes, anchor.meaning.axes)
    if turn is None or mask.meaning.modality == anchor.meaning.modality:
        raise SetupError(
            f"{mask.path} and {anchor.path} differ in their view or side: give each record its "
            "own mask"
        )
    meaning = dataclasses.replace(mask.meaning, axes=anchor.meaning.axes)
    return turned(dataclasses.replace(mask, meaning=meaning), turn)


def _target(anchor: Scan, spacing: Sequence[float] | None) -> Grid:
    grid = anchor.grid
    if spacing is None:
        if grid.is_sheared():
            raise SetupError(
                f"{anchor.path} is sheared, as by a gantry tilt, so its slices do not lie square "
                f"on each other: give --spacing, such as {_spacing_text(grid)}, to resample it"
            )
        return grid
    if not grid.has_spacing:
        raise SetupError(f"{anchor.path} states no spacing, so --spacing cannot resample it")
    if len(spacing) not in (1, len(grid.shape)):
        raise SetupError(
            f"{anchor.path} has {len(grid.shape)} axes: give --spacing as many numbers"
        )
    target = grid.with_spacing(list(spacing) * (len(grid.shape) // len(spacing)))
    if math.prod(target.shape) > SCAN_VOXELS_MAX:
        raise SetupError(
            f"{anchor.path} has a spacing of {_spacing_text(grid)} mm, so it would have over "
            f"{SCAN_VOXELS_MAX} voxels: give a wider --spacing"
        )
    return target


def _place(scan: Scan, anchor: Scan, target: Grid, field: ScanField, sources: Sources) -> Placed:
    if scan is anchor:
        return Placed(scan, target)
    if scan.has_exif_turn != anchor.has_exif_turn:
        raise SetupError(
            f"only one of {anchor.path} and {scan.path} has an EXIF orientation, so it is not "
            "known which way up they match: save both upright"
        )
    origins = [each.origin for each in (scan, anchor) if each.origin]
    is_shifted = bool(origins) and np.ptp(origins, axis=0).max() > OFFSET_VOXELS_MAX
    if scan.directions != anchor.directions or is_shifted:
        raise SetupError(
            f"{scan.path} and {anchor.path} differ in their directions or origin, so they could "
            "match pixel by pixel or place by place: save them on one grid"
        )
    if anchor.turn is not None and scan.meaning.axes is None and not scan.grid.is_volume:
        # It was drawn on the picture as the file stores it.
        scan = turned(scan, anchor.turn)
    if scan.grid.matches(anchor.grid):
        return Placed(dataclasses.replace(scan, grid=anchor.grid), target)
    obstacle = _obstacle(scan, anchor)
    if obstacle or sources.spacing is None:
        cure = obstacle or f"give --spacing, such as {_spacing_text(anchor.grid)}, to resample it"
        apart = "" if field.is_mask else f", or --own-grid {field.name} if they need not line up"
        raise SetupError(
            f"{scan.path} is on another grid than {anchor.path} ({_difference(scan, anchor)}), "
            f"so their voxels would not line up: {cure}{apart}"
        )
    return Placed(scan, target, within=anchor.grid)


def _obstacle(scan: Scan, anchor: Scan) -> str | None:
    """Why resampling by the headers cannot be trusted, as a cure."""
    grids = (scan.grid, anchor.grid)
    if not all(each.is_volume and each.has_spacing for each in grids):
        return "save them on one grid"
    references = {scan.frame_of_reference, anchor.frame_of_reference} - {""}
    if len(references) > 1 or not scan.grid.overlaps(anchor.grid):
        return "they lie in different places or frames of reference, so register them first"
    is_bare = scan.meaning.modality is None and scan.grid.is_placeholder()
    has_lost_header = is_bare and not anchor.grid.is_placeholder()
    if has_lost_header and sorted(scan.grid.shape) == sorted(anchor.grid.shape):
        return "it seems to have been saved without its scan's header, so copy that to it"
    return None


def _difference(scan: Scan, anchor: Scan) -> str:
    one, other = scan.grid, anchor.grid
    if one.shape != other.shape:
        return f"its shape is {shape_text(one.shape)}, not {shape_text(other.shape)}"
    if _spacing_text(one) != _spacing_text(other):
        return f"its spacing is {_spacing_text(one)} mm, not {_spacing_text(other)}"
    return "its origin or its directions differ"


def _spacing_text(grid: Grid) -> str:
    return ",".join(f"{each:.4g}" for each in grid.spacing)
