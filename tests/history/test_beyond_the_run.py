"""What the fault run leaves out, under faults: values in pieces, quotas, grants and the Trainer."""

import contextlib
import math
import os
import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
import torch
import torch.nn.functional as F

import farpoint as fp
from tests.history.programs import CLASSES, DATASET, FEATURES, noise, scans_of
from tests.system.helpers import MB, private_bytes, within

SEED = int(os.environ.get("FAULT_SEED", "1"))
SECONDS = float(os.environ.get("FAULT_SECONDS", "10"))
LOSSES = (fp.ObjectLost, fp.LeaseExpired, fp.SiteUnreachable)
HARMLESS = ("reset", "reset", "reset", "cut", "pause")
DEADLY = (*HARMLESS, "kill_executor", "kill_executor", "restart")
ELEMENTS = (MB // 4 + 1, MB // 2, 3 * MB // 4 - 1, 1_400_003, 9 * MB // 4)
QUOTA_BYTES = 96 * MB


@pytest.fixture(scope="module")
def cluster():
    limits = {"session_memory_bytes": QUOTA_BYTES, "memory_bytes": 2 * QUOTA_BYTES}
    with fp.LocalCluster(3, rtt_ms=10, mbit_s=800, executors_max=2, **limits) as cluster:
        for site in cluster.site_names:
            cluster.add_dataset(site, DATASET, scans_of(site))
            cluster.grant(site, DATASET, release="aggregates")
        yield cluster


def inflict(cluster, kind, chance):
    site = chance.choice(cluster.site_names)
    if kind == "reset":
        cluster.reset(site)
    elif kind == "cut":
        cluster.cut(site, chance.choice([None, "researcher", *{*cluster.site_names} - {site}]))
        time.sleep(chance.uniform(0, 1.5))
        cluster.heal()
    elif kind == "pause":
        cluster.pause(site)
        time.sleep(chance.uniform(0, 0.5))
        cluster.resume(site)
    elif kind == "restart":
        cluster.restart(site)
    else:
        for pid in filter(None, cluster.executor_pids(site)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


@contextlib.contextmanager
def faults(cluster, kinds, gap_s=0.4):
    """Gives the counts of the faults so far, to which a test adds its own."""
    chance, stopped, counts = random.Random(SEED), threading.Event(), Counter()

    def run():
        while not stopped.wait(chance.uniform(0, 2 * gap_s)):
            inflict(cluster, kind := chance.choice(kinds), chance)
            counts[kind] += 1

    with ThreadPoolExecutor(1) as pool:
        nemesis = pool.submit(run)
        try:
            yield counts
        finally:
            stopped.set()
        nemesis.result()
    print(dict(counts))


def for_a_while():
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        yield


def is_empty(cluster):
    return all(cluster.stats(site).bytes == 0 for site in cluster.site_names)


def is_resting_below(cluster, site, limit_bytes, readings):
    """Whether the site has no session, one spare executor and less memory, which joins `readings`.

    Between two executors a site has a process fewer, and a reading is far too low."""
    pids, executors = cluster.pids(site), cluster.executor_pids(site)
    if cluster.stats(site).sessions or len(executors) != 1 or executors[0] not in pids:
        return False
    resident_bytes = private_bytes(cluster, site)
    time.sleep(0.5)
    readings[site] = resident_bytes
    return cluster.pids(site) == pids and resident_bytes < limit_bytes


def hauls(sites, chance):
    """Futures of values of several pieces, each beside what one machine gives."""
    elements = chance.choice(ELEMENTS)
    local = [noise(chance.getrandbits(32), elements) for _ in sites]
    remote = [value.to(site.device) for value, site in zip(local, sites, strict=True)]
    moved = [remote[0].to(site.device) for site in sites[1:]]
    means = fp.average(remote, [1, 2, 5])
    before = fp.fetch(remote[0])
    remote[0].add_(1)
    mean = ((1 * local[0] + 2 * local[1]) + 5 * local[2]) / 8
    owed = [(each, local[0]) for each in moved] + [(each, mean) for each in means]
    owed.append((remote[0][::2].to(sites[1].device), local[0][::2] + 1))
    return [(before, local[0])] + [(fp.fetch(pointer), value) for pointer, value in owed]


@pytest.mark.parametrize("kinds", [HARMLESS, DEADLY], ids=["harmless", "deadly"])
def test_values_of_several_pieces_are_right_or_lost_and_leave_no_memory(cluster, kinds):
    chance, excused = random.Random(SEED), LOSSES if kinds is DEADLY else ()
    before, after = {}, {}
    for site in cluster.site_names:
        assert within(60, partial(is_resting_below, cluster, site, math.inf, before))
    with contextlib.closing(cluster.connect()) as session:
        with faults(cluster, kinds) as counts:
            for _ in for_a_while():
                lost, owed = counts["lost"], []
                try:
                    owed = hauls(chance.sample(list(session.sites.values()), 3), chance)
                except excused:
                    counts["lost"] += 1
                for future, value in owed:
                    try:
                        assert torch.equal(future.result(60), value)
                        counts["right"] += 1
                    except excused:
                        counts["lost"] += 1
                for site in cluster.site_names if counts["lost"] > lost else ():
                    session.reopen(site)
        for site in cluster.site_names if excused else ():
            session.reopen(site)
        for future, value in hauls(list(session.sites.values()), chance):
            assert torch.equal(future.result(60), value)
        assert within(5, lambda: is_empty(cluster))
    for site in cluster.site_names:
        assert within(30, partial(is_resting_below, cluster, site, before[site] + 32 * MB, after))
        print(site, "resident MB", before[site] // MB, after[site] // MB)


def test_quotas_refuse_under_faults_and_crashes_use_none_up(cluster):
    def fill(session):
        site, other, _ = session.sites.values()
        held = [torch.full((2 * MB,), 3.0, device=site.device) for _ in range(11)]
        too_much = torch.ones(4 * MB, device=other.device).to(site.device)
        with pytest.raises(fp.QuotaExceeded):
            too_much[-1].item()
        assert [each[-1].item() for each in held] == [3] * 11
        return held

    with contextlib.closing(cluster.connect()) as session, faults(cluster, DEADLY) as counts:
        for _ in for_a_while():
            try:
                fill(session)
                counts["refused"] += 1
            except LOSSES:
                counts["lost"] += 1
                time.sleep(0.2)
            for site in cluster.site_names:
                session.reopen(site)
    assert within(30, lambda: is_empty(cluster))
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(2)]
        held = [fill(session) for session in sessions]
        assert within(5, lambda: cluster.stats("site-00").bytes >= 8 * MB * sum(map(len, held)))


@pytest.mark.parametrize("fault", ["cut", "pause", "restart"])
def test_a_revocation_made_during_a_fault_holds_after_it(cluster, fault):
    name = f"revoked-{fault}"
    cluster.grant("site-00", DATASET, name, release="aggregates")
    with contextlib.closing(cluster.connect(name)) as session:
        site, other, _ = session.sites.values()
        mean = site.dataset(DATASET)["scans"].mean(0)
        send = fp.plan(lambda value: (value * 2).to(other.device))
        for _ in range(4):
            send(mean).cpu()
        assert send.replays
        site.save(name, {"mean": mean})
        token = fp.share(mean)
        {"cut": cluster.cut, "pause": cluster.pause, "restart": cluster.kill}[fault]("site-00")
        cluster.revoke("site-00", DATASET, name)
        time.sleep(5)
        if fault == "restart":
            cluster.restart("site-00")
            session.reopen(site)
        else:
            queued = [fp.fetch(each) for each in (mean, mean.to(other.device), send(mean))]
            cluster.reset("site-00")
            cluster.heal() if fault == "cut" else cluster.resume("site-00")
            for attempt in [*(each.result for each in queued), lambda: session.adopt(token)]:
                with pytest.raises((fp.AccessDenied, fp.ReleaseRefused)):
                    attempt()
        for dataset in (DATASET, name):
            with pytest.raises(fp.AccessDenied):
                site.dataset(dataset)


def make_trainer(session, **settings):
    torch.manual_seed(0)
    layers = [torch.nn.Linear(FEATURES, 640), torch.nn.Dropout(), torch.nn.Linear(640, 640)]
    return fp.Trainer(
        session,
        torch.nn.Sequential(*layers, torch.nn.ReLU(), torch.nn.Linear(640, CLASSES)),
        DATASET,
        loss=lambda model, batch: F.cross_entropy(model(batch["scans"]), batch["labels"]),
        optimizer=lambda model: torch.optim.AdamW(model.parameters()),
        **settings,
    )


@pytest.mark.parametrize("where", ["researcher", "sites"])
def test_training_through_random_kills_ends_with_the_bits_of_an_unbroken_run(
    cluster, tmp_path, where
):
    steps = int(4 * SECONDS)
    checkpoint = tmp_path / "run" if where == "researcher" else "run"

    def train(**settings):
        with contextlib.closing(cluster.connect()) as session:
            trainer = make_trainer(session, **settings)
            trainer.fit(steps, progress=False)
            return trainer.model().state_dict()

    expected, found = train(), None
    saving = {"checkpoint": checkpoint, "checkpoint_at": where, "checkpoint_every": 3}
    with faults(cluster, DEADLY, gap_s=1) as counts:
        for _ in for_a_while():
            try:
                found = train(**saving)
                break
            except LOSSES:
                counts["lost"] += 1
                time.sleep(0.2)
    found = found or train(**saving)
    assert all(torch.equal(found[key], value) for key, value in expected.items())
