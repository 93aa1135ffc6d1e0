"""The consortium on real machines, one a site. Delay and link caps are the network's to give.

Prepare a folder, copy it to every machine, start each site, start the researchers in parts with one
start time, and report on their gathered records. Clocks must agree to 0.1 s. For the mix, also
`measure` the jobs' costs, and gather what `serve` writes under its `--out`.

Sites and researchers are set up with the commands of the steward's guide, so any release will do.
"""

import contextlib
import io
import os
import shutil
import sys
import time
from importlib import metadata
from pathlib import Path

import msgspec
import safetensors.torch

from benchmarks.consortium import crowd, local, report
from benchmarks.consortium.load import Load, site_name
from benchmarks.consortium.local import SETTLE_S
from benchmarks.consortium.mixed import costs, models, runs
from benchmarks.consortium.mixed.load import MIN_RECORDS, Job, Mix

(_COMMAND,) = metadata.entry_points(group="console_scripts", name="farpoint")


def _farpoint(*arguments: object) -> None:
    """The `farpoint` command, in this process, since there are a thousand of them to run."""
    try:
        with contextlib.redirect_stdout(io.StringIO()):
            _COMMAND.load()([str(each) for each in arguments])
    except SystemExit as ending:
        if ending.code:
            raise


def prepare(root: Path, load: Load, hosts: list[str], port: int) -> None:
    addresses = {site_name(number): f"{host}:{port}" for number, host in enumerate(hosts)}
    root.mkdir(parents=True)
    _farpoint("authority", "create", root / "authority")
    for researcher in load.researchers:
        home = root / "researchers" / researcher.name
        sites = [f"--site={name}={addresses[name]}" for name in map(site_name, researcher.sites)]
        _farpoint("credentials", "request", home)
        _certify(root, home, f"--researcher={researcher.name}")
        _farpoint("credentials", "profile", home, *sites, "--out", home / "profile.toml")
    (root / "load.json").write_bytes(msgspec.json.encode(load))
    (root / "addresses.json").write_bytes(msgspec.json.encode(addresses))
    print("sessions a site:", [load.sessions()[number] for number in range(len(hosts))])
    if isinstance(load, Mix):
        for host, rtt_ms, mbit_s in zip(hosts, load.rtt_ms, load.mbit_s, strict=True):
            link = f"{mbit_s:.0f} Mbit/s each way" if mbit_s else "no cap"
            print(f"give {host} a round trip of {rtt_ms:.0f} ms and {link}")


def _certify(root: Path, home: Path, holder: str) -> None:
    _farpoint("authority", "issue", root / "authority", home / "request.pem", holder, "--out", home)


def _load(root: Path, seconds: float | None = None) -> Load:
    fields = msgspec.json.decode((root / "load.json").read_bytes())
    load = msgspec.convert(fields, Mix if "stampede" in fields else Load)
    if isinstance(load, Mix) and seconds not in (None, load.seconds):
        raise SystemExit(f"this mix was prepared for {load.seconds} seconds: give that")
    return load


def serve(root: Path, number: int, out: Path = Path()) -> None:
    name, load = site_name(number), _load(root)
    addresses = msgspec.json.decode((root / "addresses.json").read_bytes())
    host, _, port = addresses.pop(name).rpartition(":")
    home, out = (root / name).absolute(), out.absolute()
    config = f"--config={home / 'site.toml'}"
    if not home.exists():
        # Here, so that the limits follow this machine's cores and memory.
        peers = [f"--peer={peer}={address}" for peer, address in addresses.items()]
        _farpoint("site", "init", home, "--name", name, "--listen", f"0.0.0.0:{port}", *peers)
        _certify(root, home / "credentials", f"--site={name}")
        with contextlib.chdir(home):
            _import_and_grant(load, number)
    command = [sys.executable, "-m", _COMMAND.module, "site", "serve", config]
    if isinstance(load, Mix):
        runs.serve(command, number, host, out)
    os.execv(sys.executable, command)


def _import_and_grant(load: Load, number: int) -> None:
    is_mix = isinstance(load, Mix)
    synthetic = models.synthetic if is_mix else local.scans
    terms = "--release=aggregates", f"--min-records={MIN_RECORDS if is_mix else local.MIN_RECORDS}"
    for dataset in load.datasets():
        safetensors.torch.save_file(synthetic(dataset, number), f"{dataset}.safetensors")
        _farpoint("site", "import", dataset, f"{dataset}.safetensors")
    for researcher in load.researchers:
        if number in researcher.sites:
            _farpoint("site", "grant", researcher.dataset, researcher.name, *terms)


def _part(mix: Mix, part: int, parts: int) -> list[Job]:
    """Not in the order of their names, which would give each machine only some of the kinds."""
    return sorted(mix.researchers, key=lambda job: job.seed)[part::parts]


def measure(root: Path, part: int, parts: int, out: Path) -> None:
    costs.measure(_part(_load(root), part, parts), out)


def advise(root: Path, folder: Path, start_at: float, advised_root: Path) -> None:
    mix = runs.gather(_load(root), folder, start_at, folder).advised_mix()
    shutil.copytree(root, advised_root)
    (advised_root / "load.json").write_bytes(msgspec.json.encode(mix))


def work(root: Path, part: int, parts: int, start_at: float, seconds: float, out: Path) -> None:
    out.mkdir(parents=True, exist_ok=True)
    crowd.warm_up()
    if time.time() > start_at:
        raise SystemExit("the start time passed during the imports: choose a later one")
    load = _load(root, seconds)
    if isinstance(load, Mix):
        runs.work(load, _part(load, part, parts), root / "researchers", start_at, out)
        return
    stop_at = start_at + SETTLE_S + seconds + 2
    processes = [
        crowd.start(each, root / "researchers" / each.name / "profile.toml", start_at, stop_at, out)
        for each in load.researchers[part::parts]
    ]
    for process in processes:
        process.join()
    # Here, since equal bits need the processor type that the sites have.
    crowd.check_sample(crowd.records_in(out), 1, part)


def summarize(root: Path, folder: Path, start_at: float, seconds: float) -> None:
    load = _load(root, seconds)
    if isinstance(load, Mix):
        runs.summarize(runs.gather(load, folder, start_at, folder))
        return
    records, expected = crowd.records_in(folder), len(load.researchers)
    if len(records) != expected:
        raise SystemExit(f"{len(records)} records for {expected} researchers: gather every part's")
    report.print_start(records)
    report.print_errors(records)
    report.print_rates(records, start_at + SETTLE_S, start_at + SETTLE_S + seconds)
