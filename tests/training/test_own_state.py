"""What `loss` and `forward` change in Python resumes with the weights, whatever holds it."""

import collections
import contextlib
import dataclasses
import functools
import io
import random
import types

import monai
import numpy as np
import pytest
import torch
import tqdm
from torch import nn

import farpoint as fp
from farpoint.training import untouched
from tests.training import one_machine

STEPS = 12
CALLS = 0


def scaled(factor):
    return lambda model, batch: one_machine.loss(model, batch) * factor(batch["scans"])


def closure():
    calls = 0

    def warm_up(_):
        nonlocal calls
        calls += 1
        return min(1, calls / 40)

    return scaled(warm_up)


def module_global():
    global CALLS
    CALLS = 0

    def warm_up(_):
        global CALLS
        CALLS += 1
        return CALLS / 40

    return scaled(warm_up)


def attribute_made_late():
    def decay(_):
        box.scale = getattr(box, "scale", np.float64(1)) * 0.97
        return float(box.scale)

    box = types.SimpleNamespace()
    return scaled(decay)


def slots_and_class():
    @dataclasses.dataclass(slots=True)
    class Schedule:
        calls: int = 0
        rounds = 0

        def __call__(self, _):
            self.calls += 1
            Schedule.rounds += self.calls % 3 == 0
            return 1 / self.calls + Schedule.rounds / 10

    return scaled(Schedule())


def containers():
    kept = {"recent": collections.deque(maxlen=4), "counts": collections.Counter()}
    table = np.zeros(3)

    def factor(_):
        kept["recent"].append(random.random())
        kept["counts"][len(kept["recent"])] += 1
        kept.setdefault("late", collections.defaultdict(list))[0].append(1)
        table[len(kept["late"][0]) % 3] += 0.01
        return sum(kept["recent"]) / max(kept["counts"].values()) + float(table[0])

    return scaled(factor)


def running_mean_at_each_site(update):
    def make():
        means = {}

        def factor(scans):
            mean = scans.abs().mean()
            means[scans.device] = update(means.setdefault(scans.device, mean * 0 + 1), mean)
            return means[scans.device].clone()

        return scaled(factor)

    return make


def through_data(mean, new):
    mean.data.lerp_(new, 0.3)
    return mean


def library_schedule():
    optimizer = torch.optim.SGD([torch.zeros(1, requires_grad=True)], lr=1.0)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 50)

    def factor(_):
        optimizer.step()
        schedule.step()
        return schedule.get_last_lr()[0]

    return scaled(factor)


def generator_made_late():
    made = {}
    return scaled(lambda _: made.setdefault(0, np.random.default_rng(1)).random())


def stores_what_cannot_be_saved():
    last, counted = types.SimpleNamespace(), closure()

    def loss(model, batch):
        last.scans, last.object = batch["scans"] * 2, object()
        return counted(model, batch)

    return loss


def special_method():
    class Ramp:
        calls = 0

        def __next__(self):
            self.calls += 1
            return self.calls / 40

    ramp = Ramp()
    return scaled(lambda _: next(ramp))


def library_object():
    average, flip = monai.metrics.CumulativeAverage(), monai.transforms.RandFlip(0.5)
    flip.set_random_state(0)

    def factor(_):
        average.append(flip(torch.tensor([[0.5, random.random()]]))[0, 0].item())
        return float(average.aggregate())

    return scaled(factor)


def large_tables():
    by_class, history, box = [[] for _ in range(300)], np.zeros(100_000), types.SimpleNamespace()

    def factor(_):
        by_class[299].append(1)
        history[len(by_class[299])] = 0.01
        setattr(box, f"{len(by_class)}", vars(box).get(f"{len(by_class)}", 1) * 0.9)
        return float(history.sum()) + sum(vars(box).values()) / len(by_class[299])

    return scaled(factor)


LOSSES = {
    "special method": special_method,
    "library object": library_object,
    "large tables": large_tables,
    "closure": closure,
    "global": module_global,
    "late attribute": attribute_made_late,
    "slots and class": slots_and_class,
    "containers": containers,
    "rebound pointer": running_mean_at_each_site(lambda mean, new: mean.lerp(new, 0.3)),
    "written pointer": running_mean_at_each_site(lambda mean, new: mean.lerp_(new, 0.3)),
    "through data": running_mean_at_each_site(through_data),
    "library schedule": library_schedule,
    "late generator": generator_made_late,
    "unsaveable": stores_what_cannot_be_saved,
}


