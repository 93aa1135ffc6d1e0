"""Importing, listing and deleting a site's datasets."""

import functools
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import msgspec
import typer

from farpoint.cli import shared
from farpoint.cli.records import PartialMap
from farpoint.cli.shared import SITE_FILE, AsJson, ConfigPath, named, steward_of
from farpoint.errors import FarpointError, SetupError
from farpoint.importers.options import TABLES, Labels, Sources

if TYPE_CHECKING:
    from farpoint.site.policy.steward import Steward
    from farpoint.site.store import Batch
    from farpoint.wire.descriptions import FieldDescription
    from farpoint.wire.layout import Layout

commands = shared.group()

T = TypeVar("T")
_Texts = list[str] | None
_RECORDS, _FITTING, _MEANING, _TABLE = "Records", "Fitting", "Meaning", "The table of labels"


def _option(panel: str, metavar: str | None, help: str, *names: str) -> Any:
    return typer.Option(*names, metavar=metavar, help=help, rich_help_panel=panel)


@commands.command("import")
def import_dataset(
    name: Annotated[str, typer.Argument(help="The dataset's name.")],
    paths: Annotated[
        _Texts, typer.Argument(help="Folders of scans, array files or a table, as [FIELD=]PATH.")
    ] = None,
    match: Annotated[
        _Texts, _option(_RECORDS, "FIELD=PATTERN", "Pick a file or series; repeat for channels.")
    ] = None,
    # Gives a record for each scan in place of each patient; there is no gain to measure. Off, since
    # a patient then counts as several records, which weakens their privacy. Turn it on if the scan
    # is what you study. See journal/import-records.md.
    each_scan: Annotated[
        bool, _option(_RECORDS, None, "Every file or series is a record.", "--each-scan")
    ] = False,
    mask: Annotated[_Texts, _option(_RECORDS, "FIELD", "Its voxels are classes.")] = None,
    # Takes a field that does not line up with the others; there is no gain to measure. Off, since
    # such a field is usually another visit's or has a wrong header. Give it for studies that are
    # not registered. See journal/import-lost-and-mixed-records.md.
    own_grid: Annotated[
        _Texts, _option(_RECORDS, "FIELD", "It need not line up with the other fields.")
    ] = None,
    # Pairs files whose paths differ in a word; there is no gain to measure. Off, since such files
    # are often of different visits. Give it once you know that they are of one. See
    # journal/import-visits-in-place.md.
    same_visit: Annotated[
        _Texts, _option(_RECORDS, "FIELD", "The words in its paths name no other visit.")
    ] = None,
    spacing: Annotated[str | None, _option(_FITTING, "X,Y,Z", "Resample to these mm.")] = None,
    shape: Annotated[
        str | None, _option(_FITTING, "X,Y,Z", "Crop or pad each scan about its centre.")
    ] = None,
    pad_value: Annotated[_Texts, _option(_FITTING, "FIELD=VALUE", "Pad with this, not 0.")] = None,
    frames: Annotated[int | None, _option(_FITTING, "N", "Keep the first N frames.")] = None,
    colour: Annotated[_Texts, _option(_FITTING, "FIELD=rgb|grey", "Convert pictures.")] = None,
    non_finite: Annotated[
        _Texts, _option(_FITTING, "FIELD=VALUE|keep", "Replace NaN and infinity, or keep them.")
    ] = None,
    dtype: Annotated[_Texts, _option(_FITTING, "FIELD=TYPE", "Store as this type.")] = None,
    classes: Annotated[_Texts, _option(_MEANING, "FIELD=A,B,C", "Classes 0, 1, 2...")] = None,
    units: Annotated[_Texts, _option(_MEANING, "FIELD=UNIT", "Such as HU or years.")] = None,
    modality: Annotated[_Texts, _option(_MEANING, "FIELD=NAME", "Such as CT or MR.")] = None,
    channels: Annotated[_Texts, _option(_MEANING, "FIELD=A,B", "Such as T1,T2.")] = None,
    labels: Annotated[Path | None, _option(_TABLE, None, "A CSV or Excel file.")] = None,
    label: Annotated[
        _Texts, _option(_TABLE, "FIELD=COLUMN", "A column to import: labels=label.")
    ] = None,
    id_column: Annotated[str | None, _option(_TABLE, None, "It names the records.")] = None,
    sheet: Annotated[str | None, _option(_TABLE, None, "The workbook's sheet.")] = None,
    decimal_mark: Annotated[str | None, _option(_TABLE, None, "Its '.' or ','.")] = None,
    encoding: Annotated[str, _option(_TABLE, None, "The CSV file's encoding.")] = "utf-8",
    # Replaces the dataset and keeps its grants; there is no gain to measure. Off, since it erases
    # the old records and closes what was saved from them. Turn it on to mend a wrong import. See
    # journal/gate-review.md.
    overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Replace it. Grants stay; saves made from it close.")
    ] = False,
    # Adds records without copying the old ones or closing saves; the gain was not measured. Off, so
    # that a name which is taken is refused. Turn it on for new patients. See journal/withdrawal.md.
    append: Annotated[
        bool, typer.Option("--append", help="Add records, fitted as the dataset's were.")
    ] = False,
    # Passes two checks that can be wrong; there is no gain to measure. Off, since they stop lost
    # and doubled records. Turn it on once you have read their message and know better. See
    # journal/import-second-reading.md.
    yes: Annotated[
        bool,
        typer.Option(
            "--yes",
            help="Go on if an overwrite looks like an addition, or an append like a repeat.",
        ),
    ] = False,
    map_path: Annotated[
        Path | None,
        typer.Option("--map", help="For the records' names and ids, if not ./NAME.records.csv."),
    ] = None,
    partial_map: PartialMap = False,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Import protected data, into a running or stopped site.

    Without FIELD=, --label and --classes are for the field "labels", and the rest for "scans".
    """
    field_paths = _field_paths(paths or ())
    if labels is None and len(field_paths) == 1 and field_paths[0][1].suffix.lower() in TABLES:
        if not label:
            raise SetupError(
                f"{field_paths[0][1]} is a table: name its columns with --label FIELD=COLUMN, "
                "or give it with --labels beside the scans"
            )
        labels = field_paths.pop()[1]
    if labels is None and (label or id_column or decimal_mark or sheet):
        raise SetupError("options for labels were given without --labels: name the table")
    columns = named("--label", label or ["label"], "labels")
    sources = Sources(
        field_paths,
        Labels(labels, columns, {}, id_column, decimal_mark, encoding, sheet) if labels else None,
        size=_numbers("--shape", shape, int),
        spacing=_numbers("--spacing", spacing, float),
        pad_values=_field_numbers("--pad-value", pad_value),
        non_finite=_field_numbers("--non-finite", non_finite),
        dtypes=named("--dtype", dtype, "scans"),
        patterns=_patterns(match or ()),
        each_scan=each_scan,
        masks=mask or (),
        own_grids=own_grid or (),
        same_visits=same_visit or (),
        classes=_field_lists("--classes", classes, "labels"),
        channels=_field_lists("--channels", channels, "scans"),
        units=named("--units", units, "scans"),
        modalities=named("--modality", modality, "scans"),
        colours=named("--colour", colour, "scans"),
        frames=frames,
    )
    _import_with_progress(
        steward_of(config), name, sources, overwrite, append, yes, map_path, partial_map
    )


def _field_paths(texts: Sequence[str]) -> list[tuple[str | None, Path]]:
    paths: list[tuple[str | None, Path]] = []
    for text in texts:
        field, equals, path = text.partition("=")
        is_named = equals and path and not Path(text).exists()
        paths.append((field, Path(path).expanduser()) if is_named else (None, Path(text)))
    return paths


def _numbers(option: str, text: str | None, kind: Callable[[str], T]) -> tuple[T, ...] | None:
    try:
        return None if text is None else tuple(map(kind, text.replace("x", ",").split(",")))
    except ValueError:
        raise SetupError(f"{option} takes numbers with commas between them, not {text!r}") from None


def _field_numbers(option: str, texts: _Texts) -> dict[str, float]:
    found = named(option, texts, "scans")
    try:
        return {field: float("nan" if text == "keep" else text) for field, text in found.items()}
    except ValueError as error:
        raise SetupError(f"{option} takes numbers ({error})") from None


def _field_lists(option: str, texts: _Texts, default: str) -> dict[str, list[str]]:
    return {field: text.split(",") for field, text in named(option, texts, default).items()}


def _patterns(texts: Sequence[str]) -> dict[str, list[str]]:
    patterns: dict[str, list[str]] = {}
    for text in texts:
        [(field, pattern)] = named("--match", [text], "scans").items()
        patterns.setdefault(field, []).append(pattern)
    return patterns


def _import_with_progress(
    steward: "Steward",
    name: str,
    sources: Sources,
    overwrite: bool,
    append: bool,
    yes: bool,
    map_path: Path | None,
    partial_map: bool,
) -> None:
    from rich.console import Console
    from rich.progress import DownloadColumn, Progress, TransferSpeedColumn

    from farpoint.cli import record_map
    from farpoint.cli.repeats import require_new_values
    from farpoint.importers.appending import gather_more
    from farpoint.importers.dataset import gather, import_fields, layouts
    from farpoint.importers.repeated_rows import require_new_records

    # This may be the second run of a command that was killed after its commit.
    steward.acts.finish()
    old = steward.import_named(name) if append else None
    console = Console(stderr=True)
    columns = (*Progress.get_default_columns(), DownloadColumn(), TransferSpeedColumn())
    with Progress(*columns, console=console, disable=not console.is_terminal) as progress:
        task = progress.add_task("Reading headers", total=None)
        fields = gather_more(sources, old.fields, old.descriptions) if old else gather(sources)
        if overwrite and not (append or yes) and _granted(steward, name):
            _check_no_addition(steward, name, layouts(fields))
        names = next((field.names for field in fields.values() if field.names), None)
        patients = next((field.patients for field in fields.values() if field.names), ())
        if map_path and not names:
            raise SetupError("an array's records have no names to map: leave --map out")
        path = map_path or record_map.default_map(name)
        if names:
            record_map.require_writable(path)
        if old and names:
            record_map.RecordMap(path, old, may_be_partial=partial_map).require_new(names, patients)
        elif old and not yes:
            require_new_values(steward.store.open(name), fields)
            require_new_records(steward.store.open(name), fields)

        def write_map(batch: "Batch") -> None:
            if old and batch.start != old.records.added:
                raise SetupError(f"{name!r} was appended to meanwhile: append again")
            record_map.add_to_map(path, batch, names or (), patients)

        total = sum(layout.span_bytes for layout in layouts(fields).values())
        progress.update(task, description="Importing", total=total)
        advance = functools.partial(progress.advance, task)
        append_to, mapping = old.version if old else None, write_map if names else None
        first_id = old.records.added if old and not yes else None
        _, ids = import_fields(
            steward, name, fields, overwrite, advance, append_to, mapping, first_id
        )
    granted = _granted(steward, name)
    done = f"Appended records {ids[0]} to {ids[-1]} to" if old else "Imported"
    typer.echo(f"{done} {name}: {shared.fields_text(layouts(fields))}.")
    for key, field in fields.items():
        if text := _description_text(field.description):
            typer.echo(shared.printable(f"  {key}: {text}"))
    if names:
        typer.echo(f"{path} says which record is whose. Keep it safe, away from the site.")
    typer.echo(f"Granted to: {', '.join(granted) or 'nobody yet'}.")


def _granted(steward: "Steward", name: str) -> list[str]:
    return [grant.researcher for grant in steward.grants.list() if grant.dataset == name]


def _check_no_addition(steward: "Steward", name: str, new: Mapping[str, "Layout"]) -> None:
    """More records of the same kind are mostly the old ones and some new ones."""
    try:
        old = steward.import_named(name).fields
    except FarpointError:
        # Replacing a damaged dataset loses nothing more.
        return
    if old.keys() == new.keys() and all(
        old[key].shape[1:] == layout.shape[1:] and old[key].shape[:1] < layout.shape[:1]
        for key, layout in new.items()
    ):
        raise SetupError(
            f"this import has the fields of {name} and more records. Overwriting would end the "
            "training runs on it, and their checkpoints could not be resumed. To add records, "
            "give only the new ones with --append. To replace it all the same, add --yes"
        )


def _description_text(description: "FieldDescription") -> str:
    spacing = " x ".join(f"{each:g}" for each in description.spacing or ())
    classes = ", ".join(f"{at} {each}" for at, each in enumerate(description.classes or ()))
    parts = [
        description.is_mask and "a mask",
        description.modality,
        description.units and f"values in {description.units}",
        spacing and f"{'resampled to' if description.is_resampled else 'spacing'} {spacing} mm",
        description.axes and not spacing and "no common spacing",
        description.channels and f"channels {', '.join(description.channels)}",
        classes and f"classes {classes}",
    ]
    return "; ".join(str(each) for each in parts if each)


@commands.command()
def datasets(as_json: AsJson = False, config: ConfigPath = SITE_FILE) -> None:
    """List the imports, and what researchers have saved."""
    found = [
        (each, sum(layout.span_bytes for layout in each.fields.values()))
        for each in steward_of(config).store.list()
    ]
    if as_json:
        shared.print_json(
            [
                {
                    "name": each.name,
                    "owner": each.owner,
                    "size_bytes": size_bytes,
                    "is_lost": each.is_lost,
                    "fields": shared.fields_json(each.fields),
                    "descriptions": msgspec.to_builtins(each.descriptions),
                }
                for each, size_bytes in found
            ]
        )
        return
    rows = (
        [
            each.name,
            each.owner or "(import)",
            shared.size_text(size_bytes),
            shared.fields_text(each.fields),
        ]
        for each, size_bytes in found
        if not each.is_lost
    )
    shared.print_table(["dataset", "owner", "size", "fields"], rows)
    # Apart from the table, which scripts read to learn what the site has.
    for each in (each for each, _ in found if each.is_lost):
        line = f"lost: {each.name}, {f'a save of {each.owner}' if each.owner else 'an import'}"
        typer.echo(shared.printable(f"{line}: restore a store, or delete it"), err=True)


@commands.command()
def delete(
    name: str,
    # Skips the question; there is no gain to measure. Off, since a deletion cannot be undone. Turn
    # it on in scripts. See journal/withdrawal.md for what is erased.
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask first.")] = False,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Delete an import or a researcher's save from every disk, with all grants on it."""
    steward = steward_of(config)
    if not yes:
        typer.confirm(f"Delete {name} and its grants for good?", abort=True)
    steward.delete_dataset(name)
    typer.echo(f"Deleted {name} and its grants.")
