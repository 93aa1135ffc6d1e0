"""Makes fields of folders of scans: one shape, one meaning, and a description that says which."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import torch

from farpoint.errors import SetupError
from farpoint.importers import masks, units
from farpoint.importers.alignment import aligned
from farpoint.importers.channel_names import (
    require_one_kind,
    require_the_scans_order,
    require_the_segments_numbers,
)
from farpoint.importers.facts import facts_of
from farpoint.importers.field import Field
from farpoint.importers.fitting import Fit, channels_of, fitted
from farpoint.importers.grid import same_spacing
from farpoint.importers.options import Sources, class_parts
from farpoint.importers.records import Record, ScanField, find_records
from farpoint.importers.scan import COLOURS, Placed, Scan, shape_text
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.tensors import DTYPES, dtype_name

_Records = Sequence[Sequence[Placed]]


def read_scans(sources: Sources) -> tuple[list[tuple[str, Field]], Sequence[Record]]:
    found = find_records(sources)
    has_mask = any(each.is_mask for each in found)
    fields = [
        (each.name, _field(each, placed, sources, each is found[0], has_mask))
        for each, placed in zip(found, aligned(found, sources), strict=True)
    ]
    return fields, found[0].records


def _field(
    found: ScanField, records: _Records, sources: Sources, is_first: bool, has_mask: bool
) -> Field:
    name = found.name
    description = _describe(found, records, sources)
    if stated := sources.channels.get(name):
        require_the_scans_order(found, stated, sources.patterns.get(name, ()))
    may_mix = sources.each_scan or not units.unit_named(sources.units.get(name, "unstated"))
    if not (found.is_mask or may_mix):
        require_one_kind(found, sources.patterns.get(name, ()))
    is_image = is_first or name == "scans" or description.modality or found.channels
    if sources.spacing and not (found.is_mask or is_image or name in sources.modalities):
        raise SetupError(
            f"--spacing would blend the classes of {name!r} if it is a mask: "
            f"give --mask {name}, or its --modality, such as {name}=MR"
        )
    colour, frames = sources.colours.get(name), None if found.is_mask else sources.frames
    fit = Fit(
        name,
        _record_shape(records, sources.size, colour, frames),
        sources.pad_values.get(name, 0.0),
        found.is_mask,
        found.is_mask or not is_image,
        _class_values(found, sources),
        sources.non_finite.get(name),
        colour,
        frames,
        is_measured=name in sources.modalities,
        has_units=name in sources.units,
        has_mask=has_mask,
    )

    scales = masks.Scales(name, fit.classes is not None) if found.is_mask else None

    if fit.classes is not None:
        given = sources.classes_of(name)
        titles = [title for _, title in class_parts(given)] if given else found.classes or ()
        require_the_segments_numbers(found, dict(zip(titles, fit.classes, strict=True)))

    def pieces() -> Iterator[tuple[Path, torch.Tensor]]:
        for path, values in fitted(records, fit):
            if scales:
                scales.add(values, str(path))
            piece = torch.from_numpy(values)
            if found.is_mask and not fit.has_units:
                _require_exact(piece, DTYPES[sources.dtypes.get(name, "float32")], path, name)
            yield path, piece

    names, facts = [each.name for each in found.records], facts_of(found, sources)
    shape = (len(records), *fit.shape)
    about = names, facts, len(records[0]), scales, _patients_of_series(found)
    return Field(shape, torch.float32, pieces, description, *about)


def _require_exact(mask: torch.Tensor, dtype: torch.dtype, path: Path, field: str) -> None:
    """`convert` lets a float type round, which would merge classes."""
    if not dtype.is_floating_point or dtype == mask.dtype or mask.is_complex():
        return
    if not (mask.to(dtype).to(mask.dtype) == mask).logical_or(mask.isnan()).all():
        raise SetupError(
            f"{dtype_name(dtype)} would round the classes of {path}: import it with --dtype "
            f"{field}=int64, at every site"
        )


def _patients_of_series(found: ScanField) -> list[str]:
    """An anonymiser may have given everybody one ID."""
    patients = [each.patient for each in found.records]
    if len(set(patients)) < min(2, len(patients)):
        return []
    series = (each.origins[0].series if each.origins else None for each in found.records)
    return [
        record.patient if one and one.uid and record.name.rpartition("/")[2] == one.uid else ""
        for record, one in zip(found.records, series, strict=True)
    ]


def _class_values(found: ScanField, sources: Sources) -> Sequence[int] | None:
    given, declared = sources.classes_of(found.name), found.classes
    if not (given and declared):
        return range(len(declared)) if declared else sources.class_values(found.name)
    codes = [code for code, _ in class_parts(given)]
    if sorted(codes) != sorted(declared):
        raise SetupError(
            f"dataset.json has the classes {','.join(declared)}: list just those in --classes, "
            "each as OLD:NEW if they are to have other names"
        )
    return [declared.index(code) for code in codes]


def _record_shape(
    records: _Records, size: tuple[int, ...] | None, colour: str | None, frames: int | None
) -> tuple[int, ...]:
    first = records[0][0]
    counts = [channels_of(each.scan, colour, frames) for each in records[0]]
    for record in records:
        path, shape = record[0].scan.path, record[0].target.shape
        if len(shape) != len(first.target.shape):
            raise SetupError(
                f"of {path} and {first.scan.path}, one is a volume and one a picture: "
                "import them as separate datasets"
            )
        if size is None and shape != first.target.shape:
            raise SetupError(
                f"{path} has shape {shape_text(shape)}, but {first.scan.path} has "
                f"{shape_text(first.target.shape)}: give --shape to crop or pad every scan to one"
            )
        if size is not None and len(size) != len(shape):
            raise SetupError(f"{path} has shape {shape_text(shape)}: give --shape as many numbers")
        for each, model, count in zip(record, records[0], counts, strict=True):
            scan = each.scan
            if colour is None and scan.meaning.is_colour != model.scan.meaning.is_colour:
                raise SetupError(
                    f"only one of {scan.path} and {model.scan.path} is in colour: "
                    "give --colour grey or --colour rgb"
                )
            if channels_of(scan, colour, frames) != count:
                raise SetupError(
                    f"{scan.path} has {scan.channels} channels or time points, but "
                    f"{model.scan.path} has {model.scan.channels}: give --frames to keep the "
                    "first few of each, or import them as separate datasets"
                )
    return (sum(counts), *(size or first.target.shape))


def _describe(found: ScanField, records: _Records, sources: Sources) -> FieldDescription:
    by_channel = [[each.scan for each in channel] for channel in zip(*records, strict=True)]
    unit = modality = None
    if not found.is_mask and units.unit_named(sources.units.get(found.name, "unstated")):
        modality = _sole({_agreed(scans, "modality", found.name) for scans in by_channel})
        unit = _sole({_agreed(scans, "units", found.name) for scans in by_channel})
        _check_stated(by_channel, found.name, sources)
    colour, first = sources.colours.get(found.name), by_channel[0][0]
    is_rgb = colour == "rgb" or (colour is None and first.meaning.is_colour)
    count = sum(channels_of(scans[0], colour, None) for scans in by_channel)
    channels = COLOURS if is_rgb else found.channels
    return FieldDescription(
        spacing=_spacing(records, sources.spacing),
        units=unit if units.is_listed(unit) else None,
        modality=modality,
        classes=found.classes,
        channels=channels if channels and len(channels) == count else None,
        axes=_sole({scan.meaning.axes for scans in by_channel for scan in scans}),
        is_mask=found.is_mask,
        is_resampled=sources.spacing is not None,
        pad_value=sources.pad_values.get(found.name, 0.0) if sources.size else None,
    )


def _agreed(scans: Sequence[Scan], topic: str, field: str) -> str | None:
    """What every scan's header says. Headers that say different things are refused."""
    examples = {getattr(scan.meaning, topic): scan.path for scan in reversed(scans)}
    stated = [f"{path} has {said or 'none'}" for said, path in examples.items() if said is not None]
    if len(stated) > 1:
        raise SetupError(
            f"the scans differ in {topic}: {stated[1]}, but {stated[0]}. Convert them, import them "
            f"as separate datasets, or give --units {field}=arbitrary if the mixture is meant"
        )
    return _sole(set(examples))


