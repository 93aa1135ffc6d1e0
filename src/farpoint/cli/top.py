"""A steward's view of the live sessions."""

import contextlib
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from farpoint.cli import shared
from farpoint.cli.shared import SITE_FILE, AsJson, ConfigPath
from farpoint.config import SiteConfig, load_site_config

if TYPE_CHECKING:
    from rich.console import Group

    from farpoint.site.door.admin import SiteReport

commands = shared.group()

_Sample = tuple["SiteReport", list[float]]
"""A report, and each of its sessions' instructions a second."""


@commands.command()
def top(
    once: Annotated[bool, typer.Option("--once", help="Print once, as in a pipe.")] = False,
    interval: Annotated[
        float, typer.Option(min=0.1, max=3600, help="Seconds over which rates are taken.")
    ] = 1.0,
    as_json: AsJson = False,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Show a running site's sessions, leases, memory, backlog and rates, until Ctrl-C."""
    from rich.live import Live

    site, console = load_site_config(config), shared.console()
    samples = _samples(site, interval)
    if as_json:
        report, rates = next(samples)
        sessions = [
            {**msgspec.structs.asdict(session), "instructions_per_s": rate}
            for session, rate in zip(report.sessions, rates, strict=True)
        ]
        shared.print_json({**msgspec.structs.asdict(report), "sessions": sessions})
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
        began_s = time.monotonic()
        time.sleep(interval_s)
        report = query(site)
        elapsed_s = time.monotonic() - began_s
        done = (each.instructions - before.get(each.session, 0) for each in report.sessions)
        yield report, [max(count, 0) / elapsed_s for count in done]


def _screen(site: SiteConfig, report: "SiteReport", rates: list[float]) -> "Group":
    from rich.console import Group

    summary = (
        f"{report.name}: {report.usage.sessions} sessions in {len(report.executors)} executors "
        f"hold {shared.size_text(report.usage.bytes)} of {shared.size_text(site.memory_bytes)}"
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
    return Group(summary, shared.table(header, rows))