class Annealed(nn.Module):
    """Its counter, cache and frozen average differ from site to site, or start late."""

    def __init__(self):
        super().__init__()
        self.net, self.calls, self.scale = one_machine.network(), 0, None
        self.average = nn.Parameter(torch.ones(()), requires_grad=False)

    def forward(self, scans):
        self.calls += 1
        if self.scale is None:
            self.scale = scans.std()
        self.average.data.lerp_(scans.abs().mean(), 0.2)
        return self.net(scans / self.scale) * self.average.clone() * min(1, self.calls / 20)


def interrupted(make, **settings):
    """A run that evaluates, stops in a report, and goes on in what could be a new process."""

    def report(event):
        if event.step % 2 == 0:
            first.evaluate()
        if event.step == 5:
            raise StopIteration

    first = make(**settings)
    with pytest.raises(StopIteration):
        first.fit(STEPS, report)
    second = make(**settings)
    second.fit(STEPS)
    return first.losses | second.losses


@pytest.mark.parametrize("make_loss", LOSSES.values(), ids=LOSSES)
def test_a_loss_with_state_resumes_to_the_same_bits(make_trainer, tmp_path, make_loss):
    unbroken = make_trainer(loss=make_loss())
    unbroken.fit(STEPS)
    losses = interrupted(
        lambda **more: make_trainer(loss=make_loss(), **more), checkpoint=tmp_path / "run"
    )
    assert losses == unbroken.losses


@pytest.mark.parametrize("where", ["researcher", "sites"])
def test_so_does_a_model_with_state(make_trainer, tmp_path, where):
    def make(**more):
        return make_trainer(Annealed(), average_every=3, **more)

    unbroken = make()
    unbroken.fit(STEPS)
    name = tmp_path / "run" if where == "researcher" else "annealed"
    assert interrupted(make, checkpoint=name, checkpoint_at=where) == unbroken.losses


def test_evaluate_sets_back_a_loss_that_holds_a_file_and_leaves_its_bar(make_trainer):
    class Logging(one_machine.Counting):
        def __init__(self):
            super().__init__()
            self.log, self.bar = io.StringIO(), tqdm.tqdm(file=io.StringIO())

        def __call__(self, model, batch):
            self.bar.update()
            print(self.calls, file=self.log)
            return super().__call__(model, batch)

    (trainer := make_trainer(loss=(loss := Logging()))).fit(2)
    trainer.evaluate()
    assert loss.calls == 6 < loss.bar.n


def test_so_do_hooks(make_trainer, tmp_path):
    def make(**more):
        def damp(layer, inputs, output):
            calls.append(None)
            return output / len(calls)

        model, calls = one_machine.network(), []
        model.register_forward_hook(damp)
        return make_trainer(model, **more)

    unbroken = make()
    unbroken.fit(STEPS)
    assert interrupted(make, checkpoint=tmp_path / "run") == unbroken.losses


def test_a_run_outlives_a_site_at_which_its_loss_kept_a_tensor(tmp_path):
    """The living sites' running means take in weights that waited for the lost site."""

    def loss(model, batch):
        calls.append(None)
        if len(calls) == 12 and cluster.pids("site-01"):
            cluster.kill("site-01")
        value = one_machine.loss(model, batch)
        mean = means.setdefault(value.device, torch.ones_like(value))
        return value / mean.lerp_(value.detach(), 0.3).clone()

    calls, means = [], {}
    with fp.LocalCluster(3, rtt_ms=0) as cluster:
        one_machine.add_wards(cluster, "wards")
        with cluster.connect() as session:
            trainer = fp.Trainer(
                *(session, one_machine.network(), "wards"),
                loss=loss,
                optimizer=one_machine.adamw,
                checkpoint=tmp_path / "run",
                on_site_loss="continue",
            )
            trainer.fit(STEPS)
            assert (trainer.step, trainer.sites) == (STEPS, ["site-00", "site-02"])


