import subprocess
import sys
import types

import pytest
import torch

import farpoint as fp
from farpoint.client.plans.recorder import Recorder


def test_a_consulted_function_is_asked_before_each_replay(device):
    x, usual = torch.ones(2, device=device), sys.getrecursionlimit()
    scaled = fp.plan(lambda: x * fp.consult(sys.getrecursionlimit))
    try:
        for limit in (2000, 2000, 2000, 3000, 3000, 3000, 2000):
            sys.setrecursionlimit(limit)
            assert scaled().tolist() == [limit, limit]
    finally:
        sys.setrecursionlimit(usual)
    assert (scaled.recordings, scaled.replays) == (4, 3)


def test_consulting_with_a_pointer_runs_op_by_op(device):
    x = torch.ones(2, device=device)
    scaled = fp.plan(lambda: x * fp.consult(len, x))
    with pytest.warns(fp.PlanWarning, match="plain values"):
        for _ in range(4):
            assert scaled().tolist() == [2, 2]


@pytest.mark.filterwarnings("error::farpoint.PlanWarning")
def test_an_answer_that_changes_during_a_recording_costs_only_that_recording(device, monkeypatch):
    x, finish, limit = torch.ones(2, device=device), Recorder._finish, sys.getrecursionlimit()
    scaled = fp.plan(lambda: x * fp.consult(sys.getrecursionlimit))

    def finish_after_a_change(recorder, results):
        sys.setrecursionlimit(limit + min(scaled.recordings, 3))
        return finish(recorder, results)

    monkeypatch.setattr(Recorder, "_finish", finish_after_a_change)
    try:
        assert [scaled()[0].item() - limit for _ in range(8)] == [0, 1, 2, 3, 3, 3, 3, 3]
    finally:
        sys.setrecursionlimit(limit)
    assert (scaled.replays, scaled.reason) == (3, None)


class _Gauge:
    def read(self):
        return id(self)


def test_a_method_is_not_consulted_in_place_of_a_look_alike_s():
    plan, gauges = fp.plan(lambda gauge: fp.consult(gauge.read)), [_Gauge(), _Gauge()]
    with pytest.warns(fp.PlanWarning, match="a module's function"):
        for gauge in [gauges[0]] * 4 + [gauges[1]]:
            assert plan(gauge) == id(gauge)


def _raised_or_seven(is_high):
    return 7 if is_high else [][0]


ANSWERS = {
    "list": (lambda is_high: [is_high], 2),
    "dictionary": (lambda is_high: {"high": is_high}, 2),
    "equal tuples": (lambda is_high: (-0.0 if is_high else 0.0,), 2),
    "object": (lambda is_high: types.SimpleNamespace(high=is_high), 0),
    "exception": (_raised_or_seven, 0),
}


def _ask(name):
    return ANSWERS[name][0](sys.getrecursionlimit() > 3000)


@pytest.mark.filterwarnings("ignore::farpoint.PlanWarning")
@pytest.mark.parametrize("name", ANSWERS)
def test_any_outcome_is_guarded_exactly_or_runs_op_by_op(name):
    def function():
        try:
            return repr(fp.consult(_ask, name))
        except IndexError:
            return "raised"

    plan, usual = fp.plan(function), sys.getrecursionlimit()
    try:
        for limit in (2000, 2000, 2000, 2000, 4000):
            sys.setrecursionlimit(limit)
            assert plan() == function()
    finally:
        sys.setrecursionlimit(usual)
    assert plan.replays == ANSWERS[name][1]


def test_a_plan_can_be_called_before_the_first_connect():
    program = "import farpoint as fp; p = fp.plan(lambda: 7); print(p(), p(), p(), p.replays)"
    finished = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert finished.stdout == "7 7 7 1\n", finished.stderr
