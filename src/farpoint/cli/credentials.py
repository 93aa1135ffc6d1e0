"""Who gets in: the consortium's authority, and each site's and researcher's credentials."""

from pathlib import Path
from typing import Annotated

import typer

from farpoint.cli.shared import group, site_addresses
from farpoint.config import Credentials, Profile, write_profile
from farpoint.errors import SetupError

authority = group("Run the consortium's certificate authority.")
credentials = group("Make a key and a signing request, and write a researcher's profile.")


def credentials_in(folder: Path) -> Credentials:
    return Credentials(folder / "authority.pem", folder / "certificate.pem", folder / "key.pem")


@authority.command()
def create(folder: Annotated[Path, typer.Argument(help="A new folder for its key.")]) -> None:
    """Create the authority. Whoever can read its key can pose as anyone, so keep it offline."""
    from farpoint.trust.authority import Authority

    created = Authority.create(folder)
    typer.echo(f"Created the authority. Hand out {created.certificate_path}, and never its key.")


@authority.command()
def issue(
    folder: Annotated[Path, typer.Argument(help="The authority's folder.")],
    signing_request: Annotated[Path, typer.Argument(help="The request.pem that was sent to you.")],
    out: Annotated[Path, typer.Option(help="A folder for the two files to send back.")],
    site: Annotated[str | None, typer.Option(help="Certify the site of this name.")] = None,
    researcher: Annotated[str | None, typer.Option(help="Certify this researcher.")] = None,
    days: Annotated[int, typer.Option(help="How long the certificate lasts.")] = 365,
) -> None:
    """Sign a request, once you have checked who sent it."""
    from farpoint.trust.authority import Authority
    from farpoint.trust.tls import Identity

    if (site is None) == (researcher is None):
        raise SetupError("say whom to certify: give either --site NAME or --researcher NAME")
    identity = Identity("researcher" if site is None else "site", site or researcher or "")
    signer, files = Authority(folder), credentials_in(out)
    certificate = signer.issue(signing_request.read_bytes(), identity, days)
    authority_text = signer.certificate_path.read_bytes()
    if files.authority.exists() and files.authority.read_bytes() != authority_text:
        raise SetupError(f"{files.authority} is another authority's: choose another --out")
    out.mkdir(parents=True, exist_ok=True)
    if not files.authority.exists():
        files.authority.write_bytes(authority_text)
    files.certificate.write_bytes(certificate)
    typer.echo(
        f"Certified {identity.role} {identity.name} for {days} days. "
        f"Send back {files.certificate} and {files.authority}."
    )


@credentials.command()
def request(
    folder: Annotated[Path, typer.Argument(help="Where the key is, or is to be made.")],
) -> None:
    """Write a signing request, for a first certificate or a renewal. The key stays here."""
    from farpoint.trust.authority import make_request

    path = folder / "request.pem"
    path.write_bytes(make_request(credentials_in(folder).key))
    typer.echo(
        f"Send {path} to the consortium. "
        f"Put the certificate.pem and authority.pem that come back in {folder}."
    )


@credentials.command()
def profile(
    folder: Annotated[Path, typer.Argument(help="The folder with your key and certificate.")],
    site: Annotated[list[str], typer.Option(metavar="NAME=HOST:PORT", help="One for each site.")],
    out: Annotated[Path, typer.Option(help="The file to write.")] = Path("profile.toml"),
) -> None:
    """Check a researcher's credentials, and write the profile that `fp.connect` takes."""
    from farpoint.trust.tls import own_identity

    identity = own_identity(credentials_in(folder))
    if identity.role != "researcher":
        raise SetupError(f"{folder} holds site {identity.name}'s credentials: name a researcher's")
    if out.exists():
        raise SetupError(f"{out} exists already: edit it, or choose another --out")
    write_profile(Profile(credentials_in(folder), site_addresses("--site", site)), out)
    typer.echo(f"Wrote {identity.name}'s profile. Try it with: farpoint status {out}")
