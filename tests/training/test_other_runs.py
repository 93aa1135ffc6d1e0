"""A script gets a checkpoint's results only if they are its own. Unseeded draws count as such."""

import random
import types

import monai
import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils import parametrizations

import farpoint as fp
from farpoint.training import looks, unseeded
from tests.training import one_machine
from tests.training.conftest import as_a_new_process
from tests.training.one_machine import loss, network
from tests.training.test_going_back import keeping
from tests.training.test_resuming import plain


def initialised(initialise):
    model = nn.Sequential(nn.Linear(12, 33), nn.Linear(33, 2))
    for layer in model:
        initialise(layer.weight)
    return model


def small_normals():
    model = nn.Sequential(nn.Linear(12, 2))
    model[0].tables = nn.ModuleList(nn.Embedding(rows, 1) for rows in (8, 5, 7, 16, 17, 40, 4))
    nn.init.kaiming_normal_(model[0].weight)
    return model


MODELS = {
    "default": lambda: nn.Linear(12, 2),
    "narrow": lambda: nn.Sequential(nn.Linear(12, 1), nn.Linear(1, 1), nn.Linear(1, 2)),
    "spectral norm": lambda: parametrizations.spectral_norm(nn.Linear(12, 2)),
    "weight norm": lambda: parametrizations.weight_norm(nn.Linear(12, 2)),
    "normal": lambda: initialised(nn.init.kaiming_normal_),
    "truncated": lambda: initialised(lambda x: nn.init.trunc_normal_(x, std=0.02)),
    "small normal": small_normals,
    "given backbone": lambda: nn.Sequential(network(), nn.Linear(2, 2)),
}


@pytest.mark.parametrize("make", MODELS.values(), ids=MODELS)
def test_unseeded_initial_weights_resume_with_a_word(make_trainer, tmp_path, caplog, make):
    as_a_new_process(1)
    make_trainer(first := make(), checkpoint=tmp_path / "run").fit(4)
    for number, steps in ((2, 6), (3, 8)):
        as_a_new_process(number)
        (resumed := make_trainer(make(), checkpoint=tmp_path / "run")).fit(steps)
    (unbroken := make_trainer(first)).fit(8)
    assert plain(resumed.model()) == plain(unbroken.model())
    assert "began with other values" in caplog.text


def test_a_large_table_is_found_among_later_draws_unless_a_row_was_given():
    as_a_new_process(1)
    torch.rand(300_000)
    tables = {name: nn.Embedding(999, 25, padding_idx=0).weight.data for name in "abc"}
    tables["b"][500] = torch.linspace(1, 2, 25)
    tables["c"] = tables["c"].bfloat16()
    assert unseeded.laws_of(tables).keys() == {"a", "c"}


def pretrained(number):
    model = nn.Linear(12, 2)
    with torch.random.fork_rng():
        torch.manual_seed(number)
        model.load_state_dict(nn.Linear(12, 2).state_dict())
    return nn.Sequential(model, nn.Linear(2, 2))


def with_a_prior(number):
    model = nn.Sequential(nn.Linear(12, 1), nn.Linear(1, 2))
    model[0].bias.data.fill_(number / 10)
    return model


SWEEPS = {
    "pretrained": pretrained,
    "pretrained first": lambda n: pretrained(n) if n == 1 else fresh(),
    "pretrained last": lambda n: pretrained(n) if n == 2 else fresh(),
    "scale": lambda n: initialised(lambda x: nn.init.normal_(x, std=n / 10)),
    "prior": with_a_prior,
}


def fresh():
    return nn.Sequential(nn.Linear(12, 2), nn.Linear(2, 2))


@pytest.mark.parametrize("make", SWEEPS.values(), ids=SWEEPS)
def test_a_sweep_over_weights_is_refused_in_an_unseeded_script(make_trainer, tmp_path, make):
    as_a_new_process(1)
    (first := make_trainer(make(1), checkpoint=tmp_path / "run")).fit(2)
    as_a_new_process(2)
    with pytest.raises(fp.SetupError, match="not both unseeded draws"):
        make_trainer(make(2), checkpoint=tmp_path / "run")
    vouched = make_trainer(make(2), checkpoint=tmp_path / "run", check_code=False)
    assert plain(vouched.model()) == plain(first.model())