def _check_stated(by_channel: Sequence[Sequence[Scan]], field: str, sources: Sources) -> None:
    unit = units.unit_named(sources.units.get(field, ""))
    modality = units.modality_named(sources.modalities.get(field, ""))
    for scan in (scan for scans in by_channel for scan in scans):
        pairs = {"units": (unit, scan.meaning.units), "modality": (modality, scan.meaning.modality)}
        for option, (given, said) in pairs.items():
            is_measured = option == "modality" or units.is_physical(said)
            if given and said and given != said and is_measured:
                raise SetupError(f"{scan.path} is {said}, not {given}: correct --{option}")


def _spacing(records: _Records, wanted: Sequence[float] | None) -> tuple[float, ...] | None:
    grids = [record[0].target for record in records]
    if wanted:
        return tuple(map(float, np.broadcast_to(wanted, len(grids[0].shape))))
    if not all(grid.has_spacing and len(grid.shape) == len(grids[0].shape) for grid in grids):
        return None
    spacings = np.array([grid.spacing for grid in grids])
    if not same_spacing(spacings.min(0), spacings.max(0)):
        return None
    return tuple(float(f"{each:.6g}") for each in np.median(spacings, 0))


def _sole(values: set[str | None]) -> str | None:
    return values.pop() if len(values) == 1 else None
