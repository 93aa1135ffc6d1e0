"""The consortium on real machines, one a site. Delay and link caps are the network's to give.

Prepare a folder, copy it to the same path on every machine, start each site, start the researchers
in parts with one start time, and report on their gathered records. Clocks must agree to 0.1 s.
"""

import os
import sys
import time
from pathlib import Path

import msgspec

from benchmarks.consortium import crowd, report
from benchmarks.consortium.load import Load, site_name
from benchmarks.consortium.local import SETTLE_S
from farpoint import config, reference
from farpoint.cluster.folder import Folder
from farpoint.site.policy.steward import Steward
from farpoint.trust.tls import Identity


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


def _load(root: Path) -> Load:
    return msgspec.json.decode((root / "load.json").read_bytes(), type=Load)


def serve(root: Path, number: int) -> None:
    path = root / site_name(number) / "site.toml"
    given = config.load_site_config(path)
    # Made anew, so that the limits follow this machine's cores and memory, not the preparer's.
    settings = config.SiteConfig(
        given.name, given.listen, given.credentials, given.stores, given.state, given.peers
    )
    config.write_site_config(settings, path)
    steward = Steward(settings)
    steward.add_dataset("chest", reference.synthetic_scans(number), overwrite=True)
    for researcher in _load(root).researchers:
        if number in researcher.sites:
            steward.grant("chest", researcher.name, release="aggregates")
    os.execv(sys.executable, [sys.executable, "-m", "farpoint.site", path])


def work(root: Path, part: int, parts: int, start_at: float, seconds: float, out: Path) -> None:
    out.mkdir(parents=True, exist_ok=True)
    crowd.warm_up()
    if time.time() > start_at:
        raise SystemExit("the start time passed during the imports: choose a later one")
    stop_at = start_at + SETTLE_S + seconds + 2
    processes = [
        crowd.start(each, root / "researchers" / each.name / "profile.toml", start_at, stop_at, out)
        for each in _load(root).researchers[part::parts]
    ]
    for process in processes:
        process.join()
    # Here, since equal bits need the processor type that the sites have.
    crowd.check_sample(crowd.records_in(out), 1, part)


def summarize(root: Path, folder: Path, start_at: float, seconds: float) -> None:
    records, expected = crowd.records_in(folder), len(_load(root).researchers)
    if len(records) != expected:
        raise SystemExit(f"{len(records)} records for {expected} researchers: gather every part's")
    report.print_start(records)
    report.print_errors(records)
    report.print_rates(records, start_at + SETTLE_S, start_at + SETTLE_S + seconds)
