"""A script that is run again after a crash ends as the unbroken one does, or says why not."""

import copy
import functools
import os
import shutil
import threading

import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torch.nn.utils import prune
from torch.optim.lr_scheduler import ReduceLROnPlateau
from torch.optim.swa_utils import AveragedModel

import farpoint as fp
from farpoint.training import looks
from tests.training import one_machine
from tests.training.conftest import as_a_new_process
from tests.training.one_machine import OneMachine, assert_same, loss, network
from tests.training.test_checkpoints import kept
from tests.training.test_going_back import keeping
from tests.training.test_trainer import modes

__all__ = ["kept"]
SWITCH = "FARPOINT_TEST_SWITCH"
"""No search of Python's objects finds the environment."""


class Crash(Exception):
    pass


def plain(model):
    return {name: each.tolist() for name, each in model.state_dict().items()}


def epoch_loop(make, crash):
    optimizers, curve, best = [], [], None
    trainer = make(rows=range(32), optimizer=keeping(optimizers))
    curve.append(trainer.evaluate(rows=range(32, 48))["site-00"])
    for epoch in range(1, 5):
        trainer.fit(3 * epoch)
        crash(trainer.step)
        curve.append(trainer.evaluate(rows=range(32, 48))["site-00"])
        best = trainer.model() if epoch == 1 else best
        for each in optimizers:
            each.param_groups[0]["lr"] *= curve[-1] / curve[0]
    return trainer, curve, plain(best)


def plateau_in_a_report(make, crash):
    def optimizer(model):
        made = one_machine.adamw(model)
        plateaus.append(ReduceLROnPlateau(made, factor=0.5, patience=1, threshold=0.5))
        return made

    def report(event):
        value = trainer.evaluate()["site-01"] if event.step % 4 == 0 else event.losses["site-00"]
        for each in plateaus:
            each.step(value)
        crash(event.step)

    plateaus = []
    (trainer := make(optimizer=optimizer)).fit(12, report)
    return trainer, plateaus[-1].num_bad_epochs


def by_fits(trainer, crash):
    for steps in (6, 9, 12):
        trainer.fit(steps)
        crash(steps)
    return trainer


def cache_that_draws(make, crash):
    @functools.lru_cache
    def projection(device):
        return torch.randn(12, 12).to(device) + torch.randn(12, device=device)

    def projected(model, batch):
        return loss(model, batch | {"scans": batch["scans"] @ projection(batch["scans"].device)})

    (trainer := make(loss=projected)).evaluate()
    return (by_fits(trainer, crash),)


def loss_that_reads(make, crash):
    def balanced(model, batch):
        value = loss(model, batch)
        seen.append(value.item())
        return value / (sum(seen) / len(seen))

    seen = []
    return by_fits(make(loss=balanced), crash), seen


def event_that_a_report_sets(make, crash):
    def report(event):
        if event.step == 3:
            late.set()
        crash(event.step)

    late = threading.Event()
    trainer = make(loss=lambda model, batch: loss(model, batch) * (2 if late.is_set() else 1))
    trainer.fit(12, report)
    return (trainer,)


def optimizer_with_an_attribute(make, crash):
    class Warm(torch.optim.SGD):
        taken = 0

        def step(self):
            self.taken += 1
            self.param_groups[0]["lr"] = 0.01 * self.taken
            super().step()

    return (by_fits(make(optimizer=lambda model: Warm(model.parameters())), crash),)


def schedule_of_an_outer_optimizer(make, crash):
    def outer(parameters):
        made = torch.optim.SGD(parameters, 0.7, momentum=0.5)
        made.register_step_post_hook(lambda *_: schedule.step())
        schedule = torch.optim.lr_scheduler.CosineAnnealingLR(made, 8)
        return made

    return (by_fits(make(outer_optimizer=outer, average_every=2), crash),)


