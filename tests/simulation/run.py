"""One seed: a random world, random programs and random faults, held against every checker."""

import collections
import contextlib
import random
import types
import warnings

import torch

import farpoint as fp
from farpoint.client import generators
from farpoint.client.plans import PlanWarning
from farpoint.client.transport import stream
from farpoint.site import orders
from farpoint.site.door import link_shares, peers, site_link
from farpoint.site.executor import replies
from farpoint.wire import compression, limits, window
from tests.simulation import checkers, held, program
from tests.simulation.client import Died
from tests.simulation.disk_faults import DiskFaults
from tests.simulation.faults import Faults
from tests.simulation.world import World

SMALL_LIMITS = (
    [(limits, "UPLOAD_PIECE_BYTES", 24)],
    [(window, "CHUNK_BYTES", 200), (window, "_BYTES_MIN", 800)],
    [(window, "_THIN_BYTES", 60)],
    [(replies, "VALUE_PIECE_BYTES", 24)],
    [(stream, "WORK_MIN", 8)],
    [(limits, "CREDIT_BYTES", 1500)],
    [(replies, "CREDIT_BYTES", 400), (orders, "DRAINED_EVERY_BYTES", 100)],
    [(limits, "DEFINITIONS_MAX", 12)],
)
"""With these, tensors of 64 bytes go in pieces, fill windows and run out of credit."""


def run_seed(seed, has_disk_faults=False):
    """Raises a `Violation`, or gives counts of what happened."""
    rng = random.Random(seed)
    quota_bytes = rng.choices((limits.MIB, 600, 6500), (18, 1, 1))[0]
    # Drawn apart, so that a seed's other choices stay as they were.
    site_bytes = random.Random(f"room {seed}").choice((limits.GIB, 2 * quota_bytes))
    world = World(
        seed,
        sites=rng.choice((2, 2, 3)),
        one_way_s=rng.choice((0.001, 0.01, 0.04)),
        jitter_s=rng.choice((0.0, 0.01, 0.05)),
        split_share=rng.choice((0.0, 0.1, 0.4)),
        sessions_per_executor=rng.choice((1, 8)),
        session_memory_bytes=quota_bytes,
        memory_bytes=site_bytes,
        cache_bytes=1 if has_disk_faults and seed % 2 else limits.MIB,
    )
    shared = types.SimpleNamespace(tokens=[], saves={}, counts=collections.Counter())
    shared.has_small_quota = quota_bytes < limits.MIB
    with world, warnings.catch_warnings():
        warnings.simplefilter("ignore", PlanWarning)
        began = world.now
        for group in SMALL_LIMITS:
            for module, name, value in group if rng.random() < 0.3 else ():
                world.patch(module, name, value)
        if (links_rng := random.Random(f"links {seed}")).random() < 0.4:
            _crowd_links(world, links_rng)
        world.patch(torch, "initial_seed", lambda: seed)
        world.patch(generators, "seed_for_a_session", lambda: seed)
        names = ["ada", "ada#2", "ada#3"][: rng.choice((1, 1, 2, 2, 3))]
        programs = {
            client: program.Program(world, client, rng, shared)
            for client in map(world.connect, names)
        }
        faults = Faults(
            world,
            random.Random(f"faults {seed}"),
            lambda c: set(programs[c].streams),
            random.Random(f"folders {seed}"),
        )
        world.observers.append(
            checkers.EarlyFrees(lambda: [key for each in programs.values() for key in each.named()])
        )
        if has_disk_faults:
            disks = DiskFaults(world, random.Random(f"disks {seed}"), faults.kept_store)
        holds = random.Random(f"held {seed}").random() < 0.3
        _play(world, list(programs.values()), faults, rng, has_disk_faults, holds)
        _finish(world, list(programs.values()), shared)
        _check_saves(world, shared.saves, faults)
    shared.counts.update(faults.injected, seconds=world.now - began, events=world.clock.events)
    shared.counts.update(old_folders=faults.rolled_back)
    shared.counts.update(disks.counts if has_disk_faults else {})
    return shared.counts


