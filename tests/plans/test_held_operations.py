"""What a call issues is held back. No wait, thread, cut, failure or quota may show that."""

import itertools
import random
import threading

import pytest
import torch

import farpoint as fp
from farpoint.client.dispatch import calls as dispatch_calls
from farpoint.cluster import LocalCluster
from tests.plans.twins import WARM_CALLS, compare

FLOATS_A_MIB = 1 << 18


def outcome(action, *args):
    try:
        result = action(*args)
        return result.cpu() if isinstance(result, torch.Tensor) else result
    except fp.FarpointError as error:
        return type(error).__name__


def test_a_reading_thread_a_fetch_and_a_wait_see_all_that_came_before(session, devices):
    def program(plan):
        x, seen = torch.zeros(2, device=devices[0]), []

        @plan
        def step():
            y = x.add_(1).to(devices[1]) * 2
            reader = threading.Thread(target=lambda: seen.append((y.tolist(), x.tolist())))
            reader.start()
            reader.join()
            fetch = fp.fetch(x.mul_(2))
            x.sub_(1)
            session.synchronize()
            seen.append(fetch.result())

        for _ in range(WARM_CALLS):
            step()
        return seen

    assert compare(program).replays == WARM_CALLS - 1


def test_a_call_that_stalls_is_sent_and_goes_on(cluster, session, devices):
    x = torch.zeros(2, device=devices[0])

    @fp.plan
    def step(stall):
        y = x.add_(1).to(devices[1])
        stall()
        return x.add_((y * 2).to(devices[2]).to(devices[0]))

    def wait_for_the_arrival():
        tick = threading.Event()
        for _ in range(600):
            if cluster.stats("site-01").objects:
                return
            tick.wait(0.05)
        pytest.fail("the held transfer was never sent")

    for _ in range(3):
        step(int)
    session.synchronize()
    assert step(wait_for_the_arrival).tolist() == [120, 120]
    assert step(int).tolist() == [363, 363]


def test_a_call_with_more_transfers_than_can_be_held(devices):
    def program(plan):
        x = torch.zeros(3 * FLOATS_A_MIB, device=devices[0])

        @plan
        def step(given):
            y = x.add_(given.to(devices[0]))
            for turn in range(1, 10):
                y = y.to(devices[turn % 3]) + 1
            return y.max()

        return [step(torch.full(x.shape, float(number))) for number in range(WARM_CALLS)]

    # Which pointers outlive a cut depends on when their frees come, so not every call repeats.
    assert compare(program).replays >= WARM_CALLS // 2


def test_a_failure_whose_result_is_dropped_is_reported_all_the_same(session, device):
    def program(plan):
        x, seen = torch.ones(4, device=device), []
        step = plan(lambda rows: (x[rows], x + 1)[1])
        for number in range(WARM_CALLS):
            step(torch.tensor([number % 4, 99 * (number in (2, 8))]))
            seen.append(outcome(session.synchronize))
        assert seen.count("OperationFailed") == 2
        return seen

    assert compare(program).skips


def test_what_came_before_an_interrupt_is_sent(devices):
    def program(plan):
        x, kept = torch.zeros(2, device=devices[0]), []

        @plan
        def step(is_interrupted):
            kept.append(x.add_(1).to(devices[1]))
            if is_interrupted:
                raise KeyboardInterrupt
            x.mul_(2)

        for _ in range(4):
            step(False)
            with pytest.raises(KeyboardInterrupt):
                step(True)
        return kept, x

    assert compare(program).replays == 6


def test_seeds_and_saved_generators_keep_their_place_among_transfers(devices):
    def program(plan):
        here, there, far = devices

        @plan
        def step(number):
            total = torch.rand(2, device=here) + torch.rand(2, device=there).to(here)
            if number % 3 == 0:
                torch.manual_seed(number)
            with torch.random.fork_rng(devices=[here.index], device_type=here.type):
                total += torch.rand(2, device=here)
            return (total + torch.rand(2, device=here)).to(far)

        return [step(number) for number in range(9)]

    assert compare(program).replays >= 6


def test_views_that_come_to_overlap(device):
    def program(plan):
        x, chance = torch.randn(40_000).to(device), random.Random(0)

        @plan
        def step(starts):
            a, b, c = (x[start : start + 9000] for start in starts)
            doubled = a * 2
            b.add_(doubled).mul_(0.25)
            total = c + doubled
            a.sub_(1)
            return (total * b).sum()

        starts = [chance.choices([0, 0, 4, 5000, 20_000, 30_000], k=3) for _ in range(40)]
        return [step(each) for each in [[0, 10_000, 20_000]] * WARM_CALLS + starts]

    assert compare(program).recordings == 1


