"""A steward's view of the live sessions."""

import contextlib
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from farpoint.cli import activity, shared
from farpoint.cli.shared import SITE_FILE, AsJson, ConfigPath
from farpoint.config import SiteConfig, load_site_config
from farpoint.wire.activity import Activity

if TYPE_CHECKING:
    from rich.console import Group

    from farpoint.site.door.admin import SiteReport
    from farpoint.site.door.site_link import Direction

commands = shared.group()

_Sample = tuple["SiteReport", list[float], dict[str, Activity]]
"""A report, each of its sessions' instructions a second, and what each researcher has added."""


@commands.command()
def top(
    # Prints one table and ends; there is no gain to measure. Off, since a steward at a terminal
    # wants to watch. Turn it on in scripts. No journal entry covers it.
    once: Annotated[bool, typer.Option("--once", help="Print once, as in a pipe.")] = False,
    interval: Annotated[
        float, typer.Option(min=0.1, max=3600, help="Seconds over which rates are taken.")
    ] = activity.INTERVAL_S,
    as_json: AsJson = False,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Show what each researcher uses and waits for, and each live session, until Ctrl-C."""
    from rich.live import Live

    site, console = load_site_config(config), shared.console()
    samples = _samples(site, interval)
    if as_json:
        report, rates, added = next(samples)
        sessions = [
            {**msgspec.structs.asdict(session), "instructions_per_s": rate}
            for session, rate in zip(report.sessions, rates, strict=True)
        ]
        researchers = {
            name: {
                "totals": msgspec.structs.asdict(report.researchers[name]),
                "per_second": activity.per_second(each),
            }
            for name, each in added.items()
        }
        whole = msgspec.structs.asdict(report)
        shared.print_json({**whole, "sessions": sessions, "researchers": researchers})
    elif once or not console.is_terminal:
        console.print(_screen(site, *next(samples)))
    else:
        with contextlib.suppress(KeyboardInterrupt), Live(console=console) as live:
            for sample in samples:
                live.update(_screen(site, *sample))


def _samples(site: SiteConfig, interval_s: float) -> Iterator[_Sample]:
    from farpoint.site.door.admin import query

    report = query(site)
    while True:
        before = {session.session: session.instructions for session in report.sessions}
        earlier, began_s = report.researchers, time.monotonic()
        time.sleep(interval_s)
        report = query(site)
        elapsed_s = time.monotonic() - began_s
        done = (each.instructions - before.get(each.session, 0) for each in report.sessions)
        present = {session.researcher for session in report.sessions}
        added = {
            name: each.since(earlier.get(name, Activity(at_s=each.at_s - elapsed_s)))
            for name, each in report.researchers.items()
            if name in present
        }
        yield report, [max(count, 0) / elapsed_s for count in done], added


def _link_text(direction: "Direction") -> str:
    capacity = f" of {shared.size_text(direction.capacity)}/s" if direction.capacity else ""
    return f"{shared.size_text(direction.load)}/s{capacity}"


def _screen(
    site: SiteConfig, report: "SiteReport", rates: list[float], added: dict[str, Activity]
) -> "Group":
    from rich.console import Group

    summary = (
        f"{report.name}: {report.usage.sessions} sessions in {len(report.executors)} executors "
        f"hold {shared.size_text(report.usage.bytes)} of {shared.size_text(site.memory_bytes)}\n"
        f"link: {_link_text(report.link.incoming)} in, {_link_text(report.link.outgoing)} out"
    )
    busiest_first = sorted(zip(report.sessions, rates, strict=True), key=lambda pair: -pair[1])
    rows = (
        [
            each.researcher,
            each.session,
            f"{each.lease_left_s:.0f} s" + ("" if each.connected else " (cut off)"),
            each.objects,
            shared.size_text(each.bytes),
            shared.size_text(each.backlog_bytes),
            f"{rate:.0f}",
        ]
        for each, rate in busiest_first
    )
    header = ["researcher", "session", "lease", "objects", "memory", "backlog", "instructions/s"]
    by_cores = dict(sorted(added.items(), key=lambda pair: -pair[1].cpu_s))
    return Group(summary, activity.table("researcher", by_cores), "", shared.table(header, rows))
