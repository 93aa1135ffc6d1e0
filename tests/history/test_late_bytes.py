"""Real connections whose bytes come late: behind a cut, or on a thin link."""

import contextlib
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import farpoint as fp
from farpoint.wire.limits import LEASE_S
from tests.history.programs import noise
from tests.history.test_beyond_the_run import SEED, faults
from tests.system.helpers import start_client, within


def connect_from_elsewhere(cluster):
    """As the usual researcher, over links that a cut of that researcher's leaves alone."""
    own, other = cluster.profile(), cluster.profile("elsewhere")
    addresses = iter(re.findall(pattern := r"127\.0\.0\.1:\d+", other.read_text()))
    path = own.with_name("moved.toml")
    path.write_text(re.sub(pattern, lambda _: next(addresses), own.read_text()))
    return fp.connect(path)


@pytest.mark.parametrize("end", ["killed", "frozen"])
@pytest.mark.parametrize("write", ["save('w', {'x': x}, overwrite=True)", "delete('w')"])
def test_a_write_behind_a_cut_cannot_undo_a_successors_save(make_cluster, write, end):
    cluster = make_cluster(sites=1, rtt_ms=20)
    body = f"""
        x = torch.ones(4, device=site.device)
        site.save('w', {{'x': x}})
        print(flush=True)
        input()
        print(flush=True)
        site.{write}
    """
    with start_client(cluster, body) as client, connect_from_elsewhere(cluster) as successor:
        try:
            client.stdout.readline()
            cluster.cut("researcher", "site-00")
            print(file=client.stdin, flush=True)
            client.stdout.readline()
            time.sleep(0.5)
            client.send_signal(signal.SIGKILL if end == "killed" else signal.SIGSTOP)
            time.sleep(1)
            site = successor.sites["site-00"]
            site.save("w", {"x": torch.full((4,), 2, device=site.device)}, overwrite=True)
            cluster.heal()
            if end == "frozen":
                client.send_signal(signal.SIGCONT)
                assert "another session saved" in client.communicate(timeout=60)[1]
            assert not within(2, lambda: site.dataset("w")["x"].tolist() != [2] * 4)
        finally:
            client.kill()


@pytest.mark.parametrize("kinds", [[], ["reset"]], ids=["steady", "resets"])
def test_bulk_on_a_thin_link_costs_nobody_a_lease(make_cluster, kinds):
    """An upload, a fetch and a transfer share the link, which each way is full for over a lease."""
    bytes_per_s = 125_000
    cluster = make_cluster(sites=2, rtt_ms=40, mbit_s=bytes_per_s * 8 / 1e6)
    elements = int(0.6 * LEASE_S * bytes_per_s / 4)
    local, counted = noise(SEED, 2 * elements), torch.arange(elements, dtype=torch.int32)

    def upload(site, _):
        return (local.to(site.device)[::1000] * 1).cpu(), local[::1000]

    def fetch(site, _):
        return torch.arange(elements, dtype=torch.int32, device=site.device).cpu(), counted

    def transfer(site, other):
        sent = torch.arange(elements, dtype=torch.int32, device=site.device)
        return (sent.to(other.device)[::1000] * 1).cpu(), counted[::1000]

    def run(haul):
        with cluster.connect() as session:
            assert torch.equal(*haul(*session.sites.values()))

    with cluster.connect("bystander") as bystander, ThreadPoolExecutor(3) as pool:
        count = torch.zeros(1, device=bystander.sites["site-00"].device)
        began, steps = time.monotonic(), 0
        with faults(cluster, kinds, gap_s=5) if kinds else contextlib.nullcontext():
            running = [pool.submit(run, haul) for haul in (upload, fetch, transfer)]
            while not all(each.done() for each in running):
                steps += 1
                assert count.add_(1).item() == steps
        for each in running:
            each.result()
    print(f"{steps} round trips of a bystander in {time.monotonic() - began:.0f} s")
    assert time.monotonic() - began > LEASE_S
