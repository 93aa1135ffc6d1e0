"""The mixed benchmark's draw, and its shares and optimum on cases that are worked by hand."""

import math
from collections import Counter

import msgspec
import pytest
import torch

from benchmarks.consortium.mixed import (
    cores,
    costs,
    load,
    models,
    outcomes,
    shares,
    training,
    worker,
)
from benchmarks.consortium.mixed.shares import Demand

ONCE = range(1)


@pytest.fixture(scope="module", params=[0, 1])
def mix(request):
    return load.draw(40, 300, 60, request.param)


def demand(alone=1000.0, present=ONCE, judged=None, **uses):
    return Demand(alone, list(uses.items()), present, judged or present)


def job(**changes):
    return msgspec.structs.replace(load.draw(2, 1, 20, 0).researchers[0], **changes)


def test_the_draw_keeps_to_its_ranges(mix):
    jobs = mix.researchers
    kinds = Counter(each.model for each in jobs)
    assert kinds.pop(models.HEAVY) == 2
    assert len(kinds) >= 8
    assert 148 <= sum(each.uses_trainer for each in jobs) <= 152
    assert {len(set(each.sites)) for each in jobs} == set(range(2, 9))
    assert 0.6 <= mix.zipf <= 1
    assert mix.sessions()[0] > 3 * mix.sessions()[39]
    sizes = sorted(each.mean_bytes for each in jobs)
    assert 1e3 <= sizes[0] < 3e3
    assert 5e6 < sizes[-1] <= 1e7
    intervals = sorted(each.average_every for each in jobs)
    assert intervals[0] == 1
    assert 80 < intervals[-1] <= 100
    links = Counter(mix.mbit_s)
    assert 40 / 5 <= links[100] <= 40 / 3
    assert links[1000] > 20
    assert links[10_000] == 4
    for habit in ("reads_loss", "checkpoint_every", "schedule", "max_grad_norm"):
        assert 30 < sum(bool(getattr(each, habit)) for each in jobs) < 270
    by_hand = [each for each in jobs if not each.uses_trainer]
    assert all(each.epoch_records % each.batch >= load.MIN_RECORDS for each in by_hand)


def test_researchers_come_and_go_and_all_are_judged(mix):
    jobs = mix.researchers
    assert sum(each.arrives == mix.stampede for each in jobs) >= 100
    assert sum(each.leaves < mix.periods for each in jobs) >= 50
    for each in jobs + load.draw(4, 24, 20, 0).researchers:
        assert each.judged
        assert each.leaves <= mix.periods


def test_every_kind_is_checked(mix):
    checked = sorted(each.model for each in mix.researchers if each.is_checked)
    assert checked == sorted(models.ALL_KINDS)


def test_the_seed_fixes_the_draw_and_the_sizes():
    first, again, other = (load.draw(4, 10, 20, seed) for seed in (1, 1, 2))
    assert msgspec.json.decode(msgspec.json.encode(first), type=load.Mix) == again
    pairs = zip(first.researchers, other.researchers, strict=True)
    assert sum(one.sizes != two.sizes for one, two in pairs) >= 8


@pytest.mark.parametrize("seconds", [15, 22])
def test_a_window_that_cannot_judge_everyone_is_refused(seconds):
    with pytest.raises(SystemExit, match="multiple of 5, 20 or more"):
        load.draw(4, 10, seconds, 0)


def test_the_rate_alone_counts_steps_delay_and_bytes():
    mix = load.Mix([20, 40, 80, 20], [], [100, 1000, None, 1000], 1, 9, 5)
    machines = ["a", "b", "c", "d"]
    drawn = job(sites=[0, 1, 2, 3], average_every=10, mean_bytes=1_000_000, reads_loss=False)
    found = shares.demand(drawn, mix, machines, 0.005)
    # Ten steps take 50 ms, the delay 30, and 1.5 MB at 12.5 MB/s 120.
    assert found.alone == pytest.approx(10 / 0.2)
    links = {("link", site): 150_000 for site in range(4)}
    assert dict(found.uses) == dict.fromkeys(machines, 0.005) | links
    reader = shares.demand(msgspec.structs.replace(drawn, reads_loss=True), mix, machines, 0.005)
    assert reader.alone == pytest.approx(1 / 0.085)
    assert shares.demand(drawn, mix, machines, 0.005, client_s=0.1).alone == pytest.approx(10)


