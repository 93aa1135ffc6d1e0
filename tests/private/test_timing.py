"""A sum's turns are padded, an overrun is audited, and other sessions run meanwhile."""

import contextlib
import threading
import time
from types import SimpleNamespace

import pytest
import torch

import farpoint as fp
from farpoint.site.executor import turns
from farpoint.site.policy.privacy import padding
from tests.private.conftest import AMPLE, SITE


def test_a_turns_time_has_few_possible_values():
    allowed_s = padding.allowance_s(0.1, overruns=0)
    times = {padding.padded_s(allowed_s, 0.1 * ratio / 10) for ratio in range(311)}
    assert times == {allowed_s, 4 * allowed_s, 16 * allowed_s}
    assert padding.padded_s(allowed_s, 0.1 * 1.9) == allowed_s


@pytest.mark.parametrize("part_s", [[1e-5], [0.002, 0.004, 0.0001], [1.0, 1.0]])
@pytest.mark.parametrize("records", [0, 1, 1001])
def test_a_schedule_takes_every_step_once_in_short_turns(part_s, records):
    planned = list(turns.schedule(part_s, records))
    assert sum(count for count, _ in planned) == records * len(part_s)
    assert sum(expected_s for _, expected_s in planned) == pytest.approx(records * sum(part_s))
    assert all(expected_s < turns.TURN_S + max(part_s) for _, expected_s in planned)


def computing(seconds):
    until_s = time.thread_time() + seconds
    while time.thread_time() < until_s:
        pass


@pytest.mark.parametrize(
    ("step", "least_s", "overruns"),
    [
        (lambda: None, 0.05, 0),
        (lambda: time.sleep(0.1), 0.05, 0),
        (lambda: computing(0.06), 0.2, 1),
    ],
)
def test_a_turn_computes_through_its_padding_and_time_off_the_core_is_no_overrun(
    step, least_s, overruns
):
    seen, began_s = [], time.thread_time()
    turn = turns.PaddedTurn(0.05, lambda: seen.append(1))
    turn.take((step() for _ in range(9)), 1)
    turn.check()
    assert time.thread_time() - began_s >= least_s and len(seen) == overruns


def test_an_overrun_is_seen_once_and_while_its_kernel_still_runs():
    seen = []
    turn = turns.PaddedTurn(0.01, lambda: seen.append(threading.current_thread()))

    def endless():
        while not seen:
            pass
        yield

    def watch():
        while not seen:
            turn.check()

    watcher = threading.Thread(target=watch)
    watcher.start()
    turn.take(endless(), 1)
    watcher.join()
    assert seen == [watcher]


def costly_unless_it_fails(record):
    """It fails at once unless the record is 0 or 1, as made-up ones are."""
    one = torch.ones(2, device=record["x"].device)[record["x"]]
    return one.repeat(1 << 21).sin().sum()


def fails_on_made_up_records(record):
    return costly_unless_it_fails({"x": record["x"] + 5})


@pytest.mark.parametrize("function", [costly_unless_it_fails, fails_on_made_up_records])
def test_records_that_fail_at_once_keep_the_site_as_busy(clinic, function):
    data = clinic.open({"x": torch.full((200, 1), 9)})
    data.sum(function, [0], clip=1, noise=9).cpu()
    record_s = []
    for _ in range(5):
        began_s = time.thread_time()
        costly_unless_it_fails({"x": torch.tensor([0])})
        record_s.append(time.thread_time() - began_s)
    began_s = clinic.cluster.cpu_seconds()["sites"]
    data.sum(function, range(200), clip=1, noise=9).cpu()
    assert clinic.cluster.cpu_seconds()["sites"] - began_s > 200 * min(record_s) / 2


