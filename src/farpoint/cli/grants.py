"""Granting, revoking, and the switch that stops all release."""

import datetime
import re
import time
from typing import Annotated, Literal

import typer

from farpoint.cli import shared
from farpoint.cli.shared import SITE_FILE, AsJson, ConfigPath, steward_of
from farpoint.config import MIN_RECORDS_DEFAULT
from farpoint.errors import SetupError

commands = shared.group()

AGGREGATES_WARNING = (
    "An aggregates grant stops accidents and plain requests for scans. A researcher who sets out "
    "to can still recover a whole scan: from the difference of two sums, from a sum or a gradient "
    "under a mask computed from the data or drawn from a known seed, from a batch's extreme values "
    "or a fine histogram, or by weighting small batches, as with a learning rate of zero. Honest "
    "gradients and weights can also reveal who is in the data. Give it only to someone you would "
    "trust with the scans."
)
SIDE_CHANNEL_WARNING = (
    "Under any grant, a determined researcher can read the data a few bits at a time, from which "
    "operations fail or are refused and from how long they take."
)
_UNIT_SECONDS = {"m": 60, "h": 3600, "d": 86_400}


@commands.command(epilog=f"{AGGREGATES_WARNING}\n\n{SIDE_CHANNEL_WARNING}")
def grant(
    dataset: str,
    researcher: str,
    release: Annotated[
        Literal["aggregates"] | None,
        typer.Option(help="Let losses, gradients and weights leave. Without it, nothing does."),
    ] = None,
    min_records: Annotated[
        int, typer.Option(help="The fewest records that an aggregate may cover.")
    ] = MIN_RECORDS_DEFAULT,
    expires: Annotated[
        str | None, typer.Option(help="A span such as 90d or 12h, or the start of 2030-06-30.")
    ] = None,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Let a researcher compute on a dataset. This replaces any earlier grant of theirs on it."""
    until = None if expires is None else _moment(expires)
    steward_of(config).grant(dataset, researcher, release, min_records, until)
    typer.echo(
        f"{researcher} may compute on {dataset}. "
        f"May leave: {shared.release_text(release, min_records)}. "
        f"Expires: {shared.time_text(until)}."
    )
    if release:
        typer.echo(AGGREGATES_WARNING)
    typer.echo(SIDE_CHANNEL_WARNING)


def _moment(text: str) -> float:
    if span := re.fullmatch(r"([0-9]{1,9})([mhd])", text):
        return time.time() + int(span[1]) * _UNIT_SECONDS[span[2]]
    try:
        return datetime.datetime.fromisoformat(text).timestamp()
    except ValueError:
        raise SetupError(
            f"--expires {text} is not a time: write 90d, 12h, 30m, 2030-06-30 or 2030-06-30T17:00"
        ) from None


@commands.command()
def revoke(dataset: str, researcher: str, config: ConfigPath = SITE_FILE) -> None:
    """End a grant. Live sessions feel it within 5 seconds."""
    steward_of(config).revoke(dataset, researcher)
    typer.echo(f"Revoked {researcher}'s grant on {dataset}.")


@commands.command()
def grants(as_json: AsJson = False, config: ConfigPath = SITE_FILE) -> None:
    """List the grants, and say if releases are stopped."""
    table = steward_of(config).grants
    found, stopped = table.list(), table.releases_stopped()
    if as_json:
        shared.print_json({"releases_stopped": stopped, "grants": found})
        return
    rows = (
        [
            each.dataset,
            each.researcher,
            shared.release_text(each.release, each.min_records),
            shared.time_text(each.expires) + (" (expired)" if each.expired else ""),
        ]
        for each in found
    )
    shared.print_table(["dataset", "researcher", "may leave", "expires"], rows)
    if stopped:
        typer.echo("All releases are stopped. `farpoint site resume-releases` allows them again.")


@commands.command()
def stop_releases(config: ConfigPath = SITE_FILE) -> None:
    """Stop all release from this site within 5 seconds, whatever the grants say."""
    steward_of(config).stop_releases(True)
    typer.echo("Releases are stopped, across restarts too, until `farpoint site resume-releases`.")


@commands.command()
def resume_releases(config: ConfigPath = SITE_FILE) -> None:
    """Let the grants decide again."""
    steward_of(config).stop_releases(False)
    typer.echo("Releases follow the grants again.")
