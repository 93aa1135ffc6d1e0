"""Reading and verifying the audit log."""

from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from farpoint.cli import shared
from farpoint.cli.shared import SITE_FILE, ConfigPath, steward_of
from farpoint.errors import OperationFailed

if TYPE_CHECKING:
    from farpoint.site.policy.audit_chain import Entry

commands = shared.group()


@commands.command()
def audit(
    # Prints only the verdict; the time saved was not measured. Off, since most readers want the
    # entries. Turn it on for a regular check. See journal/audit.md.
    verify: Annotated[bool, typer.Option("--verify", help="Only verify; list nothing.")] = False,
    head: Annotated[
        str | None, typer.Option(help="A head hash noted earlier, which the log must still hold.")
    ] = None,
    researcher: Annotated[str | None, typer.Option(help="List only this researcher's.")] = None,
    dataset: Annotated[str | None, typer.Option(help="List only this dataset's.")] = None,
    # Gives programs something to parse; there is no gain to measure. Off, since people read lines
    # more easily. Turn it on in scripts. No journal entry covers it.
    as_json: Annotated[
        bool, typer.Option("--json", help="One JSON entry a line, or the verdict with --verify.")
    ] = False,
    # Lets a log that lost entries verify again; there is no gain to measure. Off, since a loss may
    # hide what left. Turn it on once you have explained the loss. See journal/audit.md and
    # journal/accepted-loss-covered-more.md.
    accept_loss: Annotated[
        bool,
        typer.Option("--accept-loss", help="Let a log that came back old or empty verify again."),
    ] = False,
    config: ConfigPath = SITE_FILE,
) -> None:
    """List the audit log, oldest first, and verify all of it. Exits with 1 if it was altered."""
    steward = steward_of(config)
    if accept_loss:
        steward.accept_audit_losses()
    log = steward.audit
    for entry in () if verify else log.entries():
        if researcher in (None, entry.researcher) and dataset in (None, *entry.datasets):
            typer.echo(msgspec.json.encode(entry) if as_json else _line(entry))
    verdict = log.verify(head)
    if as_json and verify:
        shared.print_json(verdict)
    if verdict.problem:
        raise OperationFailed(
            f"the audit log fails verification: {verdict.problem}; compare it with a backup. If "
            "`state` came back old or empty and no better copy exists, add --accept-loss once"
        )
    if verdict.accepted_losses and not as_json:
        typer.echo(f"A steward accepted {verdict.accepted_losses} gaps, each marked `loss`.")
    if not as_json:
        typer.echo(f"Verified {verdict.entries} entries. Keep this head elsewhere: {verdict.head}")


def _line(entry: "Entry") -> str:
    parts = [
        f"{entry.number or '-':>6}",
        shared.time_text(entry.time),
        entry.event if entry.count == 1 else f"{entry.event} x{entry.count}",
        entry.researcher,
        ", ".join(entry.datasets),
        f"{entry.size_bytes} bytes" if entry.size_bytes else "",
        f"to {entry.destination}" if entry.destination else "",
        entry.detail,
    ]
    return shared.printable("  ".join(filter(None, parts)))
