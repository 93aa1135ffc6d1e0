"""Mechanisms that only repetition or a crowd brings into play, under faults."""

import contextlib
import functools
import itertools
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import farpoint as fp
from farpoint.training import averaging
from farpoint.wire.caller import Caller
from tests.history.programs import digest, noise
from tests.history.reference import Local
from tests.history.test_beyond_the_run import (
    DEADLY,
    HARMLESS,
    LOSSES,
    SECONDS,
    SEED,
    cluster,
    faults,
    for_a_while,
    is_empty,
    make_trainer,
)
from tests.system.helpers import MB, start_client, within

__all__ = ["cluster"]

either_kind = pytest.mark.parametrize("kinds", [HARMLESS, DEADLY], ids=["harmless", "deadly"])
CROWDS = ((1, 1, 1), (256, 1, 256), (1, 256, 256), (256, 128, 128), (256, 256, 256))
"""They give all to all, each of two single summers, two summers and three."""


@contextlib.contextmanager
def repeating(*actions):
    """Each runs again and again on a thread of its own."""
    stopped = threading.Event()

    def repeat(action):
        while not stopped.is_set():
            action()

    with ThreadPoolExecutor(len(actions)) as pool:
        running = [pool.submit(repeat, action) for action in actions]
        try:
            yield
        finally:
            stopped.set()
        for each in running:
            each.result()


@pytest.fixture
def changing_crowds(cluster, monkeypatch):
    """What clients have heard of the links changes at any moment, where no guard can see it."""
    chance, heard = random.Random(SEED), dict.fromkeys(cluster.site_names, 1)

    def change():
        time.sleep(chance.choice([0.002, 0.05, 0.5]))
        heard.update(zip(cluster.site_names, chance.choice(CROWDS), strict=True))

    sharers = property(lambda caller: heard[caller._site], lambda *_: None)
    monkeypatch.setattr(Caller, "link_sharers", sharers, raising=False)
    with repeating(change):
        yield


def mixing_step(states, mean):
    """Products of means, since those show a mean's alignment as well as its values."""

    def step(shift):
        columns = [mean(column, [1, 2, 5]) for column in zip(*states, strict=True)]
        for own, means in zip(states, zip(*columns, strict=True), strict=True):
            for state, each in zip(own, means, strict=True):
                state.mul_(0.5).add_((each @ state).sin()).add_(shift)
        return [own[-1] * 1 for own in states]

    return step


@either_kind
def test_means_are_right_or_lost_while_their_route_changes(cluster, changing_crowds, kinds):
    routes = Counter()
    chance, excused = random.Random(SEED), LOSSES if kinds is DEADLY else ()

    def run(session, counts):
        local = [[noise(chance.getrandbits(32), n, n) for n in (3, 101)] for _ in range(3)]
        sites = zip(local, session.sites.values(), strict=True)
        remote = [[state.to(site.device) for state in own] for own, site in sites]
        step = fp.plan(mixing_step(remote, lambda *given: fp.average(*given)))
        reference, homes = mixing_step(local, Local().mean), [own[0].device for own in remote]
        for _ in itertools.islice(for_a_while(), 40):
            owed = []
            for shift in (chance.random() for _ in range(chance.randint(1, 6))):
                route, replays = averaging.summers_of(homes, 4 * (3**2 + 101**2)), step.replays
                owed += zip(map(fp.fetch, step(shift)), reference(shift), strict=True)
                routes[route] += step.replays - replays
            for future, value in owed:
                with contextlib.suppress(excused):
                    assert digest(future.result(60)) == digest(value)
                    counts["right"] += 1
            session.synchronize()

    with contextlib.closing(cluster.connect()) as session, faults(cluster, kinds) as counts:
        for _ in for_a_while():
            try:
                run(session, counts)
            except excused:
                counts["lost"] += 1
                time.sleep(0.2)
                for site in cluster.site_names:
                    session.reopen(site)
    assert within(30, lambda: is_empty(cluster))
    print("replays by their summers", dict(routes))
    assert excused or len(+routes) > 1


@pytest.mark.parametrize(("average_every", "where"), [(1, "researcher"), (3, "sites")])
def test_training_has_one_result_whatever_the_routes_and_kills(
    cluster, tmp_path, request, average_every, where
):
    def train(**saving):
        with contextlib.closing(cluster.connect()) as session:
            trainer = make_trainer(session, average_every=average_every, **saving)
            trainer.fit(60, progress=False)
            return trainer.model().state_dict()

    def check(number):
        name = f"run-{number}"
        checkpoint = name if where == "sites" else tmp_path / name
        found = train(checkpoint=checkpoint, checkpoint_at=where, checkpoint_every=9)
        assert all(torch.equal(found[key], value) for key, value in expected.items())

    expected = train()
    request.getfixturevalue("changing_crowds")
    with faults(cluster, DEADLY, gap_s=1) as counts:
        for _ in for_a_while():
            try:
                check(counts["finished"])
                counts["finished"] += 1
            except LOSSES:
                counts["lost"] += 1
                time.sleep(0.2)
    check(counts["finished"])


