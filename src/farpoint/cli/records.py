"""Withdrawing records."""

from pathlib import Path
from typing import Annotated

import typer

from farpoint.cli import shared
from farpoint.cli.shared import SITE_FILE, ConfigPath, steward_of
from farpoint.errors import SetupError

commands = shared.group()

# Lets a command go on with a map that lacks records; there is no gain to measure. Off, since a
# patient could then be appended twice, or outlive their withdrawal. Turn it on if those records
# never had names. See journal/patient-appended-twice.md.
PartialMap = Annotated[
    bool, typer.Option("--partial-map", help="Go on although the map lacks some of the records.")
]


@commands.command()
def withdraw(
    dataset: str,
    names: Annotated[
        list[str] | None, typer.Argument(help="Source names, as the map has them.")
    ] = None,
    map_path: Annotated[
        Path | None, typer.Option("--map", help="The import's map, if not ./DATASET.records.csv.")
    ] = None,
    partial_map: PartialMap = False,
    ids: Annotated[
        list[int] | None, typer.Option("--id", help="A record's id: its row when it was imported.")
    ] = None,
    # Skips the question; there is no gain to measure. Off, since a withdrawal cannot be undone.
    # Turn it on in scripts. See journal/withdrawal.md for what is erased.
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask first.")] = False,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Erase records from an import, and from every save and share that holds them."""
    from farpoint.cli.record_map import RecordMap, default_map

    if not (names or ids):
        raise SetupError("say which records to withdraw: give their names or --id")
    steward = steward_of(config)
    found, chosen = steward.import_named(dataset), set(ids or ())
    if names:
        path = map_path or default_map(dataset)
        if not path.exists():
            raise SetupError(f"there is no {path}: give the map that the import wrote, as --map")
        chosen |= RecordMap(path, found, may_be_partial=partial_map).ids_of(names)
    if not yes:
        typer.confirm(f"Erase {len(chosen)} of the records of {dataset} for good?", abort=True)
    saves = steward.withdraw(dataset, chosen, found.version)
    left = steward.import_named(dataset).records.count
    new = chosen.difference(found.records.withdrawn)
    typer.echo(f"Withdrew {len(new)} from {dataset}, leaving {left}.")
    for save in saves:
        typer.echo(f"Erased what held them from {save.name}, a save of {save.owner}'s.")
