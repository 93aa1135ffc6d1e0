"""A sum's time is padded, an overrun is audited, and other sessions run meanwhile."""

import contextlib
import time
from types import SimpleNamespace

import pytest
import torch

import farpoint as fp
from farpoint.site.policy.privacy import padding
from tests.private.conftest import SITE


def test_a_sums_time_has_few_possible_values():
    allowed_s = padding.allowance_s(0.001, rows=100, overruns=0)
    times = {padding.padded_s(allowed_s, 0.1 * ratio / 10) for ratio in range(311)}
    assert times == {allowed_s, 4 * allowed_s, 16 * allowed_s}
    assert padding.padded_s(allowed_s, 0.1 * 2.9) == allowed_s


def costly_unless_it_fails(record):
    """It fails at once on a record of 9, and takes tens of milliseconds on the made-up one."""
    one = torch.ones(2, device=record["x"].device)[record["x"]]
    return one.repeat(1 << 21).sin().sum()


def test_records_that_fail_at_once_end_no_sooner(clinic):
    data = clinic.open({"x": torch.full((8, 1), 9)})
    data.sum(costly_unless_it_fails, [0], clip=1, noise=9).cpu()
    record_s = []
    for _ in range(5):
        began_s = time.perf_counter()
        costly_unless_it_fails({"x": torch.tensor([0])})
        record_s.append(time.perf_counter() - began_s)
    began_s = time.perf_counter()
    data.sum(costly_unless_it_fails, range(8), clip=1, noise=9).cpu()
    assert time.perf_counter() - began_s > 8 * min(record_s)


def costly_on_real_records(record):
    one = torch.ones(2, device=record["x"].device)[record["x"] - 7]
    return one.repeat(1 << 21).sin().sum()


def test_an_overrun_is_audited(clinic):
    data = clinic.open({"x": torch.full((16, 1), 7)})
    data.sum(costly_on_real_records, range(16), clip=1, noise=9).cpu()
    overruns = [entry.detail for entry in clinic.audited(data.name) if entry.event == "overrun"]
    assert "a private sum took too long: its records were slow" in overruns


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