def test_an_equal_share_is_the_least_of_alone_cores_and_link():
    demands = [
        demand(cores=0.01, link=1),
        demand(cores=0.01, link=50),
        demand(cores=0.01, uncapped=1e9, alone=7),
        demand(cores=0.1, elsewhere=0.5),
    ]
    capacities = {"cores": 2, "link": 1000, "uncapped": math.inf, "elsewhere": 1}
    found = [each[0] for each in shares.equal_shares(demands, capacities)]
    assert found == pytest.approx([50, 10, 7, 2])


def test_a_share_follows_who_is_present():
    stayer = demand(cores=0.1, present=range(4), judged=range(1, 4))
    visitor = demand(cores=0.1, present=range(2, 3))
    stayer_rates, visitor_rates = shares.equal_shares([stayer, visitor], {"cores": 1})
    assert stayer_rates == pytest.approx({0: 10, 1: 10, 2: 5, 3: 10})
    assert visitor_rates == pytest.approx({2: 5})
    assert shares.judged_mean(stayer, stayer_rates) == pytest.approx(25 / 3)


def test_on_one_machine_each_session_is_owed_a_part():
    wide = Demand(1000, [("cores", 0.1)] * 3, ONCE, ONCE)
    demands = [wide, demand(cores=0.01)]
    assert [each[0] for each in shares.equal_shares(demands, {"cores": 4})] == [10, 100]
    # The narrow one keeps 0.8 of a core, and a step of the wide one takes 0.3 s.
    assert shares.best_for_slowest(demands, {"cores": 4}, 1) == pytest.approx(3.2 / 0.3)


@pytest.mark.parametrize(
    ("demands", "rank", "best"),
    [
        # The light one keeps 0.4 of the core.
        ([demand(cores=0.1), demand(cores=0.001)], 1, 6),
        # It can use only 0.1, and is guaranteed 0.08.
        ([demand(cores=0.1), demand(cores=0.001, alone=100)], 1, 9.2),
        # Nobody can be faster than alone.
        ([demand(cores=0.1, alone=3), demand(cores=0.001)], 1, 3),
        # Equal rates leave both above their guarantees.
        ([demand(cores=0.1), demand(cores=0.12)], 1, 1 / 0.22),
        # The heaviest and the lightest keep 0.8 of a third each, and the second gets the rest.
        ([demand(cores=1), demand(cores=0.1), demand(cores=0.001)], 2, (1 - 1.6 / 3) / 0.1),
        # The link binds before the core does.
        ([demand(cores=0.01, link=100), demand(link=1)], 1, 6),
        # The stayer has 10 in its period alone, so it keeps only its guarantee of 4 in the other.
        ([demand(cores=0.1, present=range(2)), demand(cores=0.1)], 1, 6),
    ],
)
def test_the_best_for_the_slowest(demands, rank, best):
    found = shares.best_for_slowest(demands, {"cores": 1, "link": 1000}, rank)
    assert found == pytest.approx(best, rel=1e-3)


def outcome(times, cores_rate, link_rate, **changes):
    """Of a researcher who connects at 101 s, and is judged from 125 s to 135 s."""
    completions = [(at, step, 0.0) for step, at in enumerate(times, 1)]
    record = worker.Record(job(**{"arrives": 0, "leaves": 7} | changes), 101, completions)
    rates = {"cores": cores_rate, ("link", 0): link_rate}
    return outcomes.Outcome(record, 100, 145, dict.fromkeys(range(7), rates))


