"""A researcher's view of every site in their profile."""

import contextlib
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from farpoint.cli import activity, shared
from farpoint.cli.shared import AsJson
from farpoint.errors import BuildWarning, FarpointError
from farpoint.wire.activity import Activity

if TYPE_CHECKING:
    from farpoint.client.site import Site, SiteStatus


def status(
    profile: Annotated[Path, typer.Argument(help="Your profile.")], as_json: AsJson = False
) -> None:
    """Show each site's build, and your datasets, grants and activity. Exits with 1 on a fault."""
    from farpoint.client.build import client_build
    from farpoint.client.session import connect
    from farpoint.wire.builds import differences

    session = connect(profile)
    pool = ThreadPoolExecutor(max(len(session.sites), 1))
    try:
        # All at once, so that silent sites cost one timeout between them.
        with warnings.catch_warnings(action="ignore", category=BuildWarning):
            found = dict(zip(session.sites, pool.map(_ask, session.sites.values()), strict=True))
        busy = [
            session.sites[name]
            for name, each in found.items()
            if not isinstance(each, FarpointError) and each.other_sessions.sessions
        ]
        added = _watch(busy)
    finally:
        session.close()
        pool.shutdown()
    if as_json:
        shared.print_json({name: _json(answer, added.get(name)) for name, answer in found.items()})
    else:
        _print(found)
        if added:
            typer.echo()
            shared.console().print(activity.table("your work at", added))
    builds = {
        name: each.build for name, each in found.items() if not isinstance(each, FarpointError)
    }
    for message in differences(client_build(), builds).values():
        typer.echo(f"warning: {message}", err=as_json)
    if any(isinstance(answer, FarpointError) for answer in found.values()):
        raise typer.Exit(1)


def _ask(site: "Site") -> "SiteStatus | FarpointError":
    try:
        return site.status()
    except FarpointError as error:
        return error


def _watch(sites: list["Site"]) -> dict[str, Activity]:
    """What the researcher's running sessions add in a few seconds. A lost site is left out."""
    readings: dict[str, list[Activity]] = {site.name: [] for site in sites}
    for pause_s in (0, activity.INTERVAL_S if sites else 0):
        time.sleep(pause_s)
        for site in sites:
            with contextlib.suppress(FarpointError):
                readings[site.name].append(site.activity())
    return {name: each[1].since(each[0]) for name, each in readings.items() if len(each) == 2}


def _json(answer: "SiteStatus | FarpointError", added: Activity | None) -> dict[str, object]:
    if isinstance(answer, FarpointError):
        return {"reachable": False, "error": str(answer)}
    return {
        "reachable": True,
        "round_trip_ms": answer.round_trip_s * 1000,
        "usage": answer.other_sessions,
        "per_second": activity.per_second(added or Activity()),
        "build": answer.build,
        "datasets": [
            {**msgspec.structs.asdict(each), "fields": shared.fields_json(each.fields)}
            for each in answer.datasets
        ],
    }


def _print(found: dict[str, "SiteStatus | FarpointError"]) -> None:
    sites, datasets = [], []
    for name, answer in found.items():
        if isinstance(answer, FarpointError):
            sites.append([name, "-", "-", "-", "-", f"unreachable: {answer}"])
            continue
        usage = answer.other_sessions
        held = (
            f"{usage.objects} objects, {shared.size_text(usage.bytes)}, {usage.sessions} sessions"
        )
        round_trip, build = f"{answer.round_trip_s * 1000:.1f} ms", answer.build
        sites.append([name, round_trip, build.farpoint, build.pytorch, build.processor, held])
        for each in answer.datasets:
            terms = shared.release_text(each.release, each.min_records)
            if budget := each.budget:
                terms = shared.release_text(each.release, None, budget.epsilon)
                terms += f", of which {budget.spent_epsilon:.4g} is spent"
            if each.owner:
                terms = f"as its sources allow (saved by {each.owner})"
            fields = shared.fields_text(each.fields)
            datasets.append([name, each.name, terms, shared.time_text(each.expires), fields])
    headings = ["site", "round trip", "Farpoint", "PyTorch", "processor", "your usage"]
    shared.print_table(headings, sites)
    if datasets:
        typer.echo()
        shared.print_table(["site", "dataset", "may leave", "expires", "fields"], datasets)
