import tempfile
from pathlib import Path

import msgspec
import torch
import typer

from benchmarks.consortium import local, machines
from benchmarks.consortium.load import draw
from benchmarks.consortium.mixed import load as mixed_load
from benchmarks.consortium.mixed import runs
from benchmarks.consortium.mixed.models import ALL_KINDS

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
def mixed(
    sites: int = 40,
    researchers: int = 300,
    seconds: int = 60,
    capped: bool = True,
    advised: bool = False,
    mbit_s: list[float] | None = None,
    site_cores: int = 0,
    heavy: int | None = None,
    checked: int = len(ALL_KINDS),
    costs: Path | None = None,
    seed: int = 0,
) -> None:
    """A realistic mix of jobs on this machine, each against its equal share.

    Jobs. Ten kinds, five with the Trainer and five by hand, and `--heavy` researchers (one in 150)
    with a step of about 500 ms. The seed draws their sizes, sites, intervals and habits, and the
    links, unless `--mbit-s` is repeated to deal those out. Half the researchers connect in the
    first 5 s, and a third of those leave early. A third arrive within 5 s, a fifth of the way into
    the window, which opens after 25 s. The rest visit. Each is judged within the window, from 10 to
    15 s after arriving, on the steps that all their sites have finished. A step or mean that spans
    either end counts in part, if it is finished while the load lasts, 10 s past the window.

    Equal share. For every 5 s, it is the least of a researcher's rate alone and their rate on 1/n
    of the cores and of the link at each site, where n are due to be there. A step costs the
    executors' processor time at sites with nobody else; all is also reported at plain PyTorch's
    cost. `--costs` keeps those costs in a folder for the next run. A machine's cores are those that
    executors used or that were idle, at the speed of a probe that runs every second. A mean of S
    bytes over m sites takes 2(m-1)/m x S of each link, each way: these are the useful bytes. Alone,
    a round takes its steps, those bytes on the slowest link, and one one-way delay between the two
    farthest sites, or else the client's time; a step whose loss is read takes a round trip too.
    Evaluations, checkpoints and the arithmetic of rare means come out of the share.

    Best possible. This is the highest rate that any schedule could give the slowest 1%, with 80%
    of every share guaranteed at all times. A stall's limit is 3 s, or three rounds at the share.

    `--advised` runs three times: exact; with each job set as `fp.advise` says for its step and its
    mean at the equal share, by hand too; and exact with uncapped links.

    `--site-cores` gives each site that many cores of its own, and the researchers the rest. Without
    it, every session is owed an equal part of all. For real machines, `prepare --mixed` prints the
    link to give each, and `serve`, `work`, `measure`, `summarize` and `advise` follow it.
    """
    options = {"checked": checked, "heavy": heavy, "mbit_s": mbit_s}
    mix = mixed_load.draw(sites, researchers, seconds, seed, **options)
    run = runs.with_and_without_advice if advised else runs.on_this_machine
    with tempfile.TemporaryDirectory() as scratch:
        run(mix if capped else mix.uncapped(), site_cores, costs or Path(scratch))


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
    mixed: bool = False,
    seconds: int = 60,
    capped: bool = True,
    mbit_s: list[float] | None = None,
    heavy: int | None = None,
    rtt_ms: list[float] | None = None,
) -> None:
    """For real machines: write keys and settings for one site on each host.

    The options from `--mixed` on are for the mix. Its shares follow the links that this prints, so
    set those. If the round trips are given, repeat `--rtt-ms`: they are dealt out to the hosts.
    """
    if not mixed:
        machines.prepare(root, draw(len(hosts), researchers, average_every, seed), hosts, port)
        return
    mix = mixed_load.draw(len(hosts), researchers, seconds, seed, heavy=heavy, mbit_s=mbit_s)
    mix = mix if capped else mix.uncapped()
    if rtt_ms:
        mix = msgspec.structs.replace(mix, rtt_ms=(rtt_ms * len(hosts))[: len(hosts)])
    machines.prepare(root, mix, hosts, port)


app.command(help="For real machines: run the site with this number.")(machines.serve)
app.command(help="For real machines: run one part of the researchers.")(machines.work)
app.command(help="For real machines: time one part of the mix's jobs, on an idle machine.")(
    machines.measure
)
app.command(help="For real machines: report on the gathered records.")(machines.summarize)
app.command(help="For real machines: prepare the advised mix from an exact run.")(machines.advise)

if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