def test_a_researcher_is_judged_only_in_their_own_periods():
    # Steps 6 to 8 count whole, and the last 6 s are a stall.
    found = outcome([104, 105, 106, 107, 108, 126, 127, 129, 140], 2, math.inf, average_every=2)
    assert (found.counted_rate, found.share, found.stall_s, found.bound) == (0.3, 2, 6, "cores")
    assert found.rate == pytest.approx((1 / 18 + 2 + 6 / 11) / 10)
    assert found.stall_over_limit == 2
    assert found.stalled_in_training
    found.record.evaluated_at.append(130)
    assert not found.stalled_in_training
    assert found.start_s == 7 - 2.5
    silent = outcome([], 1, math.inf)
    assert (silent.rate, silent.stall_s, silent.start_s) == (0, 10, 145 - 101 - 5)


@pytest.mark.parametrize("first_at", [101, 103, 106, 109])
def test_a_steady_rate_does_not_depend_on_where_the_window_cuts_its_rounds(first_at):
    # Four steps of 0.25 s, and then a mean of 8 s.
    times = [first_at + step / 4 + step // 4 * 8 for step in range(1, 20)]
    assert outcome(times, 4, 0.5, average_every=4).rate == pytest.approx(4 / 9)


def test_a_step_that_ends_after_the_load_earns_nothing():
    assert outcome([110, 146], 1, math.inf).rate == 0


def test_the_start_allows_for_the_models_upload():
    # At the link's share a mean, and so the model, takes 5 s. Five steps take 2.5 s.
    found = outcome([115] * 5, 10, 2, average_every=10, sites=[0, 1])
    assert found.start_s == pytest.approx(14 - 5 - 2.5)


def test_only_a_link_bound_job_follows_advice():
    bound, free = (outcome([], 10, rate, average_every=20) for rate in (10, 1000))
    advised = bound.advised_job()
    assert (advised.average_every, advised.average_bits) == (20, 4)
    assert advised.link_bytes == bound.job.link_bytes / 8
    assert free.advised_job() == free.job


def test_a_slower_machine_owes_fewer_steps():
    jobs = [job(name=name, sites=[0, 1], arrives=0, leaves=7) for name in "ab"]
    mix = load.Mix([0.001, 0.001], jobs, [None, None], 1, 7, 5)
    # The second cost was measured on a machine of half the speed.
    measured = {"a": costs.Cost(1, 1, 0, 1), "b": costs.Cost(2, 2, 0, 2)}

    def samples(probe_s):
        return [cores.Sample(at, 2, at / 2, at / 2, at, 0, 0, probe_s) for at in range(100, 140)]

    records = [worker.Record(each, 101) for each in jobs]
    machines = {"fast": samples(1), "slow": samples(4)}
    evidence = outcomes.Evidence(mix, 100, records, measured, list(machines), machines)
    found, _ = evidence.judge(plain=False)
    assert [(each.share, each.bound) for each in found] == [(pytest.approx(1 / 8), "slow")] * 2


def test_cores_are_counted_within_the_window():
    totals = [(0, 0, 0), (10, 80, 0), (20, 90, 50)]
    samples = [cores.Sample(at, 8, idle_s, used_s, 0, 0, 0, 1) for at, idle_s, used_s in totals]
    usage = cores.usage(samples, 10, 15)
    assert (usage.executors, usage.idle) == (5, 1)
    with pytest.raises(SystemExit, match="do not cover"):
        cores.usage(samples, 10, 25)


def test_the_check_notices_a_missing_step():
    with torch.random.fork_rng(devices=[]):
        loop = training.OnOneMachine(drawn := load.draw(2, 2, 20, 0).researchers[1])
        for _ in range(3):
            loop.advance()
        verdicts = [
            worker.equals_one_machine(worker.Record(drawn, 0, [], steps, loop.digest()))
            for steps in (3, 4)
        ]
    assert verdicts == [True, False]
