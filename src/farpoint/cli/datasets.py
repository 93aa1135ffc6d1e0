"""Importing, listing and deleting a site's datasets."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from farpoint.cli import shared
from farpoint.cli.shared import SITE_FILE, AsJson, ConfigPath, named, steward_of
from farpoint.errors import SetupError

if TYPE_CHECKING:
    from farpoint.importers.dataset import Sources
    from farpoint.site.policy.steward import Steward

commands = shared.group()

_Texts = list[str] | None


@commands.command("import")
def import_dataset(
    name: Annotated[str, typer.Argument(help="The dataset's name.")],
    paths: Annotated[
        list[str],
        typer.Argument(help="Folders of NIfTI or DICOM, or .npy and safetensors files. FIELD=PATH"),
    ],
    labels: Annotated[Path | None, typer.Option(help="A CSV file of labels.")] = None,
    label: Annotated[
        _Texts, typer.Option(metavar="FIELD=COLUMN", help="A column to import: labels=label.")
    ] = None,
    classes: Annotated[
        _Texts, typer.Option(metavar="FIELD=A,B,C", help="Number these names 0, 1, 2...")
    ] = None,
    id_column: Annotated[str | None, typer.Option(help="The column that names the scans.")] = None,
    decimal_mark: Annotated[str | None, typer.Option(help="The CSV file's '.' or ','.")] = None,
    encoding: Annotated[str, typer.Option(help="The CSV file's encoding.")] = "utf-8",
    shape: Annotated[
        str | None, typer.Option(metavar="X,Y,Z", help="Crop or pad each scan about its centre.")
    ] = None,
    pad_value: Annotated[
        _Texts, typer.Option(metavar="FIELD=VALUE", help="What to pad with, if not 0.")
    ] = None,
    dtype: Annotated[
        _Texts, typer.Option(metavar="FIELD=TYPE", help="Store as this type, such as float16.")
    ] = None,
    overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Replace it. Grants stay; saves made from it close.")
    ] = False,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Import protected data, into a running or stopped site.

    Without FIELD=, --label and --classes are for the field "labels", and the rest for "scans".
    """
    from farpoint.importers.dataset import Sources
    from farpoint.importers.labels import Labels

    if labels is None and (label or classes or id_column or decimal_mark):
        raise SetupError("options for labels were given without --labels: name the CSV file")
    columns = named("--label", label or ["label"], "labels")
    class_names = {
        field: text.split(",") for field, text in named("--classes", classes, "labels").items()
    }
    try:
        size = None if shape is None else tuple(map(int, shape.replace("x", ",").split(",")))
        pads = {key: float(text) for key, text in named("--pad-value", pad_value, "scans").items()}
    except ValueError as error:
        raise SetupError(f"--shape and --pad-value take numbers ({error})") from None
    sources = Sources(
        _field_paths(paths),
        Labels(labels, columns, class_names, id_column, decimal_mark, encoding) if labels else None,
        size,
        pads,
        named("--dtype", dtype, "scans"),
    )
    _import_with_progress(steward_of(config), name, sources, overwrite)


def _field_paths(texts: Sequence[str]) -> list[tuple[str | None, Path]]:
    paths: list[tuple[str | None, Path]] = []
    for text in texts:
        field, equals, path = text.partition("=")
        is_named = equals and path and not Path(text).exists()
        paths.append((field, Path(path).expanduser()) if is_named else (None, Path(text)))
    return paths


def _import_with_progress(
    steward: "Steward", name: str, sources: "Sources", overwrite: bool
) -> None:
    from rich.console import Console
    from rich.progress import DownloadColumn, Progress, TransferSpeedColumn

    from farpoint.importers.dataset import gather, import_fields, layouts

    console = Console(stderr=True)
    columns = (*Progress.get_default_columns(), DownloadColumn(), TransferSpeedColumn())
    with Progress(*columns, console=console, disable=not console.is_terminal) as progress:
        task = progress.add_task("Reading headers", total=None)
        fields = gather(sources)
        total = sum(layout.span_bytes for layout in layouts(fields).values())
        progress.update(task, description="Importing", total=total)
        import_fields(steward, name, fields, overwrite, lambda done: progress.advance(task, done))
    granted = [grant.researcher for grant in steward.grants.list() if grant.dataset == name]
    typer.echo(f"Imported {name}: {shared.fields_text(layouts(fields))}.")
    typer.echo(f"Granted to: {', '.join(granted) or 'nobody yet'}.")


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
                    "fields": shared.fields_json(each.fields),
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
    )
    shared.print_table(["dataset", "owner", "size", "fields"], rows)


@commands.command()
def delete(
    name: str,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask first.")] = False,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Delete an import or a researcher's save from every disk, with all grants on it."""
    steward = steward_of(config)
    if not yes:
        typer.confirm(f"Delete {name} and its grants for good?", abort=True)
    steward.delete_dataset(name)
    typer.echo(f"Deleted {name} and its grants.")