def average_in_a_hook(make, crash):
    def optimizer(model):
        made, average = one_machine.adamw(model), AveragedModel(model)
        made.register_step_post_hook(lambda *_: average.update_parameters(model))
        averages.append(average)
        return made

    averages = []
    trainer = by_fits(make(optimizer=optimizer), crash)
    return trainer, plain(copy.deepcopy(averages[-1]).cpu())


def state_keyed_by_parameter(make, crash):
    def pulled(model, batch):
        for each in model.parameters():
            means[each] = 0.9 * means.get(each, 0) + 0.1 * each.detach()
        return loss(model, batch) + sum((x - means[x]).square().sum() for x in model.parameters())

    means = {}
    return (by_fits(make(loss=pulled), crash),)


def hook_that_loss_installs(make, crash):
    def hooked(model, batch):
        if not hasattr(model, "is_hooked"):
            model.is_hooked = model[0].register_forward_hook(lambda *given: given[2].clamp(max=0.5))
        return loss(model, batch)

    return (by_fits(make(loss=hooked), crash),)


def skipped_loss_that_writes_to_the_script_s_tensor(make, crash):
    def centred(model, batch):
        mean = means[batch["scans"].device].lerp_(batch["scans"].mean(0), 0.1)
        return loss(model, {"scans": batch["scans"] - mean, "labels": batch["labels"]})

    means = {}
    trainer = make(loss=centred)
    for site in trainer._sites.values():
        means[site.device] = torch.zeros(12, device=site.device)
    return (by_fits(trainer, crash),)


def recomputed_activations(make, crash):
    def recomputing(model, batch):
        scores = torch.utils.checkpoint.checkpoint(model, batch["scans"], use_reentrant=False)
        return F.cross_entropy(scores, batch["labels"])

    return (by_fits(make(loss=recomputing, micro_batch_size=8), crash),)


def total_that_a_report_reads(make, crash):
    def counted(model, batch):
        value = loss(model, batch)
        totals[value.device] = totals.get(value.device, 0) + value.detach()
        return value

    def report(event):
        if event.step % 4 == 0:
            log.append(([each.item() for each in totals.values()], trainer.evaluate()))
            totals.clear()
        crash(event.step)

    totals, log = {}, []
    (trainer := make(loss=counted)).fit(12, report)
    return trainer, log


def weights_that_a_report_uses(make, crash):
    def report(event):
        for number, optimizer in enumerate(optimizers[-3:]):
            weight = (first := optimizer.param_groups[0]["params"][0]).detach().clamp_(-0.2, 0.2)
            written.setdefault(number, torch.zeros(weight.shape, device=weight.device))
            written[number].lerp_(weight, 0.1)
            replaced[number] = 0.5 * replaced.get(number, 0) + weight
            log.append(optimizer.state[first]["exp_avg"].norm().item())
        log.append(torch.ones(2, device=weight.device).sum().item())
        crash(event.step)

    optimizers, written, replaced, log = [], {}, {}, []
    (trainer := make(optimizer=keeping(optimizers))).fit(12, report)
    return trainer, log, [each.tolist() for each in (*written.values(), *replaced.values())]


def report_that_knows_it_is_repeated(make, crash):
    def report(event):
        if not trainer.is_catching_up:
            optimizers[-1].param_groups[0]["params"][0].detach().mul_(0.9).sum().item()
        crash(event.step)

    optimizers = []
    (trainer := make(optimizer=keeping(optimizers))).fit(12, report)
    return (trainer,)


class Remembering(nn.Sequential):
    def forward(self, scans):
        self.scores = super().forward(scans)
        return self.scores


def looks_at(trainer, crash, look):
    seen = []
    for steps in (6, 9, 12):
        trainer.fit(steps)
        crash(steps)
        seen.append(look())
    return trainer, seen


def model_that_keeps_its_last_scores(make, crash):
    trainer = make(Remembering(network()))
    return looks_at(trainer, crash, lambda: (trainer.evaluate(), plain(trainer.model())))


