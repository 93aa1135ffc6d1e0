"""Sites on this machine, for trying Farpoint out."""

import re
import signal
from pathlib import Path
from typing import Annotated

import typer

from farpoint.cli.shared import DeviceName, group, print_table
from farpoint.errors import SetupError

commands = group("Run several sites on this machine, behind emulated links.")

_MILLISECONDS = r"([0-9]+(?:\.[0-9]+)?)"


@commands.command()
def up(
    sites: Annotated[int, typer.Option(min=1, help="How many sites.")] = 4,
    rtt: Annotated[
        str, typer.Option(help="The round trip in ms, or a range such as 20-80 to spread evenly.")
    ] = "40",
    mbit_s: Annotated[float | None, typer.Option(help="Cap the links at this rate.")] = None,
    root: Annotated[
        Path | None, typer.Option(help="Keep keys and data in this folder for the next run.")
    ] = None,
    researcher: Annotated[str, typer.Option(help="Whose profile to write.")] = "researcher",
    device: Annotated[DeviceName, typer.Option(help="Where the sites compute.")] = DeviceName.CPU,
) -> None:
    """Start sites on loopback, write a researcher's profile, and run until Ctrl-C."""
    from farpoint.cluster import LocalCluster

    round_trips_ms = spread(rtt, sites)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with LocalCluster(sites, round_trips_ms, mbit_s, root, device=device.value) as cluster:
            rows = [
                [name, f"{rtt_ms:g} ms", cluster.config_path(name)]
                for name, rtt_ms in zip(cluster.site_names, round_trips_ms, strict=True)
            ]
            print_table(["site", "round trip", "--config for `farpoint site`"], rows)
            typer.echo(f"Profile: {cluster.profile(researcher)}")
            typer.echo("Press Ctrl-C to stop.")
            while True:
                signal.pause()
    except KeyboardInterrupt:
        typer.echo("Stopped.")


def spread(rtt: str, sites: int) -> list[float]:
    found = re.fullmatch(f"{_MILLISECONDS}(?:-{_MILLISECONDS})?", rtt)
    if not found:
        raise SetupError(f"--rtt {rtt} is not valid: write milliseconds, as in 40 or 20-80")
    first, last = float(found[1]), float(found[2] or found[1])
    return [first + (last - first) * index / max(sites - 1, 1) for index in range(sites)]


def demo(steps: Annotated[int, typer.Option(min=1, help="Training steps.")] = 200) -> None:
    """Train across four local sites, check the weights, and see a raw scan refused."""
    from farpoint.demo import main

    main(steps)
