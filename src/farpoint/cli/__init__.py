"""The `farpoint` command. Commands import what they need when they run, so help is quick."""

import sys

import typer

from farpoint.cli import audit, cluster, credentials, datasets, grants, records, site, status, top
from farpoint.cli.shared import group, printable
from farpoint.errors import FarpointError

_site = group("Set up, run and steward one hospital's site.")
for _module in (site, top, datasets, records, grants, audit):
    _site.add_typer(_module.commands)

app = group("Ordinary PyTorch on scans that never leave their hospital.")
app.add_typer(credentials.authority, name="authority")
app.add_typer(credentials.credentials, name="credentials")
app.add_typer(_site, name="site")
app.add_typer(cluster.commands, name="cluster")
app.command()(status.status)
app.command()(cluster.demo)


def main(arguments: list[str] | None = None) -> None:
    try:
        app(arguments, prog_name="farpoint")
    except (FarpointError, OSError) as error:
        line = " ".join(part.strip() for part in str(error).splitlines())
        typer.echo(f"error: {printable(line)}", err=True)
        sys.exit(1)
