from pathlib import Path

import torch
import typer

from benchmarks.consortium import local, machines
from benchmarks.consortium.load import draw

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command()
def full(
    sites: int = 40,
    researchers: int = 300,
    seconds: float = 60,
    settle_s: float = local.SETTLE_S,
    average_every: int = 50,
    heavy_neighbours: bool = False,
    checked: int = 8,
    seed: int = 0,
    plot: Path | None = None,
) -> None:
    """Everybody trains as fast as they can, on this machine."""
    load = draw(sites, researchers, average_every, seed)
    settings = {}
    if heavy_neighbours:
        load, settings = local.with_heavy_neighbours(load), {"session_memory_bytes": 256 << 20}
    local.full_load(load, seconds, settle_s, checked, plot, **settings)


@app.command()
def failure(
    sites: int = 40, researchers: int = 300, seconds: float = 20, checked: int = 4, seed: int = 0
) -> None:
    """At full load, kill the busiest site and a tenth of the clients, and cut off a site."""
    local.failure_at_peak(draw(sites, researchers, 50, seed), seconds, checked)


@app.command()
def soak(
    sites: int = 40,
    researchers: int = 300,
    minutes: float = 30,
    checked: int = 8,
    seed: int = 0,
    plot: Path | None = None,
) -> None:
    """Researchers come, go and crash, while the sites' memory is watched."""
    local.soak(draw(sites, researchers, 50, seed), minutes, checked, plot)


@app.command()
def prepare(
    root: Path,
    hosts: list[str],
    researchers: int = 300,
    port: int = 7400,
    average_every: int = 50,
    seed: int = 0,
) -> None:
    """For real machines: write keys and settings for one site on each host."""
    machines.prepare(root, draw(len(hosts), researchers, average_every, seed), hosts, port)


app.command(help="For real machines: run the site with this number.")(machines.serve)
app.command(help="For real machines: run one part of the researchers.")(machines.work)
app.command(help="For real machines: report on the gathered records.")(machines.summarize)

if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
