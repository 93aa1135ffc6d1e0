"""Where the Trainer refuses an ordinary script, or gives it the results of another."""

import contextlib
import functools
import types

import pytest
import torch
from torchmetrics import MeanMetric

import farpoint as fp
from farpoint.site.policy.steward import Steward
from farpoint.training import terms
from tests.training import one_machine
from tests.training.conftest import as_a_new_process, make_trainer
from tests.training.test_going_back import keeping
from tests.training.test_hooks import Penalised, Scaled, Task
from tests.training.test_recalled_metrics import curve
from tests.training.test_resuming import Crash, outcome
from tests.training.test_same_run import on_a_field
from tests.training.test_scripts import from_its_step, rate, weight_of
from tests.training.test_site_loss import trainer_on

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


@silent("the loss is compared only by its steps, and when the Trainer is made")
def test_a_setting_that_loss_reads_only_in_evaluate_gets_its_own_answer(make_trainer, tmp_path):
    def script(scale, name):
        def scaled(model, batch):
            return one_machine.loss(model, batch) * (1 if model.training else config.scale)

        config = types.SimpleNamespace(scale=1)
        (trainer := make_trainer(loss=scaled, checkpoint=tmp_path / name)).fit(1)
        config.scale = scale
        return trainer.evaluate(), trainer.fit(2)

    script(2, "run")
    assert_own_or_refused(script, 3)


@pytest.mark.xfail(raises=fp.ObjectLost, strict=True, reason="no witness sees its tensors")
def test_an_outer_optimizer_may_keep_tensors_in_an_attribute(make_trainer, tmp_path):
    class Heavy(torch.optim.SGD):
        velocity = 0

        @torch.no_grad()
        def step(self):
            first = self.param_groups[0]["params"][0]
            self.velocity = 0.9 * self.velocity + first.grad
            first.sub_(self.velocity)

    for steps in (2, 4):
        trainer = make_trainer(outer_optimizer=lambda x: Heavy(x), checkpoint=tmp_path / "run")
        trainer.fit(steps)
    assert trainer.step == 4


@pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="they are no scaled run of draws")
@pytest.mark.parametrize(
    "draw", [torch.nn.init.orthogonal_, lambda x: torch.nn.init.trunc_normal_(x, a=-0.5, b=0.5)]
)
def test_unseeded_orthogonal_or_truncated_weights_resume(make_trainer, tmp_path, draw):
    for number in (1, 2):
        as_a_new_process(number)
        draw((model := torch.nn.Linear(12, 2)).weight)
        (trainer := make_trainer(model, checkpoint=tmp_path / "run")).fit(2 * number)
    assert trainer.step == 4


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="resuming takes all sites in silence")
def test_a_lost_site_that_rejoins_on_resuming_is_reported(make_cluster, tmp_path):
    def script(steps, lost=None):
        with contextlib.closing(cluster.connect()) as session:
            trainer = trainer_on(session, on_site_loss="continue", checkpoint=tmp_path / "run")
            trainer.fit(2)
            if lost:
                cluster.kill(lost)
            trainer.fit(steps)
            return [type(each) for each in trainer.events]

    one_machine.add_wards(cluster := make_cluster(sites=2, rtt_ms=0))
    script(4, "site-01")
    cluster.restart("site-01")
    assert script(6) == [fp.SiteLost, fp.SiteReturned]


@pytest.mark.xfail(raises=ValueError, strict=True, reason="the hook gets its copy's parameter")
def test_a_hook_may_look_up_a_mask_by_its_parameter(make_trainer):
    model = one_machine.network()
    masks = {each: each > 0 for each in model.parameters()}
    for each in model.parameters():
        each.register_hook(lambda given, own=each: given * masks[own].to(given.device))
    (trainer := make_trainer(model)).fit(2)
    assert trainer.step == 2


@pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="the key may be any")
def test_a_longer_run_resumes_if_its_metric_gets_settings_by_name(make_trainer, tmp_path):
    def script(epochs):
        def setting(name):
            return config[name]

        config = {"scale": 2, "epochs": epochs}
        return curve(
            make_trainer,
            tmp_path / "run",
            lambda *x: one_machine.loss(*x) * setting("scale") * config["scale"],
            epochs,
        )

    assert script(2) == script(3)[:2]


