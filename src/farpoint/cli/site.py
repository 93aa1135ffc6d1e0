"""Setting a site up and running it."""

from pathlib import Path
from typing import Annotated

import typer

from farpoint.cli import credentials
from farpoint.cli.shared import SITE_FILE, ConfigPath, group, site_addresses
from farpoint.config import Address, SiteConfig, load_site_config, write_site_config
from farpoint.errors import SetupError

commands = group()


@commands.command()
def init(
    folder: Annotated[Path, typer.Argument(help="A folder for the settings, keys and state.")],
    name: Annotated[str, typer.Option(help="The name that the consortium will certify.")],
    listen: Annotated[str, typer.Option(metavar="HOST:PORT", help="The site's one port.")],
    store: Annotated[
        list[Path] | None,
        typer.Option(help="A folder for the datasets. Give one on each disk, to keep copies."),
    ] = None,
    peer: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=HOST:PORT", help="A site that this one may send to."),
    ] = None,
) -> None:
    """Write a site's settings, its key and its signing request."""
    from farpoint.site.durable import make_directory
    from farpoint.site.folders import Folders

    path, keys = folder / SITE_FILE, folder / "credentials"
    if path.exists():
        raise SetupError(f"{path} exists already: edit it, or choose another folder")
    config = SiteConfig(
        name,
        Address.parse(listen),
        credentials.credentials_in(keys),
        stores=store or [folder / "store"],
        state=folder / "state",
        peers=site_addresses("--peer", peer),
    )
    Folders(config).create()
    make_directory(folder)
    credentials.request(keys)
    write_site_config(config, path)
    typer.echo(f"Then start the site with: farpoint site serve --config {path}")


@commands.command()
def claim(
    folders: Annotated[list[Path], typer.Argument(help="`state`, or folders in `stores`.")],
    config: ConfigPath = SITE_FILE,
) -> None:
    """Vouch for folders that the site refuses: a new disk, or one whose catalogue is damaged."""
    from farpoint.site.catalogue import Embedded

    settings = load_site_config(config)
    for folder in folders:
        if Embedded.claim(settings, folder):
            typer.echo(
                f"Set aside the damaged catalogue in {folder}. It may have been the newest: "
                "check the datasets, grants, budgets and stop switch."
            )
        typer.echo(f"{folder} is {settings.name}'s.")
        if folder.resolve() in map(Path.resolve, settings.stores):
            typer.echo("The running site, or its next start, copies there whatever it lacks.")


@commands.command()
def serve(config: ConfigPath = SITE_FILE) -> None:
    """Run the site until SIGTERM or Ctrl-C."""
    from farpoint.site.door import server

    server.serve(load_site_config(config))
