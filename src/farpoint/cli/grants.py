"""Granting, revoking, blocking, privacy budgets, and the switch that stops all release."""

import datetime
import math
import re
import time
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import typer

from farpoint.accounting import EPSILON, cost_of, epsilon_of
from farpoint.cli import shared
from farpoint.cli.shared import SITE_FILE, AsJson, ConfigPath, steward_of
from farpoint.config import MIN_RECORDS_DEFAULT
from farpoint.errors import SetupError

if TYPE_CHECKING:
    from farpoint.site.policy.grants import Grant
    from farpoint.site.policy.steward import Steward

commands = shared.group()

AGGREGATES_WARNING = (
    "An aggregates grant stops accidents and plain requests for scans. A researcher who sets out "
    "to can still recover a whole scan: from the difference of two sums, from a sum or a gradient "
    "under a mask computed from the data or drawn from a known seed, from a batch's extreme values "
    "or a fine histogram, or by weighting small batches, as with a learning rate of zero. Honest "
    "gradients and weights can also reveal who is in the data. Give it only to someone you would "
    "trust with the scans."
)
_UNIT_SECONDS = {"m": 60, "h": 3600, "d": 86_400}


@commands.command(epilog=AGGREGATES_WARNING)
def grant(
    dataset: str,
    researcher: str,
    epsilon: Annotated[
        float | None,
        typer.Option(help="The privacy budget, for all time.", show_default=f"{EPSILON:g}"),
    ] = None,
    # "aggregates" lets exact losses and weights leave, with no noise or budget. Private digits
    # reach 95.9%, and the gain over that was not measured. Off, since its holder can recover scans.
    # Choose it only for someone trusted with them. See journal/labels-for-accidents.md.
    release: Annotated[
        Literal["private", "aggregates"] | None,
        typer.Option(
            help="Let noised sums leave, or exact losses, gradients and weights.",
            show_default="private",
        ),
    ] = None,
    min_records: Annotated[
        int | None,
        typer.Option(
            help="The fewest records that an aggregate may cover.",
            show_default=str(MIN_RECORDS_DEFAULT),
        ),
    ] = None,
    expires: Annotated[
        str | None,
        typer.Option(help="A span such as 90d or 12h, the start of 2030-06-30, or never."),
    ] = None,
    config: ConfigPath = SITE_FILE,
) -> None:
    """Let a researcher train on a dataset, or change their grant. Limits left out are kept."""
    until = None if expires is None else _moment(expires)
    steward = steward_of(config)
    cap = steward.budgets.cap(dataset)
    given = steward.grant(dataset, researcher, release, min_records, until, epsilon)
    typer.echo(
        f"{researcher} may compute on {dataset}. May leave: {_terms(given)}. "
        f"Expires: {shared.time_text(given.expires)}."
    )
    if given.release == "aggregates":
        typer.echo(AGGREGATES_WARNING)
    if spent := _epsilon_spent(steward, given):
        typer.echo(f"They have spent epsilon {spent:.4g} already, and that still counts.")
    if (raised := steward.budgets.cap(dataset)) != cap:
        typer.echo(f"To fit this, the cap on {dataset} rose to {raised:g} default budgets.")
    if researcher in steward.grants.blocked():
        typer.echo(f"{researcher} is blocked, until `farpoint site unblock {researcher}`.")


def _terms(grant: "Grant") -> str:
    return shared.release_text(grant.release, grant.min_records, grant.epsilon)


def _epsilon_spent(steward: "Steward", grant: "Grant") -> float:
    return epsilon_of(steward.budgets.balance(grant.dataset, grant.researcher).spent, grant.delta)


def _moment(text: str) -> float:
    if text == "never":
        return math.inf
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
    """End a grant at once, in live sessions too."""
    steward_of(config, for_switches=True).revoke(dataset, researcher)
    typer.echo(f"Revoked {researcher}'s grant on {dataset}.")


@commands.command()
def grants(as_json: AsJson = False, config: ConfigPath = SITE_FILE) -> None:
    """List the grants, what each has spent, the datasets' caps, blocks and the stop switch."""
    steward = steward_of(config)
    found, stopped = steward.grants.list(), steward.grants.releases_stopped()
    spent = {each: _epsilon_spent(steward, each) for each in found}
    private = {each.dataset: None for each in found if each.release == "private" or spent[each]}
    caps = [_cap_of(steward, dataset) for dataset in private]
    blocks = steward.grants.blocked()
    if as_json:
        listed = [msgspec.structs.asdict(each) | {"epsilon_spent": spent[each]} for each in found]
        shared.print_json(
            {"releases_stopped": stopped, "grants": listed, "caps": caps, "blocked": blocks}
        )
        return
    rows = (
        [
            each.dataset,
            each.researcher,
            _terms(each),
            f"{spent[each]:.4g}" if spent[each] or each.release == "private" else "",
            shared.time_text(each.expires) + (" (expired)" if each.expired else ""),
        ]
        for each in found
    )
    shared.print_table(["dataset", "researcher", "may leave", "epsilon spent", "expires"], rows)
    for each in caps:
        typer.echo(str(each))
    for name in blocks:
        typer.echo(f"{name} is blocked.")
    if stopped:
        typer.echo("All releases are stopped. `farpoint site resume-releases` allows them again.")


class _Cap(msgspec.Struct):
    dataset: str
    budgets: float
    budgets_spent: float
    epsilon_spent: float

    def __str__(self) -> str:
        return (
            f"All researchers together have spent {self.budgets_spent:.3g} of {self.budgets:g} "
            f"default budgets on {self.dataset}, which is epsilon {self.epsilon_spent:.4g}."
        )


def _cap_of(steward: "Steward", dataset: str) -> _Cap:
    spent = steward.budgets.dataset_balance(dataset).spent
    return _Cap(dataset, steward.budgets.cap(dataset), spent / cost_of(EPSILON), epsilon_of(spent))


@commands.command()
def cap(
    dataset: str,
    budgets: Annotated[float, typer.Argument(help="In default budgets. It starts at 10.")],
    config: ConfigPath = SITE_FILE,
) -> None:
    """Set how much privacy budget all of a dataset's researchers may spend together."""
    steward = steward_of(config)
    steward.set_cap(dataset, budgets)
    typer.echo(str(_cap_of(steward, dataset)))


@commands.command()
def block(name: str, config: ConfigPath = SITE_FILE) -> None:
    """Shut a researcher or a peer site out at once, whatever their certificate."""
    steward_of(config, for_switches=True).block(name)
    typer.echo(f"{name} is blocked, across restarts too, until `farpoint site unblock {name}`.")


@commands.command()
def unblock(name: str, config: ConfigPath = SITE_FILE) -> None:
    """Let a blocked researcher or site in again. Their grants and budgets are as they were."""
    steward_of(config).unblock(name)
    typer.echo(f"{name} is no longer blocked.")


@commands.command()
def stop_releases(config: ConfigPath = SITE_FILE) -> None:
    """Stop all release from this site at once, whatever the grants say."""
    steward_of(config, for_switches=True).stop_releases(True)
    typer.echo("Releases are stopped, across restarts too, until `farpoint site resume-releases`.")


@commands.command()
def resume_releases(config: ConfigPath = SITE_FILE) -> None:
    """Let the grants decide again."""
    steward_of(config).stop_releases(False)
    typer.echo("Releases follow the grants again.")
