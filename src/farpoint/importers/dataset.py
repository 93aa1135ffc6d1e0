"""Lines up an import's files record by record, and streams them into the store."""

import dataclasses
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from farpoint.errors import SetupError
from farpoint.importers import units
from farpoint.importers.arrays import read_arrays
from farpoint.importers.channel_names import require_no_override
from farpoint.importers.facts import to_keep
from farpoint.importers.field import Field, convert
from farpoint.importers.file_names import channel_named
from farpoint.importers.grid import Array
from farpoint.importers.label_rows import are_line_names
from farpoint.importers.labels import read_labels
from farpoint.importers.magnitudes import of_like_size
from farpoint.importers.options import Sources, class_parts
from farpoint.importers.records import Record
from farpoint.importers.repeated_rows import require_new_rows
from farpoint.importers.scan_fields import read_scans
from farpoint.importers.table import fold
from farpoint.site.policy.steward import Steward
from farpoint.site.store import Batch
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES, dtype_name


def gather(sources: Sources, required: Sequence[str] | None = None) -> dict[str, Field]:
    """Read the headers and the labels, so that most mistakes show before anything is written."""
    for text in sources.dtypes.values():
        if text not in DTYPES:
            raise SetupError(f"{text!r} is not a type: choose from {', '.join(DTYPES)}")
    named, records = _read_paths(sources, required or ())
    if sources.labels:
        classes = {**sources.labels.classes, **sources.classes}
        labels = dataclasses.replace(sources.labels, classes=classes)
        named += read_labels(
            labels, records, sources.dtypes, sources.non_finite, sources.inherited
        ).items()
    fields: dict[str, Field] = {}
    for name, field in named:
        if name in fields:
            raise SetupError(f"two fields are named {name!r}: name each as FIELD=PATH")
        dtype = DTYPES[sources.dtypes[name]] if name in sources.dtypes else field.dtype
        description = _as_stated(name, field, sources)
        description = replace(description, facts=tuple(to_keep(field.facts, description).items()))
        fields[name] = dataclasses.replace(field, dtype=dtype, description=description)
    if required is not None and {*required} != {*fields}:
        raise SetupError(
            f"the dataset has the fields {', '.join(required)}, but the new records have "
            f"{', '.join(fields)}: give the same paths and --label options as for its import"
        )
    for name in sources.fields_named():
        if name not in fields:
            raise SetupError(
                f"an option is for field {name!r}: choose from {', '.join(fields)}, "
                "or add it as FIELD=PATH or with --labels"
            )
    return fields


def layouts(fields: Mapping[str, Field]) -> dict[str, Layout]:
    return {
        name: Layout.contiguous(dtype_name(field.dtype), field.shape)
        for name, field in fields.items()
    }


def import_fields(
    steward: Steward,
    name: str,
    fields: Mapping[str, Field],
    overwrite: bool = False,
    advance: Callable[[int], None] = lambda size_bytes: None,
    append_to: str | None = None,
    write_map: Callable[[Batch], None] | None = None,
    first_id: int | None = None,
) -> tuple[str, range]:
    """All or nothing. Gives the import's version and the new records' ids.

    `advance` is told the bytes of each piece written. `append_to` is the version to add them to.
    With `first_id`, an append is refused if another, which it was not compared with, came first.
    """
    names = next(iter(fields.values())).names
    if append_to and names and are_line_names(names):
        stored = steward.store.open(name).fields
        require_new_rows({key: stored[key][:] for key in fields}, fields)
    # An append changes a description only by adding facts.
    described = {
        key: field.description
        for key, field in fields.items()
        if field.description.facts or not append_to
    }
    with steward.importing(
        name, layouts(fields), overwrite, described, bool(append_to), write_map
    ) as writer:
        if append_to and steward.import_named(name).version != append_to:
            raise SetupError(f"{name!r} was replaced while the headers were read: append again")
        for field_name, field in fields.items():
            pieces = field.pieces()
            if append_to and field.scans_a_record:
                old = steward.store.open(name)
                known = old.description.descriptions.get(field_name)
                pieces = of_like_size(field_name, field, known, old.fields[field_name])
            for path, piece in pieces:
                values = convert(piece, field.dtype, path)
                writer.write(field_name, values)
                advance(values.nbytes)
            if field.scales:
                is_open = append_to and not field.description.classes
                field.scales.require_one(_records(steward, name, field_name) if is_open else ())
        if first_id is not None and first_id != steward.import_named(name).records.added:
            raise SetupError(f"{name!r} was appended to meanwhile: append again")
    return writer.description.version, writer.record_ids


def _records(steward: Steward, name: str, field: str) -> Iterator[Array]:
    stored = steward.store.open(name).fields[field]
    for at in range(stored.shape[0]):
        yield stored[at : at + 1].real.float().numpy()


def _read_paths(
    sources: Sources, known: Sequence[str]
) -> tuple[list[tuple[str, Field]], Sequence[Record] | int | None]:
    for _, path in sources.paths:
        if not path.exists():
            raise SetupError(f"there is no file or folder {path}: check the path")
    kinds = {path.is_dir() for _, path in sources.paths}
    if len(kinds) > 1:
        raise SetupError(
            "give either folders of scans or array files: an array's rows have no names to match "
            "with scans, so put such values in the --labels file"
        )
    if kinds == {True}:
        return read_scans(sources)
    fitting = (sources.size, sources.pad_values, sources.spacing, sources.frames, sources.colours)
    if any(fitting) or sources.each_scan or sources.own_grids:
        raise SetupError(
            "--shape, --spacing, --pad-value, --frames, --colour, --each-scan and --own-grid are "
            "for folders of scans: leave them out"
        )
    if not (kinds or sources.labels):
        raise SetupError("there is nothing to import: give a folder, an array file or --labels")
    named = read_arrays(sources, known)
    return named, named[0][1].shape[0] if named else None


def _as_stated(name: str, field: Field, sources: Sources) -> FieldDescription:
    """The steward's own words are kept as they are, since they come from no record."""
    stated: dict[str, Any] = {}
    if classes := sources.classes_of(name):
        stated["classes"] = tuple(each for _, each in class_parts(classes))
        if len({fold(each) for each in stated["classes"]} - {""}) != len(classes):
            raise SetupError("--classes has an empty or repeated name: list each class once")
    if channels := sources.channels.get(name):
        if field.shape[1:2] != (len(channels),):
            raise SetupError(
                f"--channels has {len(channels)} names, but each record of {name!r} has shape "
                f"{list(field.shape[1:])}: give one name for each place along its first axis"
            )
        if field.description.channels:
            require_no_override(name, channels, field.description.channels)
        stated["channels"] = tuple(channel_named(each.strip()) for each in channels)
    if name in sources.units:
        stated["units"] = units.unit_named(sources.units[name]) or None
    if modality := sources.modalities.get(name):
        stated["modality"] = units.modality_named(modality) or modality
    if name in sources.masks:
        stated["is_mask"] = True
    return replace(field.description, **stated)
