"""Ctrl-C, failures at a site, lost sites and other sessions, during recordings and replays."""

import functools
import gc
import sys
import threading
import weakref
from pathlib import Path

import pytest
import torch
from torch import nn, optim

import farpoint as fp
from farpoint.client import plans
from farpoint.client.transport import issue
from tests.plans.twins import (
    WARM_CALLS,
    assert_skipped,
    compare,
    dataset,
    draw_rows,
    network,
    trainer,
)

PLANS = str(Path(plans.__file__).parent)


def interrupted(action, count):
    """Raise Ctrl-C where Python would: at the `count`th start of a function or end of a C call."""

    def hook(frame, event, argument):
        nonlocal count
        if event in ("call", "c_return") and frame.f_code.co_filename.startswith(PLANS):
            count -= 1
            if count == 0:
                raise KeyboardInterrupt

    sys.setprofile(hook)
    try:
        action()
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
    return False


def moments(action):
    """The first moments at which `action` can be interrupted on each line of the package."""
    count, first = 0, {}

    def hook(frame, event, argument):
        nonlocal count
        if event in ("call", "c_return") and frame.f_code.co_filename.startswith(PLANS):
            count += 1
            first.setdefault((frame.f_code, frame.f_lasti), count)

    sys.setprofile(hook)
    try:
        action()
    finally:
        sys.setprofile(None)
    return sorted(first.values())


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("earlier_calls", range(8))
def test_ctrl_c_at_any_moment_leaves_the_plan_right(device, earlier_calls):
    table = torch.arange(64.0).to(device)

    def prepared():
        weight = torch.ones(2, device=device, requires_grad=True)

        @fp.plan
        def step(window, rows):
            weight.grad = None
            (weight * window * table[rows]).sum().backward()

        def call(n):
            step(table[n : n + 2], torch.tensor([n, 1]))
            return weight

        for n in range(earlier_calls):
            call(n + 1)
        return step, call

    prepared()[1](9)
    _, call = prepared()
    for moment in moments(functools.partial(call, 9)):
        step, call = prepared()
        interrupted(functools.partial(call, 9), moment)
        assert not issue.captures and sys.gettrace() is None, moment
        assert not torch.overrides._get_current_function_mode_stack(), moment
        gradients = torch.stack([call(n).grad for n in range(10, 14)])
        assert gradients.tolist() == [[n * n, n + 1] for n in range(10, 14)], moment
        assert step.replays >= earlier_calls + 2, moment


def test_an_interrupted_replay_counts_a_step_only_if_it_took_one(device):
    def prepared():
        weight = nn.Parameter(torch.zeros(1).to(device))
        optimizer = optim.Adam([weight], lr=1.0)

        @fp.plan
        def step():
            weight.grad = -torch.ones_like(weight)
            optimizer.step()

        for _ in range(WARM_CALLS):
            step()
        assert_skipped(step)
        return step, weight, optimizer

    for moment in moments(prepared()[0]):
        step, weight, optimizer = prepared()
        interrupted(step, moment)
        assert round(weight.item()) == optimizer.state[weight]["step"].item(), moment


def outcome(tensor):
    try:
        return tensor.cpu()
    except fp.FarpointError as error:
        return type(error).__name__


@pytest.mark.parametrize("bad_call", [0, 1, 2, 4, 7])
def test_a_failure_poisons_the_gradients_of_its_own_call_only(device, bad_call):
    def program(plan):
        model, (scans, labels) = network(device), dataset(device)
        seen = []

        @plan
        def step(rows):
            model.zero_grad()
            loss = nn.functional.cross_entropy(model(scans[rows]), labels[rows])
            loss.backward()
            return loss.detach()

        for number in range(9):
            loss = step(draw_rows() + 64 * (number == bad_call))
            seen += [outcome(loss), outcome(model[0].weight.grad)]
        assert seen.count("OperationFailed") == 2
        return seen

    assert compare(program).replays == 8


