"""Large transfers leave while a site still computes, with the same bits and no deadlock."""

import copy
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
import torch
import torch.nn.functional as F
from torch import nn

import farpoint as fp
from farpoint.client.plans.matching import overlap
from farpoint.client.transport.stream import Stream
from farpoint.training import averaging
from farpoint.wire import frames, limits
from farpoint.wire import instructions as ins
from farpoint.wire.limits import HOLD_S, MIB
from farpoint.wire.signature import Signature
from tests.plans.twins import WARM_CALLS, compare
from tests.training import one_machine


@pytest.fixture
def programs(monkeypatch):
    """By site, the names of the instructions in the last plan that it was given."""
    names, add = {}, Stream.add

    def watch(stream, instruction, note):
        if isinstance(instruction, ins.Register):
            signatures = {
                x.number: frames.Decoder(Signature)(x.signature) for x in note.definitions
            }
            names[stream.site] = [
                signatures[x.definition].operation if isinstance(x, ins.Call) else type(x).__name__
                for x in frames.Decoder(list[ins.PlanInstruction])(instruction.instructions)
            ]
        add(stream, instruction, note)

    monkeypatch.setattr(Stream, "add", watch)
    return names


def deep_network(width, depth):
    torch.manual_seed(0)
    middle = [each for _ in range(depth) for each in (nn.Linear(width, width), nn.Tanh())]
    return nn.Sequential(nn.Linear(12, width), nn.Tanh(), *middle, nn.Linear(width, 2))


def averaging_step(models, batches):
    optimizers = [torch.optim.AdamW(model.parameters()) for model in models]

    def step(rows):
        for model, batch in zip(models, batches, strict=True):
            F.cross_entropy(model(batch["scans"][rows]), batch["labels"][rows]).backward()
        means = fp.average([[each.grad for each in model.parameters()] for model in models])
        for model, optimizer, own in zip(models, optimizers, means, strict=True):
            for parameter, mean in zip(model.parameters(), own, strict=True):
                parameter.grad = mean
            optimizer.step()
            optimizer.zero_grad()

    return step


@pytest.fixture
def held_whole(monkeypatch):
    """On a busy machine a call can outlast its hold, and would be recorded in pieces."""
    monkeypatch.setattr(limits, "HOLD_S", math.inf)


@pytest.fixture(scope="session")
def wards(cluster):
    """The dataset lasts as long as the cluster."""
    one_machine.add_wards(cluster, "overlap-wards")
    return "overlap-wards"


def batches_at(session, wards):
    return [dict(site.dataset(wards)) for site in session.sites.values()]


@pytest.mark.parametrize("is_skipped", [True, False])
def test_gradients_leave_and_updates_begin_during_the_backward_pass(
    session, wards, programs, held_whole, is_skipped
):
    model, sites = deep_network(512, 40), session.sites
    remote, local = fp.replicate(model, sites.values()), [copy.deepcopy(model) for _ in sites]
    body = averaging_step(remote, batches_at(session, wards))
    step = fp.plan(body if is_skipped else lambda rows: hasattr(rows, "shape") and body(rows))
    expected = averaging_step(local, list(map(one_machine.scans_of, sites)))
    for first in range(WARM_CALLS):
        step(torch.arange(16) + first)
        expected(torch.arange(16) + first)
    assert bool(step.skips) == is_skipped
    for got, value in zip(remote[-1].parameters(), local[0].parameters(), strict=True):
        assert torch.equal(got.cpu(), value)
    for names in programs.values():
        layers = [at for at, name in enumerate(names) if name == "tanh_backward.default"]
        assert len(layers) == 41
        assert names.index("Send") < layers[8]
        assert names.index("addcdiv_.default") < layers[-1]


def test_a_small_model_keeps_its_order(session, wards, programs, held_whole):
    models = fp.replicate(deep_network(64, 8), session.sites.values())
    step = fp.plan(averaging_step(models, batches_at(session, wards)))
    for _ in range(WARM_CALLS):
        step(torch.arange(16))
    assert step.skips and len(programs) == 3
    for names in programs.values():
        assert "tanh_backward.default" not in names[names.index("Send") :]
        assert "addcdiv_.default" not in names[: names.index("Send")]


@pytest.fixture
def as_if_large(monkeypatch, held_whole):
    monkeypatch.setattr(overlap, "SENT_BYTES_MIN", 1)
    monkeypatch.setattr(overlap, "LAG_BYTES", 64)
    monkeypatch.setattr(overlap, "AHEAD_BYTES_MAX", 200)
    monkeypatch.setattr(averaging, "PIECE_BYTES", 400)


