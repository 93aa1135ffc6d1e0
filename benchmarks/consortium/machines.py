"""The consortium on real machines, one a site. Delay and link caps are the network's to give.

Prepare a folder, copy it to the same path on every machine, start each site, start the researchers
in parts with one start time, and report on their gathered records. Clocks must agree to 0.1 s.
For the mix, gather what `serve` writes under its `--out` as well.
"""

import os
import sys
import time
from pathlib import Path

import msgspec

from benchmarks.consortium import crowd, report
from benchmarks.consortium.load import Load, site_name
from benchmarks.consortium.local import SETTLE_S, scans
from benchmarks.consortium.mixed import models, runs
from benchmarks.consortium.mixed.load import MIN_RECORDS, PERIOD_S, Mix
from farpoint import config
from farpoint.cluster.folder import Folder
from farpoint.trust.tls import Identity

try:
    from farpoint.site.policy.steward import Steward
except ImportError:  # Release 0.1.0, which these commands also time.
    from farpoint.site.steward import Steward


def prepare(root: Path, load: Load, hosts: list[str], port: int) -> None:
    folder = Folder(root.resolve())
    addresses = {site_name(number): config.Address(host, port) for number, host in enumerate(hosts)}
    for name in addresses:
        peers = {peer: address for peer, address in addresses.items() if peer != name}
        folder.write_site(name, config.Address("0.0.0.0", port), peers, {})
    for researcher in load.researchers:
        credentials = folder.credentials(Identity("researcher", researcher.name))
        folder.write_profile(config.Profile(credentials, addresses), restricted=False)
    (root / "load.json").write_bytes(msgspec.json.encode(load))
    print("sessions a site:", [load.sessions()[number] for number in range(len(hosts))])
    if isinstance(load, Mix):
        for host, rtt_ms, mbit_s in zip(hosts, load.rtt_ms, load.mbit_s, strict=True):
            link = f"{mbit_s:.0f} Mbit/s each way" if mbit_s else "no cap"
            print(f"give {host} a round trip of {rtt_ms:.0f} ms and {link}")


def _load(root: Path, seconds: float | None = None) -> Load:
    fields = msgspec.json.decode((root / "load.json").read_bytes())
    load = msgspec.convert(fields, Mix if "stampede" in fields else Load)
    if isinstance(load, Mix) and seconds not in (None, load.seconds):
        raise SystemExit(f"this mix was prepared for {load.seconds} seconds: give that")
    return load


def serve(root: Path, number: int, out: Path = Path()) -> None:
    path = root / site_name(number) / "site.toml"
    given = config.load_site_config(path)
    # Made anew, so that the limits follow this machine's cores and memory, not the preparer's.
    settings = config.SiteConfig(
        given.name, given.listen, given.credentials, given.stores, given.state, given.peers
    )
    config.write_site_config(settings, path)
    steward = Steward(settings)
    load = _load(root)
    is_mix = isinstance(load, Mix)
    synthetic = models.synthetic if is_mix else scans
    least = MIN_RECORDS if is_mix else config.MIN_RECORDS_DEFAULT
    for dataset in load.datasets():
        steward.add_dataset(dataset, synthetic(dataset, number), overwrite=True)
    for researcher in load.researchers:
        if number in researcher.sites:
            steward.grant(
                researcher.dataset, researcher.name, release="aggregates", min_records=least
            )
    command = [sys.executable, "-m", "farpoint.site", str(path)]
    if is_mix:
        runs.serve(command, number, out)
    os.execv(sys.executable, command)


def work(root: Path, part: int, parts: int, start_at: float, seconds: float, out: Path) -> None:
    out.mkdir(parents=True, exist_ok=True)
    crowd.warm_up()
    if time.time() > start_at:
        raise SystemExit("the start time passed during the imports: choose a later one")
    load = _load(root, seconds)
    if isinstance(load, Mix):
        end_at = start_at + PERIOD_S * load.periods
        runs.work(load.researchers[part::parts], root / "researchers", start_at, end_at, out)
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
        runs.summarize(load, folder, start_at)
        return
    records, expected = crowd.records_in(folder), len(load.researchers)
    if len(records) != expected:
        raise SystemExit(f"{len(records)} records for {expected} researchers: gather every part's")
    report.print_start(records)
    report.print_errors(records)
    report.print_rates(records, start_at + SETTLE_S, start_at + SETTLE_S + seconds)
