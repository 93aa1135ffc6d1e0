"""Options, parsing and printing that several commands share."""

import datetime
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from farpoint.config import Address, check_name, load_site_config
from farpoint.errors import SetupError
from farpoint.wire.layout import Layout

if TYPE_CHECKING:
    from rich.console import Console
    from rich.table import Table

    from farpoint.site.policy.steward import Steward

SITE_FILE = Path("site.toml")
_UNWRAPPED_COLUMNS = 10_000
_FIELDS_SHOWN_MAX = 6

ConfigPath = Annotated[
    Path, typer.Option("--config", "-c", envvar="FARPOINT_CONFIG", help="The site's TOML file.")
]
# Gives programs something to parse; there is no gain to measure. Off, since people read tables more
# easily. Turn it on in scripts. No journal entry covers it.
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def group(summary: str | None = None) -> typer.Typer:
    # Typer's own tracebacks can print local variables, and those may hold scans.
    return typer.Typer(
        help=summary, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )


def steward_of(config: Path, *, for_switches: bool = False) -> "Steward":
    from farpoint.site.policy.steward import Steward

    return Steward(load_site_config(config), for_switches=for_switches)


def named(option: str, values: Iterable[str] | None, default: str | None = None) -> dict[str, str]:
    """Repeated `NAME=VALUE` options. A bare value goes under `default`, if there is one."""
    found: dict[str, str] = {}
    for text in values or ():
        name, value = text.split("=", 1) if "=" in text else (default or "", text)
        if not (name and value) or name in found:
            raise SetupError(f"{option} {text} is not valid: write NAME=VALUE, once for each name")
        found[name] = value
    return found


def site_addresses(option: str, values: Iterable[str] | None) -> dict[str, Address]:
    addresses = {name: Address.parse(text) for name, text in named(option, values).items()}
    for name in addresses:
        check_name("site", name)
    return addresses


def printable(text: str) -> str:
    """Researchers choose some of what stewards read, and a terminal obeys control characters."""
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in text)


def print_json(value: object) -> None:
    typer.echo(msgspec.json.format(msgspec.json.encode(value)).decode())


def console() -> "Console":
    from rich.console import Console

    return Console(width=None if Console().is_terminal else _UNWRAPPED_COLUMNS, highlight=False)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    console().print(table(header, rows))


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> "Table":
    from rich.table import Column, Table
    from rich.text import Text

    built = Table(*(Column(name, overflow="fold") for name in header), box=None, pad_edge=False)
    for row in rows:
        built.add_row(*(Text(printable(str(cell))) for cell in row))
    return built


def size_text(size_bytes: int) -> str:
    from rich.filesize import decimal

    return decimal(size_bytes)


def time_text(seconds: float | None) -> str:
    if seconds is None:
        return "never"
    return datetime.datetime.fromtimestamp(seconds).astimezone().isoformat(" ", "seconds")


def release_text(release: str | None, min_records: int | None, epsilon: float | None = None) -> str:
    if release == "aggregates":
        return f"aggregates over {min_records} or more records"
    return "private sums" + ("" if epsilon is None else f" within epsilon {epsilon:g}")


def fields_text(fields: Mapping[str, Layout]) -> str:
    texts = [f"{name} {layout.dtype}{list(layout.shape)}" for name, layout in fields.items()]
    more = len(texts) - _FIELDS_SHOWN_MAX
    return ", ".join(texts[:_FIELDS_SHOWN_MAX]) + (f" and {more} more" if more > 0 else "")


def fields_json(fields: Mapping[str, Layout]) -> dict[str, object]:
    return {name: {"dtype": each.dtype, "shape": each.shape} for name, each in fields.items()}