def equal_looks_before_another(make, crash):
    def look():
        before = trainer.evaluate(), trainer.evaluate()
        factors[0] /= 2
        return before, trainer.evaluate()

    factors = [1.0]
    trainer = make(loss=lambda model, batch: loss(model, batch) * factors[0])
    return looks_at(trainer, crash, look)


SCRIPTS = [
    *(total_that_a_report_reads, weights_that_a_report_uses, report_that_knows_it_is_repeated),
    *(model_that_keeps_its_last_scores, equal_looks_before_another),
    *(epoch_loop, plateau_in_a_report, cache_that_draws, loss_that_reads, event_that_a_report_sets),
    *(optimizer_with_an_attribute, average_in_a_hook, state_keyed_by_parameter),
    *(hook_that_loss_installs, skipped_loss_that_writes_to_the_script_s_tensor),
    *(recomputed_activations, schedule_of_an_outer_optimizer),
]


def outcome(script, make, crash_at=None):
    def crash(step):
        if step == crash_at:
            raise Crash

    trainer, *more = script(make, crash)
    return trainer.losses, plain(trainer.model()), more


def assert_survives(script, make_trainer, saving, **settings):
    make = functools.partial(make_trainer, **settings)
    saved = functools.partial(make, **saving)
    for step in (6, 9):
        with pytest.raises(Crash):
            outcome(script, saved, step)
    assert outcome(script, saved) == outcome(script, make)


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda each: each.__name__)
def test_a_script_that_crashes_twice_ends_as_an_unbroken_one(make_trainer, tmp_path, script):
    assert_survives(script, make_trainer, {"checkpoint": tmp_path / "run"})


@modes
def test_in_every_mode_and_at_the_sites(make_trainer, tmp_path, mode):
    saving = {"checkpoint": tmp_path.name, "checkpoint_at": "sites"}
    for script in (epoch_loop, state_keyed_by_parameter):
        saving["checkpoint"] += "x"
        assert_survives(script, make_trainer, saving, **mode)


def test_catching_up_computes_nothing_and_skips_plain_python(make_trainer, tmp_path):
    make_trainer(checkpoint=tmp_path / "run").fit(40)
    resumed = make_trainer(checkpoint=tmp_path / "run")
    resumed.fit(30)
    assert resumed.is_catching_up and resumed._federation._shared_step.skips > 15
    with pytest.raises(fp.SetupError, match="is_catching_up"):
        next(resumed._federation.members[0].learner.model.parameters()).sum()
    with pytest.raises(fp.SetupError, match=r"model was called at step 30.*no such call"):
        resumed.model()
    resumed.fit(41)
    assert not resumed.is_catching_up
    assert_same(resumed, OneMachine().fit(41))


def test_a_sweep_over_pytorch_s_seed_is_refused(make_trainer, tmp_path):
    def make(seed):
        torch.manual_seed(seed)
        return make_trainer(nn.Linear(12, 2), checkpoint=tmp_path / "run")

    make(1).fit(2)
    assert make(1).step == 2
    with pytest.raises(fp.SetupError, match="the model's weight"):
        make(2)


def test_other_class_weights_in_an_unseeded_model_are_refused(make_trainer, tmp_path):
    def make(weight):
        as_a_new_process(int(weight))
        model = nn.Linear(12, 2)
        model.register_buffer("weights", torch.tensor([1.0, weight]))
        return make_trainer(model, checkpoint=tmp_path / "run")

    make(1.0).fit(2)
    with pytest.raises(fp.SetupError, match="the model's weights"):
        make(3.0)


def test_a_difference_in_one_early_step_is_refused(make_trainer, tmp_path, monkeypatch):
    def script(factor, **more):
        trainer = make_trainer(
            loss=lambda model, batch: loss(model, batch) * float(os.environ[SWITCH]),
            checkpoint=tmp_path / "run",
            **more,
        )
        for steps, value in ((8, 1), (9, factor), (20, 1)):
            monkeypatch.setenv(SWITCH, str(value))
            trainer.fit(steps)
        return trainer

    expected = plain(script(1).model())
    written = (tmp_path / "run").read_bytes()
    with pytest.raises(fp.SetupError, match="in step 9"):
        script(1.000001)
    assert (tmp_path / "run").read_bytes() == written
    assert plain(script(2, check_code=False).model()) == expected


