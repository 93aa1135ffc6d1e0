"""`fp.consult` reads outside state, and lets the Python be skipped all the same."""

import subprocess
import sys
import types

import pytest
import torch

import farpoint as fp
from farpoint.client.plans.skipping.observation import Observation
from tests.plans.twins import WARM_CALLS, assert_skipped


def limit_now():
    return sys.getrecursionlimit()


def test_a_consulted_function_is_asked_before_each_replay(device):
    x, usual = torch.ones(2, device=device), sys.getrecursionlimit()
    scaled = fp.plan(lambda: x * fp.consult(limit_now))
    try:
        for limit in [2000] * WARM_CALLS + [3000] * WARM_CALLS + [2000]:
            sys.setrecursionlimit(limit)
            assert scaled().tolist() == [limit, limit]
    finally:
        sys.setrecursionlimit(usual)
    assert scaled.recordings == 1
    assert scaled.skips > WARM_CALLS


def test_consulting_with_a_pointer_is_replayed_but_not_skipped(device):
    x = torch.ones(2, device=device)
    scaled = fp.plan(lambda: x * fp.consult(len, x))
    for _ in range(WARM_CALLS):
        assert scaled().tolist() == [2, 2]
    assert (scaled.replays, scaled.skips) == (WARM_CALLS - 1, 0)
    assert "plain values" in scaled.why_not_skipped


def test_an_answer_that_changes_during_an_observation(device, monkeypatch):
    x, sample, limit = torch.ones(2, device=device), Observation.sample, sys.getrecursionlimit()
    scaled = fp.plan(lambda: x * fp.consult(limit_now))

    def sample_after_a_change(*arguments):
        sys.setrecursionlimit(min(sys.getrecursionlimit() + 1, limit + 2))
        return sample(*arguments)

    monkeypatch.setattr(Observation, "sample", sample_after_a_change)
    try:
        # An observation may be put off by a call, so the changes have no fixed place.
        asked, given = zip(*[(limit_now(), scaled()[0].item()) for _ in range(20)], strict=True)
        assert given == asked and asked.count(limit + 1) and asked[-WARM_CALLS] == limit + 2
    finally:
        sys.setrecursionlimit(limit)
    assert_skipped(scaled)


class _Gauge:
    def read(self):
        return id(self)


def test_a_method_is_not_consulted_in_place_of_a_look_alike_s(device):
    x, gauges = torch.ones(2, device=device), [_Gauge(), _Gauge()]
    plan = fp.plan(lambda number: (x + 1, fp.consult(gauges[0].read)))
    for number in range(WARM_CALLS + 1):
        if number == WARM_CALLS:
            gauges.reverse()
        assert plan(0)[1] == id(gauges[0])
    assert "a module's function" in plan.why_not_skipped


def _raised_or_seven(is_high):
    return 7 if is_high else [][0]


ANSWERS = {
    "list": (lambda is_high: [is_high], False),
    "dictionary": (lambda is_high: {"high": is_high}, False),
    "equal tuples": (lambda is_high: (-0.0 if is_high else 0.0,), True),
    "object": (lambda is_high: types.SimpleNamespace(high=is_high), False),
    "exception": (_raised_or_seven, False),
}


def _ask(name):
    return ANSWERS[name][0](sys.getrecursionlimit() > 3000)


@pytest.mark.parametrize("name", ANSWERS)
def test_any_outcome_is_guarded_exactly_or_not_skipped(device, name):
    x = torch.ones(2, device=device)

    def ask():
        x.add_(1)
        return repr(fp.consult(_ask, name))

    def catch():
        try:
            return ask()
        except IndexError:
            return "raised"

    function = catch if name == "exception" else ask
    plan, usual = fp.plan(function), sys.getrecursionlimit()
    try:
        for limit in [2000] * WARM_CALLS + [4000]:
            sys.setrecursionlimit(limit)
            assert plan() == function()
    finally:
        sys.setrecursionlimit(usual)
    assert (plan.replays, bool(plan.skips)) == (WARM_CALLS, ANSWERS[name][1])


def _ask_above_the_usual_depth():
    return _raised_or_seven(sys.getrecursionlimit() < 3000)


def test_an_answer_that_turns_into_an_exception_is_raised_where_it_is_asked(device):
    x = torch.zeros(2, device=device)
    plan = fp.plan(lambda: (x.add_(1), fp.consult(_ask_above_the_usual_depth), x.add_(100))[1])
    usual = sys.getrecursionlimit()
    try:
        sys.setrecursionlimit(2000)
        assert [plan() for _ in range(WARM_CALLS)] == [7] * WARM_CALLS and plan.skips
        sys.setrecursionlimit(4000)
        with pytest.raises(IndexError):
            plan()
    finally:
        sys.setrecursionlimit(usual)
    assert x.tolist() == [101 * WARM_CALLS + 1] * 2


def test_a_plan_can_be_called_before_the_first_connect():
    program = "import farpoint as fp; p = fp.plan(lambda: 7); print(p(), p(), p(), p.replays)"
    finished = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert finished.stdout == "7 7 7 0\n", finished.stderr