def test_a_session_that_is_closed_inside_a_call(cluster):
    def program(plan):
        with cluster.connect() as session:
            x = torch.zeros(2, device=session.sites["site-00"].device)
            step = plan(lambda closes: (x.add_(1), closes and session.close(), x + 1)[2])
            return [outcome(step, number == 5) for number in range(8)]

    assert compare(program).replays >= 4


def test_a_site_that_is_killed_inside_a_call_spares_the_others(make_cluster):
    cluster = make_cluster(sites=3, rtt_ms=0)
    session = cluster.connect()
    here, there, far = (site.device for site in session.sites.values())
    x, z = torch.zeros(2, device=here), torch.zeros(2, device=far)

    @fp.plan
    def step(kills):
        mixed = x.add_(1).to(there) + z.to(there)
        if kills:
            cluster.kill("site-02")
        return mixed, x * 2, x.to(there) + 1

    for _ in range(4):
        step(False)
    assert step.replays == 3
    mixed, *spared = step(True)
    assert [each.tolist() for each in spared] == [[10, 10], [6, 6]]
    # The call may have been cut before the kill, and then the value had left.
    assert isinstance(value := outcome(mixed.cpu), str) or value.tolist() == [5, 5]
    outcome(session.close)


def _replace_one_by_one(here, there):
    weights = [torch.ones(4 * FLOATS_A_MIB, device=here) for _ in range(10)]

    def step():
        for index in range(len(weights)):
            weights[index] = weights[index] + 1
        return weights[-1].max()

    return step


def _drop_and_make(here, there):
    held = [torch.ones(40 * FLOATS_A_MIB, device=here)]

    def step():
        largest = held.pop().max()
        held.append(largest.expand(40 * FLOATS_A_MIB) + 1)
        return held[0].max()

    return step


def _temporaries(here, there):
    x = torch.ones(10 * FLOATS_A_MIB, device=here)
    return lambda: sum((x * factor).flip(0).max() for factor in range(8))


def _gradient(here, there):
    weight = torch.ones(24 * FLOATS_A_MIB, device=here, requires_grad=True)

    def step():
        weight.grad = None
        weight[:4].sum().backward()
        return weight.grad.max()

    return step


def _arrivals(here, there):
    x, ballast = torch.ones(FLOATS_A_MIB, device=there), torch.ones(61 * FLOATS_A_MIB, device=here)
    return lambda: sum((x * factor).to(here).max() for factor in range(8)) + ballast[0]


def _uploads(here, there):
    x, ballast = torch.ones(FLOATS_A_MIB // 4), torch.ones(62 * FLOATS_A_MIB, device=here)
    return lambda: sum((x * factor).to(here).max() for factor in range(16)) + ballast[0]


@pytest.fixture(scope="module")
def small_cluster():
    with LocalCluster(sites=2, rtt_ms=0, session_memory_bytes=64 << 20) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "prepare", [_replace_one_by_one, _drop_and_make, _temporaries, _gradient, _arrivals, _uploads]
)
def test_what_fits_the_quota_op_by_op_fits_as_a_plan(small_cluster, prepare):
    def program(plan):
        with small_cluster.connect() as session:
            step = plan(prepare(*(site.device for site in session.sites.values())))
            return [step().item() for _ in range(WARM_CALLS)]

    compare(program)


def test_a_call_still_matches_after_the_clients_caches_were_emptied(device, monkeypatch):
    x, calls = torch.ones(7, 3, device=device), itertools.count()
    step = fp.plan(lambda: (next(calls), x.exp().exp().exp())[1])
    step()
    monkeypatch.setattr(dispatch_calls, "RECIPES_MAX", 0)
    for size in range(1, 9):
        x.new_ones(size, 11).exp()
        assert torch.equal(step().cpu(), torch.ones(7, 3).exp().exp().exp())
    assert (step.recordings, step.replays) == (1, 8)


def test_the_calls_around_a_setting_that_is_always_new_are_replayed(device):
    def program(plan):
        x = torch.randn(8, 5).to(device)

        @plan
        def step(rate):
            hidden = (x.tanh() + 1).sqrt().sin().exp()
            return torch.nn.functional.dropout(hidden, rate).cos().abs().neg().sum(0)

        return [step(number / 40) for number in range(1, 21)]

    assert compare(program).replays >= 14