def test_so_is_the_next_draw_of_a_seeded_one(make_trainer, tmp_path):
    make_trainer(fresh(), checkpoint=tmp_path / "run").fit(2)
    with pytest.raises(fp.SetupError, match="not both unseeded draws"):
        make_trainer(fresh(), checkpoint=tmp_path / "run")


def drawing(draw):
    return lambda model, batch: loss(model, batch) * float(draw())


def torch_s():
    (generator := torch.Generator()).seed()
    return lambda: torch.rand((), generator=generator)


def composed():
    flips = monai.transforms.Compose([monai.transforms.RandFlip(0.5)])
    return lambda: flips(torch.tensor([[0.5, 1]]))[0, 0]


UNSEEDED = {
    "torch": torch_s,
    "numpy": lambda: np.random.default_rng().random,
    "legacy": lambda: np.random.RandomState().rand,
    "random": lambda: random.Random().random,
    "monai": composed,
}


@pytest.mark.parametrize("make", UNSEEDED.values(), ids=UNSEEDED)
def test_an_unseeded_generator_resumes(make_trainer, tmp_path, make):
    (first := make_trainer(loss=drawing(make()), checkpoint=tmp_path / "run")).fit(4)
    (resumed := make_trainer(loss=drawing(make()), checkpoint=tmp_path / "run")).fit(6)
    assert first.losses.items() <= resumed.losses.items()


def test_a_sweep_over_the_children_of_a_large_seed_is_refused(make_trainer, tmp_path):
    first, second = np.random.default_rng(1 << 120).spawn(2)
    make_trainer(loss=drawing(first.random), checkpoint=tmp_path / "run").fit(2)
    with pytest.raises(fp.SetupError, match="another state of the generator"):
        make_trainer(loss=drawing(second.random), checkpoint=tmp_path / "run")


@pytest.mark.parametrize("size", [1, 5 << 20], ids=["small", "large"])
@pytest.mark.parametrize("epoch", [1, 2])
def test_another_tensor_at_a_site_in_any_fit_is_refused(
    session, make_trainer, tmp_path, size, epoch
):
    def script(value):
        scales, device = {}, session.sites["site-00"].device
        trainer = make_trainer(
            loss=lambda model, batch: loss(model, batch) * scales[0][-1],
            sites=["site-00"],
            checkpoint=tmp_path / "run",
        )
        for number in (1, 2):
            scales[0] = torch.full((size,), value if number == epoch else 1.0, device=device)
            trainer.fit(2 * number)

    script(2.0)
    script(2.0)
    with pytest.raises(fp.SetupError, match="tensor at a site that loss reads"):
        script(3.0)


def test_so_is_one_that_may_not_leave(session, wards, make_trainer, tmp_path):
    def make(name, derive):
        held = derive(session.sites["site-00"].dataset(wards)["scans"])
        return make_trainer(
            loss=lambda model, batch: loss(model, batch) * held.mean(),
            sites=["site-00"],
            checkpoint=tmp_path / name,
        )

    make("all", lambda x: x * 2).fit(2)
    assert make("all", lambda x: x * 2).step == 2
    with pytest.raises(fp.SetupError, match="held"):
        make("all", lambda x: x * 3)


def test_a_sweep_over_the_outer_rate_is_refused(make_trainer, tmp_path):
    def script(decay):
        def outer(weights):
            made.append(torch.optim.SGD(weights, 1.0))
            return made[-1]

        made = []
        trainer = make_trainer(outer_optimizer=outer, average_every=2, checkpoint=tmp_path / "run")
        for steps in (2, 4):
            trainer.fit(steps)
            for each in made:
                each.param_groups[0]["lr"] *= decay

    script(0.9)
    script(0.9)
    with pytest.raises(fp.SetupError, match="outer optimizer's settings in step 3"):
        script(0.1)