def test_so_is_another_value_of_a_tensor_at_a_site(session, make_trainer, tmp_path):
    def script(value):
        trainer = make_trainer(
            loss=lambda model, batch: loss(model, batch) * scales[0],
            sites=["site-00"],
            checkpoint=tmp_path / "run",
        )
        scales.append(torch.tensor(value).to(session.sites["site-00"].device))
        trainer.fit(3)

    for value in (1.0, 1.0):
        scales = []
        script(value)
    scales = []
    with pytest.raises(fp.SetupError, match="tensor at a site that loss reads"):
        script(2.0)


@pytest.mark.parametrize(
    ("first", "again"),
    [
        (lambda x: x.clamp_(-0.2, 0.2), lambda x: x.clamp_(-0.3, 0.3)),
        (lambda x: x.sum().item(), lambda x: x.sum().item() + x.max().item()),
        (torch.Tensor.normal_, torch.Tensor.normal_),
    ],
    ids=["another write", "another read", "a draw"],
)
def test_a_report_that_cannot_be_repeated_is_refused(make_trainer, tmp_path, first, again):
    def script(use):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / "run")
        trainer.fit(3, lambda _: use(optimizers[-1].param_groups[0]["params"][0].detach()))

    script(first)
    with pytest.raises(fp.SetupError, match="the report of step 1"):
        script(again)


def test_another_metric_does_not_get_the_saved_answer(make_trainer, tmp_path):
    def script(power):
        trainer = make_trainer(checkpoint=tmp_path / "run")
        trainer.fit(2)
        trainer.evaluate(lambda model, batch: loss(model, batch) ** power)
        trainer.fit(4)

    script(1)
    with pytest.raises(fp.SetupError, match="evaluate was called at step 2"):
        script(2)


@pytest.fixture
def without_room(monkeypatch):
    monkeypatch.setattr(looks, "ROOM_BYTES_IN_A_FILE", 100)
    monkeypatch.setattr(looks, "ROOM_BYTES_AT_SITES", 100)


def test_models_that_find_no_room_are_kept_beside_it(make_trainer, kept, without_room):
    assert_survives(model_that_keeps_its_last_scores, make_trainer, kept)


def test_one_that_is_gone_from_there_is_refused(make_trainer, tmp_path, without_room):
    def script(*fits):
        trainer = make_trainer(checkpoint=tmp_path / "run")
        for steps in fits:
            trainer.fit(steps)
            trainer.model()

    script(2, 4)
    (only,) = (tmp_path / "run.models").iterdir()
    only.write_bytes(only.read_bytes()[:-1])
    with pytest.raises(fp.SetupError, match="has lost it"):
        script(2, 4)


def test_a_fresh_run_leaves_the_models_of_a_checkpoint_that_was_moved(
    make_trainer, tmp_path, without_room
):
    def script(seed):
        trainer, models = make_trainer(seed=seed, checkpoint=tmp_path / "run"), []
        for steps in (2, 4, 6):
            trainer.fit(steps)
            models.append(plain(trainer.model()))
        return models

    first = script(0)
    assert any((tmp_path / "run.models").iterdir())
    (tmp_path / "run").rename(tmp_path / "moved")
    assert script(1) != first
    (tmp_path / "moved").replace(tmp_path / "run")
    assert script(0) == first


def test_they_leave_a_full_disk_to_the_checkpoint(
    make_trainer, tmp_path, without_room, monkeypatch, caplog
):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (10**6, 0, 1000))
    trainer = make_trainer(checkpoint=tmp_path / "run")
    trainer.fit(3, lambda _: trainer.model())
    assert caplog.text.count("no room for the model of step") == 1
    assert [each.name for each in tmp_path.iterdir()] == ["run"]


