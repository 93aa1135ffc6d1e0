"""What the catalogue and the audit log cost: `python -m benchmarks.catalogue --help`."""

import fcntl
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

import torch
import typer

import farpoint as fp
from farpoint.site.catalogue import Embedded
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.budgets import Budgets
from farpoint.site.policy.grants import Grant, Grants

SITE = "site-00"
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def _show(what: str, work: Callable[[], object], repeats: int) -> None:
    times_us = []
    for _ in range(repeats):
        began = time.perf_counter()
        work()
        times_us.append((time.perf_counter() - began) * 1e6)
    median, mean = statistics.median(times_us), statistics.fmean(times_us)
    print(f"{what:<44} median {median:9.1f} µs, mean {mean:9.1f}, worst {max(times_us):9.1f}")


@app.command()
def calls(items: int = 10_000) -> None:
    """Each call, with three mirrors that hold this many items of 200 bytes."""
    with tempfile.TemporaryDirectory() as root:
        folders = [Path(root, name) for name in ("state", "a", "b")]
        catalogue = Embedded(folders)
        filler = {f"filler/{number:09}": bytes(200) for number in range(items)}
        catalogue.update(lambda transaction: transaction.changes.update(filler))
        grants, budgets, audit = Grants(catalogue), Budgets(catalogue), Audit(folders[0], catalogue)
        grants.put(Grant("chest", "ada"))
        _show("a new process's first read", lambda: Embedded(folders).get("x"), 20)
        _show("a read", lambda: catalogue.get("x"), 5000)
        _show("a grant, cached", lambda: grants.find("chest", "ada"), 5000)
        _show("paying for a pass", lambda: budgets.charge("chest", "ada", 1e-6), 500)
        _show("a release, written by itself", lambda: audit.record("release", "ada", []), 500)
        _show("a release, under allowances", lambda: audit.tally("release", "ada", []), 100_000)


@app.command()
def neighbour() -> None:
    """A session's round trip while another in its executor waits for the audit log."""
    with fp.LocalCluster(1, 0, executors_max=1) as cluster:
        cluster.add_dataset(SITE, "chest", {"x": torch.ones(64, 4)})
        cluster.grant(SITE, "chest", "ada", release="aggregates")
        with cluster.connect("ada") as ada, cluster.connect("bob") as bob:
            x = ada.sites[SITE].dataset("chest")["x"]
            own = torch.ones(2, device=bob.sites[SITE].device)
            (x.sum(), own.sum().item(), ada.synchronize())
            _show("idle", lambda: own.sum().item(), 2000)
            waiting = threading.Thread(target=lambda: x.sum().item())
            with (cluster.config(SITE).state / "audit.lock").open() as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                waiting.start()
                _show("beside a session that waits", lambda: own.sum().item(), 2000)
                if not waiting.is_alive():
                    raise SystemExit("WRONG: a value left before it was logged")
            waiting.join()


if __name__ == "__main__":
    app()