@pytest.mark.parametrize("way", ["schedule", "optimizer"])
def test_a_rate_that_a_report_sets_holds_from_the_next_step(make_trainer, way):
    def losses(looks):
        def optimizer(model):
            optimizers.append(torch.optim.SGD(model.parameters(), lr=0.1))
            return optimizers[-1]

        def scheduler(optimizer):
            return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda _: settings.factor)

        def by_schedule(step):
            settings.factor = 1 / step

        def by_optimizer(step):
            for each in optimizers:
                each.param_groups[0]["lr"] = 0.1 / step

        def report(event):
            if event.step % 4 == 0:
                lower(event.step)
                trainer.model()

        optimizers, settings = [], types.SimpleNamespace(factor=1.0)
        lower, more = (by_schedule, scheduler) if way == "schedule" else (by_optimizer, None)
        trainer = make_trainer(optimizer=optimizer, scheduler=more)
        for steps in (STEPS,) if looks else (4, 8, STEPS):
            trainer.fit(steps, report if looks else None)
            lower(steps)
        return trainer.losses

    assert losses(looks=True) == losses(looks=False)


def test_a_layer_that_the_loss_freezes_stays_frozen(make_trainer, tmp_path):
    def make(**more):
        def loss(model, batch):
            calls.append(None)
            if 7 <= len(calls) <= 9:
                next(model.parameters()).requires_grad_(False)
            return one_machine.loss(model, batch)

        calls = []
        return make_trainer(loss=loss, **more)

    unbroken = make()
    unbroken.fit(STEPS)
    assert interrupted(make, checkpoint=tmp_path / "run") == unbroken.losses


def test_a_report_sees_the_state_of_its_own_step(make_trainer):
    def count(_):
        state.calls += 1
        return 1.0

    state, seen = types.SimpleNamespace(calls=0), []
    make_trainer(loss=scaled(count)).fit(STEPS, lambda _: seen.append(state.calls))
    assert seen == [3 * step for step in range(1, STEPS + 1)]


def test_a_model_that_keeps_a_result_with_its_graph_can_be_fetched(make_trainer):
    model = one_machine.network()
    nn.utils.spectral_norm(next(x for x in model.modules() if isinstance(x, nn.Linear)))
    trainer = make_trainer(model)
    trainer.fit(2)
    assert all(each.is_cpu for each in trainer.model().parameters())


def test_what_a_report_sets_holds_from_the_next_step_also_on_resuming(make_trainer, tmp_path):
    def make(**more):
        settings = types.SimpleNamespace(factor=1.0)
        return settings, make_trainer(loss=scaled(lambda _: settings.factor), **more)

    def anneal(event):
        if event.step in (3, 7):
            settings.factor /= 2
        if event.step == 8:
            trainer.model()

    settings, by_fits = make()
    for steps in (3, 7, STEPS):
        by_fits.fit(steps)
        settings.factor /= 2
    settings, trainer = make(checkpoint=tmp_path / "run")
    trainer.fit(9, anneal)
    settings, resumed = make(checkpoint=tmp_path / "run")
    with pytest.raises(fp.SetupError, match=r"in step 4.*same reports"):
        resumed.fit(STEPS)
    settings, trainer = make(checkpoint=tmp_path / "run")
    trainer.fit(STEPS, anneal)
    assert trainer.losses == by_fits.losses


def test_what_the_script_sets_between_fits_is_the_script_s(make_trainer, tmp_path):
    def script(until, **more):
        def factor(_):
            state["calls"] += 1
            return state["factor"] * state["calls"]

        def stop(event):
            if event.step == until:
                raise StopIteration

        state = {"factor": 0.1, "calls": 0}
        trainer = make_trainer(loss=scaled(factor), **more)
        try:
            for epoch in range(1, 4):
                state["calls"] = 0
                trainer.fit(4 * epoch, stop)
                state["factor"] *= 0.5
        except StopIteration:
            assert trainer.step == until
        return trainer.losses

    parts = [script(until, checkpoint=tmp_path / "run") for until in (4, 6, None)]
    assert parts[0] | parts[1] | parts[2] == script(None)


def test_a_log_has_each_step_once(make_trainer):
    def loss(model, batch):
        log.append((value := one_machine.loss(model, batch)).detach())
        return value

    log = []
    trainer = make_trainer(loss=loss)
    trainer.fit(STEPS, lambda event: event.step == 4 and trainer.evaluate())
    expected = [each for losses in trainer.losses.values() for each in losses.values()]
    assert [each.item() for each in log] == expected