def test_training_goes_on_at_a_restarted_site(make_cluster):
    cluster = make_cluster(sites=2, rtt_ms=0)
    session = cluster.connect()
    devices = [site.device for site in session.sites.values()]
    models = [nn.Linear(2, 1, bias=False).to(device) for device in devices]

    @fp.plan
    @torch.no_grad()
    def step():
        for model, mean in zip(models, fp.average([m.weight + 1 for m in models]), strict=True):
            model.weight.copy_(mean)

    for restart in range(2):
        for model in models:
            nn.init.zeros_(model.weight)
        for _ in range(WARM_CALLS):
            step()
        assert [model.weight.tolist() for model in models] == [[[WARM_CALLS] * 2]] * 2
        if restart == 0:
            cluster.kill("site-01")
            cluster.restart("site-01")
            with pytest.raises(fp.FarpointError):
                step()
                models[0].weight.cpu()
            session.reopen("site-01")
            with pytest.raises(fp.FarpointError):
                step()
            models[:] = [nn.Linear(2, 1, bias=False).to(device) for device in devices]
    assert step.replays >= 2 * WARM_CALLS - 2
    assert step.skips > WARM_CALLS // 2
    session.close()


def test_one_plan_serves_sessions_in_turn_and_together(cluster):
    step = fp.plan(lambda x: x + torch.ones(2, device=x.device))
    for number in range(3):
        with cluster.connect() as one, cluster.connect() as other:
            xs = [
                torch.full((2,), number + 0.0).to(each.sites["site-00"].device)
                for each in (one, other)
            ]
            for _ in range(WARM_CALLS):
                xs = list(map(step, xs))
            assert [x.tolist() for x in xs] == [[number + WARM_CALLS] * 2] * 2
        with pytest.raises(fp.ObjectLost):
            step(xs[0])
    assert step.replays == 6 * (WARM_CALLS - 1)


def test_threads_train_their_own_models_with_one_plan(device):
    def program(plan):
        step = plan(lambda train, rows: train(rows))
        models, data = [network(device) for _ in range(3)], dataset(device)
        batches = [draw_rows() for _ in range(30)]

        def work(model):
            train = trainer(model, optim.Adam(model.parameters()), *data)
            for rows in batches:
                step(train, rows)

        threads = [threading.Thread(target=work, args=(model,)) for model in models]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        return [model.state_dict() for model in models]

    assert compare(program).replays > 0


def test_a_plan_and_all_that_it_captured_are_collected(device):
    model = network(device)
    optimizer = optim.Adam(model.parameters())
    step = fp.plan(trainer(model, optimizer, *dataset(device)))
    for _ in range(WARM_CALLS):
        step(draw_rows())
    assert_skipped(step)
    references = list(map(weakref.ref, (model, optimizer, step, model[0].weight._location[0])))
    del model, optimizer, step
    gc.collect()
    assert [reference() for reference in references] == [None] * 4


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_ctrl_c_as_an_argument_dies_leaves_nothing_to_the_next(device):
    step, x = fp.plan(lambda model: model(x).detach()), torch.ones(1, device=device)
    for weight in (2.0, 3.0):
        models = [nn.Linear(1, 1, bias=False, device=device)]
        nn.init.constant_(models[0].weight, weight)
        assert [step(models[0]).item() for _ in range(WARM_CALLS)] == [weight] * WARM_CALLS
        interrupted(models.clear, 1)


@pytest.mark.parametrize("part", ["guards._are_same", "optimizers._Log.add"])
def test_a_signal_handlers_error_during_the_guards_reaches_the_caller(device, monkeypatch, part):
    model = network(device)
    step = fp.plan(trainer(model, optim.Adam(model.parameters()), *dataset(device)))
    for _ in range(WARM_CALLS):
        step(draw_rows())
    assert_skipped(step)

    def alarm(*args):
        monkeypatch.undo()
        raise TimeoutError

    monkeypatch.setattr(f"farpoint.client.plans.skipping.{part}", alarm)
    with pytest.raises(TimeoutError):
        step(draw_rows())