@pytest.mark.parametrize("check_code", [True, False])
@pytest.mark.parametrize("edit", [{"a": torch.cos}, {"b": torch.sin}, {"a": torch.sin, "b": abs}])
def test_a_metric_with_another_table_gets_no_saved_answer(make_trainer, tmp_path, edit, check_code):
    def script(table):
        trainer = make_trainer(checkpoint=tmp_path / "run", check_code=check_code)
        trainer.fit(2)
        trainer.evaluate(lambda *given: {k: each(loss(*given)) for k, each in table.items()})
        trainer.fit(4)

    script({"a": torch.sin})
    script({"a": torch.sin})
    with pytest.raises(fp.SetupError, match="evaluate was called at step 2"):
        script(edit)


def test_the_untrained_model_is_not_answered_with_the_trained(make_trainer, tmp_path, monkeypatch):
    def script():
        trainer = make_trainer(checkpoint=tmp_path / "run")
        trainer.model()
        trainer.fit(2)

    monkeypatch.setattr(looks, "encoded_model", lambda *_: None)
    script()
    with pytest.raises(fp.SetupError, match="model was called at step 0"):
        script()


def editing(model):
    model[0].weight.register_hook(lambda gradient: gradient * 0.1)
    model[4].register_forward_hook(lambda *given: given[2] / 2)
    model[4].weight.data.mul_(0.5)
    return torch.optim.SGD(model.parameters(), 0.1)


def test_a_checkpoint_does_not_repeat_the_edits_of_the_optimizer_s_maker(make_trainer, tmp_path):
    (saved := make_trainer(optimizer=editing, checkpoint=tmp_path / "run")).fit(3)
    (unsaved := make_trainer(optimizer=editing)).fit(3)
    assert saved.losses == unsaved.losses


def test_nor_does_a_newcomer(make_trainer, tmp_path):
    def hooked(model):
        model[0].weight.register_hook(lambda gradient: calls.append(gradient.device))
        model.register_forward_hook(lambda *given: calls.append(given[2].device))
        return one_machine.adamw(model)

    calls, given = [], {"optimizer": hooked, "checkpoint": tmp_path / "run", "check_code": False}
    make_trainer(sites=["site-00"], **given).fit(1)
    (trainer := make_trainer(**given)).fit(1)
    calls.clear()
    trainer.fit(2)
    assert len(calls) == 6


@pytest.mark.parametrize("edit", [dict.clear, lambda x: next(iter(x)).data.mul_(0.5)])
def test_an_ablation_of_a_report_s_edit_is_refused(make_trainer, tmp_path, edit):
    def script(edit):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / "run")
        trainer.fit(4, lambda event: event.step == 2 and edit(optimizers[-1].state))

    script(edit)
    script(edit)
    with pytest.raises(fp.SetupError, match=r"step [23]"):
        script(len)


@pytest.mark.parametrize("changer", ["forward", "loss"])
def test_an_opened_run_has_the_python_state_of_its_last_step(make_trainer, tmp_path, changer):
    def make():
        class Annealed(nn.Sequential):
            def forward(self, scans):
                self.config.heat[0] *= 0.9 if self.training and changer == "forward" else 1
                return super().forward(scans) / float(self.config.heat[0] * shared.heat)

        def cooling(model, batch):
            shared.heat *= 0.9 if model.training and changer == "loss" else 1
            return loss(model, batch)

        model, shared = Annealed(network()), types.SimpleNamespace(heat=1.0)
        model.config = types.SimpleNamespace(heat=np.ones(1))
        return make_trainer(model, loss=cooling, checkpoint=tmp_path / "run")

    (trainer := make()).fit(4)
    scans = torch.ones(2, 12)
    assert make().evaluate(loss) == trainer.evaluate(loss)
    assert torch.equal(make().model()(scans), trainer.model()(scans))


def test_a_look_that_has_caught_up_leaves_no_report_without_its_state(make_trainer, tmp_path):
    def make():
        return make_trainer(loss=one_machine.Counting(), checkpoint=tmp_path / "run")

    seen = []
    make().fit(2, seen.append)
    (resumed := make()).evaluate()
    with pytest.raises(fp.SetupError, match="look after the fits"):
        resumed.fit(4, seen.append)