@pytest.mark.xfail(
    raises=fp.SetupError, strict=True, reason="it looks like a sweep over that tensor"
)
def test_an_unseeded_script_may_replace_a_layer_s_weights(make_trainer, tmp_path):
    for number in (1, 2):
        as_a_new_process(number)
        optimizers, model = [], torch.nn.Linear(12, 2)
        trainer = make_trainer(model, optimizer=keeping(optimizers), checkpoint=tmp_path / "run")
        trainer.fit(2)
        new = torch.nn.Linear(12, 2).weight.data
        for weight in (each.param_groups[0]["params"][0] for each in optimizers[-3:]):
            weight.data = new.to(weight.device)
        trainer.fit(2 + 2 * number)
    assert trainer.step == 6


@silent("a library's metric may total its calls unasked, so that is not refused")
def test_the_total_of_a_library_s_metric_goes_on(make_trainer, tmp_path):
    def script(steps, name):
        total = MeanMetric()
        (trainer := make_trainer(sites=["site-00"], checkpoint=tmp_path / name)).fit(1)
        trainer.evaluate(lambda *x: total((value := one_machine.loss(*x)).cpu()).to(value.device))
        trainer.fit(steps)
        return total.weight.item()

    script(3, "run")
    assert_own_or_refused(script, 3)


@silent("its steps must issue what they issued then")
def test_a_run_of_an_earlier_release_tells_like_fields_apart(
    cluster, make_trainer, tmp_path, monkeypatch
):
    def script(target, name):
        given = {
            "dataset": "known-bugs-outcomes",
            "sites": ["site-00"],
            "checkpoint": tmp_path / name,
        }
        return on_a_field(functools.partial(make_trainer, **given), target)

    fields = one_machine.scans_of("site-00")
    cluster.add_dataset("site-00", "known-bugs-outcomes", fields | {"deaths": 1 - fields["labels"]})
    cluster.grant("site-00", "known-bugs-outcomes", release="aggregates")
    with monkeypatch.context() as patch:
        patch.setattr(terms, "marks_fields", lambda _: False)
        script("labels", "run")
    assert_own_or_refused(script, "deaths")


@pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="its `update` leaves a total behind")
def test_a_metric_that_resets_its_own_total_resumes(make_trainer, tmp_path):
    def script(epochs):
        def metric(model, batch):
            total.reset()
            total.update(one_machine.loss(model, batch).cpu())
            return total.compute().to(batch["scans"].device)

        total = MeanMetric()
        return curve(make_trainer, tmp_path / "run", metric, epochs)

    assert script(2) == script(3)[:2]


@pytest.mark.xfail(raises=fp.ReleaseRefused, strict=True, reason="a read is repeated as it went")
def test_a_stop_that_a_report_caught_is_over_when_it_resumes(make_cluster, tmp_path):
    def script(steps, report):
        trainer = trainer_on(session, optimizer=keeping(optimizers), checkpoint=tmp_path / "run")
        trainer.fit(steps, report)
        return trainer.step

    def read(_):
        weight_of(optimizers[-1]).sum().item()

    def read_in_a_stop(event):
        steward.stop_releases(event.step == 1)
        with contextlib.suppress(fp.ReleaseRefused):
            read(event)
        steward.stop_releases(False)

    one_machine.add_wards(cluster := make_cluster(sites=1, rtt_ms=0))
    optimizers, steward = [], Steward(cluster.config("site-00"))
    with contextlib.closing(cluster.connect()) as session:
        script(2, read_in_a_stop)
        assert script(4, read) == 4


@pytest.mark.xfail(raises=fp.OperationFailed, strict=True, reason="no third site shows it as usual")
def test_an_optimizer_that_adds_noise_outlasts_a_return_to_one_site(make_cluster):
    def noisy(model):
        def shake(*_):
            (weight := weight_of(made)).add_(torch.randn_like(weight), alpha=1e-3)

        (made := one_machine.adamw(model)).register_step_post_hook(shake)
        return made

    one_machine.add_wards(cluster := make_cluster(sites=2, rtt_ms=0))
    with contextlib.closing(cluster.connect()) as session:
        (trainer := trainer_on(session, on_site_loss="continue", optimizer=noisy)).fit(2)
        cluster.kill("site-01")
        trainer.fit(4)
        cluster.restart("site-01")
        while len(trainer.sites) < 2:
            trainer.fit(trainer.step + 2)
        trainer.fit(trainer.step + 2)
    assert [type(each) for each in trainer.events] == [fp.SiteLost, fp.SiteReturned]