def test_a_sweep_over_a_first_value_does_not_get_the_first_run(make_trainer, tmp_path):
    def make(first):
        def decay(_):
            state["factor"] *= 0.99
            return state["factor"]

        state["factor"] = first
        return make_trainer(loss=scaled(decay), checkpoint=tmp_path / "run")

    state = {}
    make(1.0).fit(2)
    make(1.0).fit(2)
    with pytest.raises(fp.SetupError, match=r"differs in what loss.* in step 1"):
        make(0.5).fit(2)


def test_reading_what_could_not_be_saved_is_an_error(make_trainer, tmp_path):
    def make(**more):
        def factor(scans):
            previous = last.get(scans.device, scans)
            last[scans.device] = scans * 1
            return (previous * scans).mean()

        lasts.append(last := {})
        return make_trainer(loss=scaled(factor), checkpoint=tmp_path / "run", **more)

    lasts = []
    make().fit(2)
    with pytest.raises(fp.SetupError, match="may not leave its site"):
        make().fit(4)
    (resumed := make()).fit(2)
    lasts[-1].clear()
    resumed.fit(4)
    assert list(resumed.losses) == [1, 2, 3, 4]


@pytest.mark.parametrize("source", [range(1, 99), torch.utils.data.DataLoader(range(1, 99))])
def test_an_iterator_resumes_and_evaluate_does_not_draw_from_it(make_trainer, tmp_path, source):
    def make(**more):
        counter = iter(source)
        return make_trainer(loss=scaled(lambda _: 1 / int(next(counter))), **more)

    unbroken, watched = make(), make(checkpoint=tmp_path / "run")
    unbroken.fit(STEPS)
    watched.fit(STEPS, lambda event: event.step == 5 and watched.model())
    assert watched.losses == unbroken.losses
    with pytest.raises(ValueError, match="iterator"):
        watched.evaluate()
    unbroken.fit(STEPS + 2)
    (resumed := make(checkpoint=tmp_path / "run")).fit(STEPS + 2)
    assert resumed.losses == unbroken.losses


@pytest.mark.parametrize("size", [None, 8])
def test_evaluate_leaves_a_cache_that_is_in_use_as_it_was(make_trainer, size):
    def script(evaluates):
        scale, phase = functools.lru_cache(size)(lambda _: torch.rand(()).item()), 0
        counter = functools.lru_cache(size)(lambda _: one_machine.Counting())
        trainer = make_trainer(loss=lambda *given: counter(0)(*given) * scale(phase))
        trainer.fit(2)
        phase = 1
        if evaluates:
            trainer.evaluate()
        trainer.fit(4)
        return trainer.losses

    assert script(True) == script(False)


def test_evaluate_raises_if_a_full_cache_has_dropped_a_random_entry(make_trainer):
    for draw in (len, lambda _: random.random()):
        scale = functools.lru_cache(1)(draw)
        trainer = make_trainer(loss=scaled(lambda scans, scale=scale: scale(scans.shape)))
        trainer.fit(2)
        with contextlib.nullcontext() if draw is len else pytest.raises(fp.OperationFailed):
            trainer.evaluate()


@pytest.mark.parametrize("zeros", [np.zeros, torch.zeros])
def test_or_has_written_to_an_array_that_is_too_large_to_copy(make_trainer, monkeypatch, zeros):
    def factor(_):
        counts[0] += 1
        return 1.0

    counts = zeros(100)
    monkeypatch.setattr(untouched, "COPIED_BYTES_MAX", 50)
    with pytest.raises(fp.OperationFailed, match="counts was written to"):
        make_trainer(loss=scaled(factor)).evaluate()


@pytest.mark.parametrize("update", [lambda mean, new: mean.lerp_(new, 0.3), through_data])
def test_evaluate_undoes_the_first_write_to_a_tensor_at_a_site(session, make_trainer, update):
    def script(evaluates):
        means = {x.device: torch.ones((), device=x.device) for x in session.sites.values()}
        trainer = make_trainer(loss=scaled(lambda x: update(means[x.device], x.mean()).clone()))
        if evaluates:
            trainer.evaluate()
        trainer.fit(2)
        return trainer.losses

    assert script(True) == script(False)