def _crowd_links(world, rng):
    """Every link counts as full, so that tensors of 64 bytes take turns and wait for grants."""
    bytes_s, allowances = rng.choice((1e5, 1e7)), rng.sample((None, 60, 150, 400, 2000), 2)
    world.patch(link_shares.LinkShares, "bytes_s", bytes_s)
    world.patch(link_shares, "_TURN_BYTES", (1, rng.choice((90, 1000))))
    world.patch(link_shares, "_TINY_BYTES", 30)
    world.patch(site_link.SiteLink, "_allowance_bytes", lambda _: rng.choice(allowances))
    world.patch(peers, "_SIZE_CLASSES_BYTES", (16, 40))
    is_scarce = rng.random() < 0.5
    world.patch(site_link, "_is_scarce", lambda _: is_scarce)
    world.patch(compression, "_BYTES_MIN", 1)
    world.patch(compression, "_KEPT_MAX", rng.choice((1, 10)))


def _play(world, programs, faults, rng, uses_disk, holds):
    mixture = dict(program.COMMON)
    for group in program.OPTIONAL:
        mixture.update(group if rng.random() < 0.5 else {})
    mixture.update(program.ON_DISK if rng.random() < 0.12 else {})
    if uses_disk:
        mixture.update({action: 4 * weight for action, weight in program.ON_DISK.items()})
    mixture.update(program.PLANS if rng.random() < 0.25 else {})
    mixture.update(held.ACTIONS if holds else {})
    fault_share = rng.choice((0.0, 0.04, 0.08, 0.15))
    for action in rng.choices(list(mixture), list(mixture.values()), k=rng.randrange(10, 60)):
        if rng.random() < fault_share:
            faults.schedule()
        actor = rng.choice(programs)
        if actor.client.is_running:
            with contextlib.suppress(Died):
                actor.step(action)
    living = [each for each in programs if each.client.is_running]
    if program.Program.save in mixture and len(living) > 1 and rng.random() < 0.5:
        _hand_over(*rng.sample(living, 2), rng.choice(list(world.sites)), faults)


def _hand_over(dying, successor, name, faults):
    """A client dies with its save held up, and another saves the same name."""

    def last_save(actor):
        actor.save_at(name, lambda: faults.death_behind_a_cut(actor.client, name))

    def next_save(actor):
        actor.save_at(name)

    for actor, action in ((dying, last_save), (successor, next_save)):
        if actor.client.is_running:
            with contextlib.suppress(Died):
                actor.step(action)


def _finish(world, programs, shared):
    for actor in programs:
        world.wait(lambda client=actor.client: client.is_running or client.is_dead)
        if actor.client.is_running:
            with contextlib.suppress(Died):
                actor.finish()
    while world.now < world.calm_at:
        world.run(world.calm_at - world.now + 0.001)
    streams = set()
    for actor in programs:
        actor.drop_all()
        if not actor.client.is_dead:
            excuse = world.excuses.excuse
            streams |= {key for key, needs in actor.streams.items() if not excuse(needs)}
    checkers.check_dropped_objects_go(world, streams)
    world.close_sessions()
    checkers.check_nothing_is_left(world)


def _check_saves(world, saves, faults):
    for name, versions in saves.items():
        site = world.sites[name]
        site.lose_power()
        versions.check(_saved_at(site))
        checkers.check_no_internal_error(world)
        site.lose_power()
        must_survive = faults.roll_back(site, keep_data=False)
        found = _saved_at(site)
        if must_survive or found is not None:
            versions.check(found)
        else:
            # The site logs the dataset that it has lost.
            world.internal_errors.clear()


def _saved_at(site):
    try:
        return site.store.open("d").fields["x"].clone()
    except (fp.AccessDenied, fp.ObjectLost):
        return None