@silent("at the checkpoint's end the sites are asked, and the lost one is among them")
def test_a_finished_run_s_last_answer_leaves_out_a_site_that_was_lost(make_cluster, tmp_path):
    def script(lost=None):
        with contextlib.closing(cluster.connect()) as session:
            trainer = trainer_on(session, on_site_loss="continue", checkpoint=tmp_path / "run")
            trainer.fit(2)
            if lost:
                cluster.kill(lost)
            trainer.fit(4)
            return trainer.evaluate()

    one_machine.add_wards(cluster := make_cluster(sites=2, rtt_ms=0))
    first = script("site-01")
    cluster.restart("site-01")
    assert script() == first


@pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="its checkpoint has half of that turn")
def test_a_private_script_may_read_after_an_edit_and_an_evaluation(make_cluster, tmp_path):
    def script():
        torch.manual_seed(0)
        optimizers = []
        trainer = fp.Trainer(
            *(session, torch.nn.Linear(12, 2), "private"),
            loss=one_machine.loss,
            optimizer=keeping(optimizers),
            privacy=fp.Privacy(epsilon=4, passes=2, clip=1),
            checkpoint=tmp_path / "run",
        )
        trainer.fit(2)
        weight_of(optimizers[-1]).clamp_(-0.2, 0.2)
        return trainer.evaluate(bound=99), weight_of(optimizers[-1]).norm().item()

    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset("site-00", "private", one_machine.scans_of("site-00"))
    cluster.grant("site-00", "private")
    with contextlib.closing(cluster.connect()) as session:
        assert script() == script()


@silent("the hook writes to each site's copy, and nothing sees the script read the given model")
def test_the_given_model_shows_what_its_own_hook_has_logged(make_trainer):
    with contextlib.suppress(ValueError):
        make_trainer(model := Penalised()).fit(1)
        assert isinstance(model.penalty, torch.Tensor)


@silent("each site's hook has its own copy of the object")
def test_an_edit_of_a_hook_s_object_holds_from_the_next_step(make_trainer):
    def losses(limit):
        (model := one_machine.network())[0].weight.register_hook((task := Task()).clip)
        (trainer := make_trainer(model)).fit(1)
        task.limit = limit
        trainer.fit(4)
        return trainer.losses

    with contextlib.suppress(ValueError):
        assert losses(0.0) != losses(0.01)


@silent("a rate that nothing has written to yet is taken for one that is set by assignment")
def test_a_loop_that_begins_at_its_step_still_fills_its_rate(make_trainer, tmp_path):
    def script(name, epochs):
        given = torch.tensor(0.1)
        trainer = make_trainer(
            optimizer=lambda model: torch.optim.SGD(model.parameters(), given),
            scheduler=None,
            checkpoint=tmp_path / name,
            check_code=False,
        )
        trainer.fit(trainer.step)
        for epoch in range(trainer.step // 2, epochs):
            given.fill_(0.1 / 2**epoch)
            trainer.fit(2 * epoch + 2)
        return trainer.losses[trainer.step]

    script("run", 2)
    with contextlib.suppress(fp.SetupError):
        assert script("run", 4) == script("whole", 4)


@pytest.mark.xfail(raises=AssertionError, reason="each copy has all the means that are under way")
def test_a_delayed_run_keeps_no_more_copies_than_are_promised(make_cluster):
    def peak_bytes(on_site_loss):
        seen = []
        with cluster.connect() as session:
            fp.Trainer(
                session,
                model,
                "d",
                loss=lambda model, batch: model(batch["x"]).square().mean(),
                optimizer=lambda model: torch.optim.SGD(model.parameters(), 1e-5),
                on_site_loss=on_site_loss,
                delay=delay,
            ).fit(60, lambda _: seen.append(cluster.stats("site-00").bytes), progress=False)
        return max(seen)

    cluster, model, delay = make_cluster(sites=2, rtt_ms=40), torch.nn.Linear(400, 400), 6
    for site in cluster.site_names:
        cluster.add_dataset(site, "d", {"x": torch.randn(256, 400)})
        cluster.grant(site, "d", release="aggregates")
    assert peak_bytes("raise") + (6 + delay) * model.weight.nbytes >= peak_bytes("continue")


@pytest.mark.xfail(raises=ValueError, strict=True, reason="what it collects passes for an edit")
def test_the_given_model_may_run_between_fits_although_its_hook_collects(make_trainer):
    class Logging(Scaled):
        def __init__(self):
            super().__init__()
            self.means = []
            self.body.register_forward_hook(lambda *x: self.means.append(x[2].detach().mean()))

    (trainer := make_trainer(model := Logging())).fit(1)
    one_machine.loss(model, one_machine.scans_of("site-01"))
    trainer.fit(2)
    assert trainer.step == 2