SCALARS = (0, 1, 2, 0.0, -0.0, 1.0, 0.5, True, False)
CALLS = (
    lambda a, b, s: a * s,
    lambda a, b, s: torch.add(a, b, alpha=s + 0).sin(),
    lambda a, b, s: (a @ b).tanh(),
    lambda a, b, s: a.t().cos(),
    lambda a, b, s: a.add_(b.tanh()),
    lambda a, b, s: a[int(s)].sub_(b[:, 1].cos()).expand(8, 8) * 1,
    lambda a, b, s: torch.where(a > s, a, b).clamp(min=s - 1),
    lambda a, b, s: ((a > 0).long() * s).sum(int(s) % 2, keepdim=True) + b,
)


@either_kind
def test_repeated_calls_from_many_threads_are_right_or_lost(cluster, kinds):
    excused, interval_s = LOSSES if kinds is DEADLY else (), sys.getswitchinterval()
    seeds, recovering = itertools.count(SEED << 20), threading.Lock()

    def run(session, counts):
        chance = random.Random(seed := next(seeds))
        site = session.sites[chance.choice(cluster.site_names)]
        local = [noise(seed + index, 8, 8) for index in range(4)]
        try:
            remote = [value.to(site.device) for value in local]
            for _ in range(300):
                call, scalar = chance.choice(CALLS), chance.choice(SCALARS)
                a, b = chance.sample(range(4), 2)
                for values in (local, remote):
                    values[a] = call(values[a], values[b], scalar)
            found = [digest(future.result(60)) for future in [*map(fp.fetch, remote)]]
            assert found == [*map(digest, local)], f"seed {seed}"
            counts["right"] += 1
        except excused:
            counts["lost"] += 1
            with recovering:
                try:
                    site.datasets()
                except excused:
                    time.sleep(0.1)
                    session.reopen(site)

    with contextlib.ExitStack() as stack:
        stack.callback(sys.setswitchinterval, interval_s)
        sys.setswitchinterval(1e-5)
        session = stack.enter_context(contextlib.closing(cluster.connect()))
        counts = stack.enter_context(faults(cluster, kinds))
        with repeating(*[functools.partial(run, session, counts)] * 4):
            time.sleep(SECONDS)
    assert excused or counts["right"]
    assert within(30, lambda: is_empty(cluster))


HOLDERS = """
    import gc, itertools, threading, types

    def in_a_list(x):
        cycle = [x]
        cycle.append(cycle)
        return cycle

    def in_a_closure(x):
        def again():
            return again, x
        return again

    def in_a_class(x):
        return type("Holder", (), {"x": x})

    def in_a_module(x):
        module = types.ModuleType("unlisted")
        module.me, module.x = module, x
        return module

    def in_a_generator(x):
        def run(cycle):
            yield x
        cycle = []
        cycle.append(run(cycle))
        next(cycle[0])
        return cycle

    def in_a_traceback(x):
        try:
            raise KeyError
        except KeyError as error:
            kept = error
        return kept

    def in_itself(x):
        view = x[1:]
        view.me = view
        return view

    def in_a_graph(x):
        return in_a_list(x.requires_grad_().sin().sum())

    def in_a_plan(x):
        step = fp.plan(lambda: x.add_(1).sum())
        for _ in range(4):
            step()
        return in_a_list(step)

    def work(step):
        model = torch.nn.Linear(8, 8).to(site.device)
        optimizer, x = torch.optim.AdamW(model.parameters()), torch.ones(8, device=site.device)

        @step
        def train():
            optimizer.zero_grad()
            loss = model(x).sum()
            loss.backward()
            optimizer.step()
            return loss.detach()

        while True:
            [train() for _ in range(10)][-1].item()

    for step in (fp.plan, lambda function: function):
        threading.Thread(target=work, args=(step,), daemon=True).start()
    gc.disable()
    while True:
        held = globals()[input()](torch.ones(4 << 20, device=site.device))
        torch.ones(1, device=site.device).item()
        print("held", flush=True)
        input()
        del held
        print("dropped", flush=True)
"""
WAYS = ("a_list", "a_closure", "a_class", "a_module", "a_generator", "a_traceback", "itself")
WAYS += ("a_graph", "a_plan")


def test_a_busy_clients_cycles_of_every_kind_go_within_5_s_under_resets(cluster):
    chance, delays_s = random.Random(SEED), {}

    def tell(line, answer):
        print(line, file=client.stdin, flush=True)
        assert client.stdout.readline() == f"{answer}\n", client.stderr.read()

    def is_held():
        return cluster.stats("site-00").bytes >= 16 * MB

    with start_client(cluster, HOLDERS) as client, faults(cluster, ["reset"], gap_s=1):
        try:
            for way in chance.sample(WAYS, min(len(WAYS), int(SECONDS / 3))):
                tell(f"in_{way}", "held")
                # Long enough, at times, for the search to have found a path to it.
                time.sleep(chance.uniform(0, 4))
                assert within(2, is_held), way
                tell("", "dropped")
                began = time.monotonic()
                assert within(5, lambda: not is_held()), way
                delays_s[way] = round(time.monotonic() - began, 1)
        finally:
            client.kill()
    print(delays_s)
    assert within(30, lambda: is_empty(cluster))