def test_a_private_sum_uses_one_thread_and_leaves_the_session_its_own(clinic):
    """A long sum's last bits depend on the number of threads."""
    fields = {"x": torch.randn(1, 1 << 20)}
    name, before, sums = clinic.add(fields, epsilon=AMPLE), torch.get_num_threads(), {}
    for threads in (1, 3):
        torch.set_num_threads(threads)
        sums[threads] = fields["x"][0].sum()
    torch.set_num_threads(before)
    assert sums[1] != sums[3]
    with clinic.cluster.connect(threads=3) as session:
        site = session.sites[SITE]
        expected = sums[1].item()
        is_equal = site.private(name).sum(
            lambda r: r["x"].sum() == expected, [0], clip=1, noise=0.01
        )
        assert is_equal.item() > 0.5
        assert fields["x"][0].to(site.device).sum().cpu() == sums[3]


def costly_on_real_records(record):
    """On a made-up record the matrix is not finite, and the kernel refuses it at once."""
    square = torch.rand(300, 300, device=record["x"].device)
    return torch.ops.aten._linalg_eigvals(square / (record["x"] > 1)).real.sum()


def test_an_overrun_is_audited(clinic):
    data = clinic.open({"x": torch.full((16, 1), 7)})
    data.sum(costly_on_real_records, range(16), clip=1, noise=9).cpu()
    overruns = [entry.detail for entry in clinic.audited(data.name) if entry.event == "overrun"]
    assert "a private sum's records were slow" in overruns


def test_an_overrun_is_audited_though_its_session_ends_first(clinic):
    name = clinic.add({"x": torch.full((2000, 1), 7)})
    with contextlib.closing(clinic.cluster.connect()) as session:
        data = session.sites[SITE].private(name)
        pending = fp.fetch(data.sum(costly_on_real_records, range(2000), clip=1, noise=9))
        while not any(entry.event == "overrun" for entry in clinic.audited(name)):
            assert not pending.done()
            time.sleep(0.05)
    assert not any(entry.event == "release" for entry in clinic.audited(name))


def test_overruns_lengthen_a_researchers_padding_until_none_is_left_to_read(clinic):
    name = clinic.add({"x": torch.full((2, 1), 7)})
    overruns = padding.Overruns(clinic.steward.catalogue, "researcher")
    counts = [0.0]
    while len(counts) < 6 or counts[-1] > counts[-6]:
        assert len(counts) < 100
        with clinic.cluster.connect() as session:
            data = session.sites[SITE].private(name)
            data.sum(costly_on_real_records, range(2), clip=1, noise=99).cpu()
        counts.append(overruns.count(name))
    assert counts[-1] > 0.9 and overruns.count("another") == 0


def test_overruns_are_forgotten_in_time(clinic, monkeypatch):
    overruns, now = padding.Overruns(clinic.steward.catalogue, "forgiven"), time.time()
    for _ in range(3):
        overruns.add("d")
    for waited, left in [(-5, 3), (1, 2), (9, 0)]:
        later = now + waited * padding.FORGIVEN_AFTER_S
        monkeypatch.setattr(padding, "time", SimpleNamespace(time=lambda later=later: later))
        assert overruns.count("d") == pytest.approx(left, abs=0.1)


def test_a_long_sum_lets_the_executors_other_sessions_run_and_ends_with_its_session(clinic):
    name = clinic.add({"x": torch.zeros(200_000, 4)})
    with contextlib.closing(clinic.cluster.connect()) as slow:
        data = slow.sites[SITE].private(name)
        total = data.sum(lambda r: r["x"].repeat(1 << 18).sum(), range(200_000), clip=1, noise=1)
        pending = fp.fetch(total)
        while not clinic.site.datasets()[name].budget.spent:
            assert not pending.done()
        for number in range(20):
            assert torch.full((), number, device=clinic.device).item() == number
        assert len(clinic.cluster.executor_pids(SITE)) == 1 and not pending.done()
    deadline = time.monotonic() + 5
    while clinic.cluster.stats(SITE).bytes > 1000:
        assert time.monotonic() < deadline