def test_a_checkpoint_can_be_looked_at_without_its_script(make_trainer, kept):
    trainer, _, _ = epoch_loop(functools.partial(make_trainer, **kept), lambda _: None)
    opened = make_trainer(rows=range(32), **kept)
    assert plain(opened.model()) == plain(trainer.model())
    assert opened.evaluate(rows=range(32, 48)) == trainer.evaluate(rows=range(32, 48))


def test_also_if_its_model_has_state_in_python(make_trainer, tmp_path):
    class Warming(nn.Sequential):
        calls = 0

        def forward(self, scans):
            self.calls += self.training
            return super().forward(scans) * self.calls / 10

    (trainer := make_trainer(Warming(network()), checkpoint=tmp_path / "run")).fit(4)
    opened = make_trainer(Warming(network()), checkpoint=tmp_path / "run")
    assert opened.evaluate() == trainer.evaluate() and opened.model().calls == 4


def test_or_its_loss_has(make_trainer, tmp_path):
    def make():
        return make_trainer(loss=one_machine.Counting(), checkpoint=tmp_path / "run")

    (trainer := make()).fit(4)
    assert make().evaluate() == trainer.evaluate()


def test_a_new_look_at_the_checkpoint_s_step_ends_catching_up(make_trainer, tmp_path):
    def report(event):
        if event.step == 4:
            models.append(plain(resumed.model()))

    make_trainer(checkpoint=tmp_path / "run").fit(4, lambda _: None)
    models, resumed = [], make_trainer(checkpoint=tmp_path / "run")
    resumed.fit(7, report)
    assert models == [plain(OneMachine().fit(4).model())]
    assert_same(resumed, OneMachine().fit(7))


def test_a_script_that_goes_on_after_a_nan_does_so_again(make_trainer, tmp_path):
    def script(steps, name):
        def counted(model, batch):
            calls.append(None)
            return loss(model, batch)

        optimizers, calls = [], []
        given = {"loss": counted, "optimizer": keeping(optimizers)}
        trainer = make_trainer(checkpoint=tmp_path / name, **given)
        trainer.fit(2)
        for rate in (torch.nan, 0.02):
            for each in optimizers:
                each.param_groups[0]["lr"] = rate
            try:
                trainer.fit(steps)
            except fp.OperationFailed as error:
                errors.append(str(error))
        return plain(trainer.model()), len(calls)

    errors = []
    assert script(6, "run") == script(6, "run")
    assert script(9, "run")[0] == script(9, "whole")[0]
    assert len(errors) == 4 and errors[0] == errors[1]


def test_models_at_a_site_give_way_to_the_checkpoint(make_cluster, without_room):
    def script(session):
        trainer = fp.Trainer(
            *(session, nn.Linear(12, 20_000), "ward"),
            loss=loss,
            optimizer=lambda model: torch.optim.SGD(model.parameters(), 0.1),
            checkpoint="run",
            checkpoint_at="sites",
        )
        for steps in range(1, 8):
            trainer.fit(steps)
            trainer.model()
        return trainer

    cluster = make_cluster(sites=1, rtt_ms=0, researcher_disk_bytes=4 << 20)
    one_machine.add_wards(cluster)
    with cluster.connect() as session:
        assert script(session).step == 7
        names = list(session.sites["site-00"].datasets())
        assert 0 < sum("@model-" in name for name in names) < 6


def test_a_pruned_model_can_be_copied_while_catching_up(make_trainer, tmp_path):
    def copied(trainer):
        model = copy.deepcopy(trainer.model())
        return plain(model), model[0].weight.tolist()

    def script():
        prune.l1_unstructured((model := one_machine.network())[0], "weight", 0.3)
        trainer = make_trainer(model, checkpoint=tmp_path / "run")
        return [trainer.fit(steps) or copied(trainer) for steps in (2, 4)]

    assert script() == script()