def test_the_gate_judges_each_piece_that_leaves_early(session, wards, as_if_large, programs):
    models = fp.replicate(deep_network(16, 4), session.sites.values())
    step = fp.plan(averaging_step(models, batches_at(session, wards)))
    for first in range(WARM_CALLS):
        step(torch.arange(16) + first)
    skips, names = step.skips, programs["site-00"]
    assert "tanh_backward.default" in names[names.index("Send") :]
    step(torch.zeros(16, dtype=torch.int64))
    assert step.skips == skips + 1
    for parameter in models[1].parameters():
        with pytest.raises(fp.ReleaseRefused):
            parameter.cpu()


@pytest.mark.parametrize("seed", range(16))
def test_random_programs_that_compute_before_they_transfer(devices, as_if_large, monkeypatch, seed):
    choices = random.Random(seed)
    monkeypatch.setattr(overlap, "LAG_BYTES", choices.choice([1, 64, 200]))
    # Some sites then keep their order, while others change theirs.
    monkeypatch.setattr(overlap, "SENT_BYTES_MIN", choices.choice([1, 1, 500]))
    script = [[choices.randrange(1000) for _ in range(3)] for _ in range(120)]

    def program(plan):
        state = [torch.randn(8).to(device) for device in devices * 2]

        @plan
        def step():
            values = list(state)
            for number, (kind, one, other) in enumerate(script):
                is_local = number < 40
                a = values[one % len(values)]
                peers = [each for each in values if not is_local or each.device == a.device]
                b = peers[other % len(peers)]
                match kind % 6:
                    case 0 | 1:
                        values.append((a + b.to(a.device)).tanh())
                    case 2:
                        a.copy_(b.to(a.device).sin())
                    case 3:
                        a[2:].add_(torch.rand(6, device=a.device))
                    case 4:
                        values.append(torch.cat([a[:4], a[4:]]).to(b.device))
                    case 5 if not is_local:
                        values.append((a.to(b.device) * b).to(a.device))
            return values[-8:]

        return [step() for _ in range(WARM_CALLS)], state

    assert compare(program).replays == WARM_CALLS - 1


def test_a_long_exchange_does_not_flood_a_site_that_has_stalled():
    cluster = fp.LocalCluster(sites=2, session_memory_bytes=40 * MIB)
    with cluster, cluster.connect() as session:
        ones = [torch.ones(MIB, device=site.device) for site in session.sites.values()]
        totals = [torch.zeros_like(each) for each in ones]

        @fp.plan
        def step():
            for _ in range(40):
                arrivals = [ones[1 - at].to(totals[at].device) for at in (0, 1)]
                for total, arrival in zip(totals, arrivals, strict=True):
                    total.add_(arrival)

        busy = torch.ones(1500, 1500, device=ones[1].device)
        for _ in range(WARM_CALLS):
            for _ in range(6):
                busy @ busy
            step()
        assert [total.min().item() for total in totals] == [40 * WARM_CALLS] * 2
        assert step.replays


@pytest.mark.parametrize(("slow_calls", "calls"), [(1, 5), (3, 26)])
def test_a_plan_that_was_slow_at_first_is_held_whole(devices, programs, slow_calls, calls):
    ones = torch.ones(4, device=devices[0])

    @fp.plan
    def step(is_slow):
        total = ones
        for _ in range(600):
            total = total + ones
            time.sleep(is_slow * 4 * HOLD_S / 600)
        return total

    for call in range(calls):
        assert step(call < slow_calls)[0].item() == 601
    assert len(programs["site-00"]) == 600


@pytest.mark.parametrize("computes_first", [False, True])
def test_nor_one_that_stalls_in_the_middle_of_it(computes_first):
    """Its peer then runs ahead of its sends, which are themselves ahead of its reads."""

    def stutter(executor):
        while not done.wait(0.01):
            executor.suspend()
            done.wait(0.15)
            executor.resume()

    cluster, done = fp.LocalCluster(sites=2, session_memory_bytes=40 * MIB), threading.Event()
    with cluster, cluster.connect() as session, ThreadPoolExecutor(1) as pool:
        ones = [torch.ones(MIB, device=site.device) for site in session.sites.values()]
        totals = [torch.zeros_like(each) for each in ones]
        session.synchronize()

        @fp.plan
        def step():
            for total in totals * 2 * computes_first:
                total.mul_(1)
            for _ in range(40):
                arrivals = [ones[1 - at].to(totals[at].device) for at in (0, 1)]
                for total, arrival in zip(totals, arrivals, strict=True):
                    total.add_(arrival)

        pool.submit(stutter, psutil.Process(*cluster.executor_pids("site-00")))
        try:
            for _ in range(3):
                step()
            assert [total.min().item() for total in totals] == [120] * 2
        finally:
            done.set()
