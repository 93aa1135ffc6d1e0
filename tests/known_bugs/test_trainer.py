"""Where the Trainer refuses an ordinary script, or gives it the results of another."""

import contextlib
import copy
import functools
import os
import types

import pytest
import torch
from torch.nn.utils import prune

import farpoint as fp
from tests.training import one_machine
from tests.training.conftest import make_trainer
from tests.training.test_going_back import keeping
from tests.training.test_resuming import Crash, outcome, plain
from tests.training.test_scripts import from_its_step, rate, weight_of

__all__ = ["make_trainer"]
pytestmark = pytest.mark.timeout(120)


@pytest.fixture(scope="module")
def wards(cluster):
    one_machine.add_wards(cluster, name := "known-bugs-wards")
    return name


@pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="its edits may build on earlier ones")
def test_a_loop_that_begins_at_its_step_sets_each_epoch_s_rate(make_trainer, tmp_path):
    script, saved = from_its_step(rate), functools.partial(make_trainer, checkpoint=tmp_path / "a")
    with pytest.raises(Crash):
        outcome(script, saved, 6)
    assert outcome(script, saved) == outcome(script, make_trainer)


def silent(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


def assert_own_or_refused(script, *given):
    """The script's second argument names its checkpoint."""
    with contextlib.suppress(fp.SetupError):
        resumed = script(*given, "run")
        assert resumed == script(*given, "whole")


@silent("a large seed passes for one that PyTorch drew")
def test_a_sweep_over_large_seeds_gets_each_seed_s_run(make_trainer, tmp_path):
    def script(seed, name):
        torch.manual_seed(seed)
        (trainer := make_trainer(torch.nn.Linear(12, 2), checkpoint=tmp_path / name)).fit(2)
        return trainer.losses

    script(1 << 32, "run")
    assert_own_or_refused(script, (1 << 32) + 1)


@silent("asking lets any report leave out its writes")
def test_an_ablation_that_asks_if_it_catches_up_gets_its_own_run(make_trainer, tmp_path):
    def script(clamps, name):
        def report(event):
            if not trainer.is_catching_up:
                log.append(event.step)
            if clamps:
                weight_of(optimizers[-1]).clamp_(-0.1, 0.1)

        optimizers, log = [], []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        trainer.fit(3, report)
        return trainer.losses

    script(True, "run")
    assert_own_or_refused(script, False)


@silent("only the tensors that exist when the Trainer is made are summed")
def test_a_sweep_over_a_late_protected_tensor_gets_its_own_run(
    session, wards, make_trainer, tmp_path
):
    def script(scale, name):
        held = {}
        trainer = make_trainer(
            loss=lambda model, batch: one_machine.loss(model, batch) * held[0].square().mean(),
            sites=["site-00"],
            checkpoint=tmp_path / name,
        )
        held[0] = session.sites["site-00"].dataset(wards)["scans"] * scale
        trainer.fit(2)
        return trainer.losses

    script(2.0, "run")
    assert_own_or_refused(script, 3.0)


@silent("the search for means to edit does not follow the environment")
def test_a_loop_that_begins_at_its_step_keeps_an_edit_of_the_environment(
    make_trainer, tmp_path, monkeypatch
):
    def weighted(model, batch):
        return one_machine.loss(model, batch) * float(os.environ["LOSS_WEIGHT"])

    def script(epochs, name):
        monkeypatch.setenv("LOSS_WEIGHT", "1")
        trainer = make_trainer(loss=weighted, checkpoint=tmp_path / name)
        for epoch in range(trainer.step // 2, epochs):
            trainer.fit(2 * epoch + 2)
            os.environ["LOSS_WEIGHT"] = str(0.5 ** (epoch + 1))
        return trainer.losses

    script(1, "run")
    assert_own_or_refused(script, 2)


@silent("means to edit are sought only in loops")
def test_a_script_that_skips_a_stage_keeps_the_edit_after_it(make_trainer, tmp_path):
    def script(steps, name):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        if trainer.step < 2:
            trainer.fit(2)
            for each in optimizers:
                each.param_groups[0]["lr"] = 0.001
        trainer.fit(steps)
        return trainer.losses

    script(2, "run")
    assert_own_or_refused(script, 4)


@silent("only the entries whose keys it spells are compared")
def test_a_metric_that_loops_over_keys_gets_its_own_answer(make_trainer, tmp_path):
    def script(table, name):
        def metric(model, batch):
            return one_machine.loss(model, batch) * table["a"] / sum(table[x] for x in table)

        trainer = make_trainer(checkpoint=tmp_path / name)
        return [trainer.fit(steps) or trainer.evaluate(metric) for steps in (2, 4)]

    script({"a": 1, "b": 1}, "run")
    assert_own_or_refused(script, {"a": 1, "b": 3})


@pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="naming a variable counts as an edit")
@pytest.mark.parametrize("use", ["reads", "evaluates"])
def test_a_loop_that_begins_at_its_step_and_only_reads_resumes(make_trainer, tmp_path, use):
    def weighted(model, batch):
        return one_machine.loss(model, batch) * config.weight

    def reads(trainer):
        return config.weight

    def evaluates(trainer):
        return trainer.evaluate(weighted)

    def script(epochs, name):
        trainer = make_trainer(loss=weighted, checkpoint=tmp_path / name)
        for epoch in range(trainer.step // 2, epochs):
            trainer.fit(2 * epoch + 2)
            look(trainer)
        return trainer.losses

    config, look = types.SimpleNamespace(weight=0.5), reads if use == "reads" else evaluates
    script(1, "run")
    assert script(2, "run") == script(2, "whole")


@pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="it looks like an ablation")
def test_a_reset_may_be_left_out_while_catching_up(make_trainer, tmp_path):
    def script(steps, name):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        trainer.fit(2)
        for each in () if trainer.is_catching_up else optimizers:
            each.state.clear()
        trainer.fit(steps)
        return trainer.losses

    script(4, "run")
    assert script(6, "run") == script(6, "whole")


@pytest.mark.xfail(raises=RuntimeError, strict=True, reason="it keeps a site tensor's graph")
def test_a_pruned_model_can_be_copied_while_catching_up(make_trainer, tmp_path):
    def script():
        prune.l1_unstructured((model := one_machine.network())[0], "weight", 0.3)
        trainer = make_trainer(model, checkpoint=tmp_path / "run")
        return [trainer.fit(steps) or plain(copy.deepcopy(trainer.model())) for steps in (2, 4)]

    assert script() == script()


@pytest.mark.xfail(raises=fp.OperationFailed, strict=True, reason="every written buffer counts")
def test_a_buffer_that_only_logs_may_hold_nan(make_trainer):
    def logged(model, batch):
        model.recall.div_(0)
        return one_machine.loss(model, batch)

    (model := one_machine.network()).register_buffer("recall", torch.zeros(2))
    (trainer := make_trainer(model, loss=logged)).fit(4)
    assert trainer.step == 4


@pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="any report may have state")
def test_a_report_that_only_prints_may_follow_a_look(make_trainer, tmp_path):
    def make():
        return make_trainer(loss=one_machine.Counting(), checkpoint=tmp_path / "run")

    make().fit(2, print)
    (resumed := make()).evaluate()
    resumed.fit(4, print)
    assert resumed.step == 4


@pytest.mark.xfail(raises=fp.SiteUnreachable, reason="the newcomer's copy is taken as confirmed")
def test_a_resumed_run_outlives_the_site_that_a_newcomer_is_copying(make_cluster):
    cluster = make_cluster(sites=3, rtt_ms=0)
    first, second, newcomer = cluster.site_names
    for site in cluster.site_names:
        cluster.add_dataset(site, "d", {"x": torch.arange(200.0).view(100, 2) / 200})
        cluster.grant(site, "d", release="aggregates")

    def trainer_at(session, sites):
        torch.manual_seed(0)
        return fp.Trainer(
            *(session, torch.nn.Linear(2, 1), "d"),
            loss=lambda model, batch: model(batch["x"]).square().mean(),
            optimizer=lambda model: torch.optim.SGD(model.parameters(), 0.1),
            sites=sites,
            checkpoint="run",
            checkpoint_at="sites",
            on_site_loss="continue",
        )

    with cluster.connect() as session:
        trainer_at(session, [first, second]).fit(5)
    with contextlib.closing(cluster.connect()) as session:
        cluster.cut(first, newcomer)
        resumed = trainer_at(session, cluster.site_names)
        cluster.kill(first)
        resumed.fit(10)
        assert resumed.step == 10
