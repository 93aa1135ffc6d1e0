"""A checkpoint gives back each site's state as it was, and earlier formats still open."""

import json
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
import torch.nn.functional as F
from torch import nn

from farpoint.training import checkpoints, digests
from tests.training import journalled, one_machine, stateful
from tests.training.one_machine import OneMachine, assert_same, cosine, network
from tests.training.test_checkpoints import assert_goes_on, kept

__all__ = ["kept"]
FORMAT_1 = Path(__file__).parent / "format_1"
"""Written by the last release of that format after 7 steps: four files, and each site's part."""
FORMAT_2 = Path(__file__).parent / "format_2"
"""Written by release 0.2.0 after two epochs of `journalled.script`."""


class Taught(nn.Module):
    """Its frozen teacher follows the student, and so differs from site to site."""

    def __init__(self):
        super().__init__()
        self.student, self.teacher = network(), network().requires_grad_(False)

    def forward(self, scans):
        return self.student(scans) + self.teacher(scans)


def teaching(model, batch):
    for mean, own in zip(model.teacher.parameters(), model.student.parameters(), strict=True):
        mean.data.lerp_(own.data, 0.1)
    return one_machine.loss(model, batch)


def clamping(model, batch):
    """Writes to a trained parameter, as an embedding with `max_norm` does."""
    model[0].weight.data.mul_(1 - 0.01 * batch["scans"].mean())
    return one_machine.loss(model, batch)


@pytest.mark.parametrize(
    ("make", "settings"),
    [(Taught, {"average_every": 3, "loss": teaching}), (network, {"loss": clamping})],
    ids=["teacher", "written weights"],
)
def test_parameters_that_differ_between_sites_are_not_spliced(make_trainer, kept, make, settings):
    make_trainer(make(), **kept, **settings).fit(6)
    resumed = make_trainer(make(), **kept, **settings)
    resumed.fit(9)
    assert_same(resumed, OneMachine(make(), **settings).fit(9))


@pytest.mark.parametrize(
    "dtype", [torch.bool, torch.bfloat16, torch.float32, torch.int64, torch.complex128], ids=str
)
def test_a_digest_sees_a_changed_value_and_a_swap(session, monkeypatch, dtype):
    monkeypatch.setattr(digests, "_PIECE_ELEMENTS", 7)
    values = (torch.arange(40) % 2).to(dtype)
    changed, swapped = values.clone(), values.clone()
    changed[-1], swapped[:2] = 0, values[:2].flip(0)
    devices = [site.device for site in session.sites.values()]
    copies = [values, values, changed, swapped, values.view(2, 20)]
    group = [
        [each.to(devices[n % 3]), values[:0].to(devices[n % 3])] for n, each in enumerate(copies)
    ]
    assert digests.equal_to_first([group]) == [[True, True, False, False, False]]


class Centred(nn.Module):
    def __init__(self, start):
        super().__init__()
        self.register_buffer("centre", start)
        self.register_buffer("seen", torch.tensor(0))
        self.layers = network()

    def forward(self, scans):
        if self.training:
            self.centre = 0.9 * self.centre + 0.1 * scans.mean(0)
            self.seen = torch.tensor(len(scans))
        return self.layers(scans - self.centre)


@pytest.mark.parametrize("start", [torch.zeros(12).long(), torch.zeros(1)], ids=["type", "shape"])
def test_a_buffer_that_was_replaced_resumes_as_it_was(make_trainer, kept, start):
    make_trainer(Centred(start), **kept).fit(3)
    resumed = make_trainer(Centred(start), **kept)
    resumed.fit(5)
    assert_same(resumed, OneMachine(Centred(start)).fit(5))


def test_a_numpy_number_as_the_clip_s_norm_is_saved(make_trainer, kept):
    make_trainer(max_grad_norm=np.float32(0.25), **kept).fit(2)
    resumed = make_trainer(max_grad_norm=np.float32(0.25), **kept)
    resumed.fit(4)
    assert_same(resumed, OneMachine(max_grad_norm=0.25).fit(4))


def test_complex_weights_are_saved(make_trainer, kept):
    def loss(model, batch):
        return F.cross_entropy(model(batch["scans"].cdouble()).abs(), batch["labels"])

    torch.manual_seed(0)
    model = nn.Linear(12, 2, dtype=torch.complex128)
    (trainer := make_trainer(model, loss=loss, **kept)).fit(2)
    assert torch.equal(
        make_trainer(model, loss=loss, **kept).model().weight, trainer.model().weight
    )


def as_if_written_here(name, session, wards, folder=FORMAT_1):
    """A fixture's fields, with the ids of this cluster's imports of the same records."""
    fields = safetensors.torch.load_file(folder / f"{name}.safetensors")
    key = "index" if "index" in fields else "index:uint8"
    index = json.loads(fields[key].numpy().tobytes())
    for site, pin in index["terms"]["pins"].items():
        pin[0] = session.sites[site].datasets()[wards].import_id
    fields[key] = torch.tensor(list(json.dumps(index).encode()), dtype=torch.uint8)
    if fields.pop("checksum", None) is not None:
        fields["checksum"] = checkpoints._checksum(fields)
    return fields


def outer(parameters):
    return torch.optim.SGD(parameters, 0.7, momentum=0.5)


@pytest.mark.parametrize(
    ("name", "settings"),
    [("delayed", {"delay": 2}), ("outer", {"average_every": 3, "outer_optimizer": outer})],
)
def test_a_file_of_format_1_resumes_and_says_once_what_is_unknown(
    session, wards, make_trainer, tmp_path, caplog, name, settings
):
    model = network()
    model[0].requires_grad_(False)
    assert checkpoints.OnDisk(FORMAT_1 / f"{name}.safetensors").read().step == 7
    caplog.clear()
    safetensors.torch.save_file(as_if_written_here(name, session, wards), path := tmp_path / "run")
    given = {"model": model, **settings}
    assert_goes_on(make_trainer(scheduler=cosine, checkpoint=path, **given), **given)
    assert make_trainer(scheduler=cosine, checkpoint=path, **given).step == 12
    assert caplog.text.count("cannot be verified") == 1


def test_a_file_of_format_1_whose_loss_had_state_resumes(session, wards, make_trainer, tmp_path):
    safetensors.torch.save_file(as_if_written_here("counting", session, wards), tmp_path / "run")

    def make():
        loss = one_machine.Counting()
        return make_trainer(scheduler=cosine, loss=loss, checkpoint=tmp_path / "run")

    assert_goes_on(make(), loss=one_machine.Counting())
    (resumed := make()).fit(14)
    expected = OneMachine(scheduler=cosine, loss=one_machine.Counting()).fit(14)
    assert resumed.losses[14] == pytest.approx(expected.losses[14], rel=1e-4)


def test_so_does_one_whose_steps_alone_do_not_rebuild_that_state(
    session, wards, make_trainer, tmp_path
):
    def run(steps, **more):
        loss, report = stateful.loss_and_report(session.sites["site-00"].device)
        trainer = make_trainer(stateful.Aging(), loss=loss, sites=["site-00"], **more)
        trainer.fit(steps, report)
        return trainer.losses[steps]

    safetensors.torch.save_file(as_if_written_here("stateful", session, wards), tmp_path / "run")
    for steps in (9, 11):
        assert run(steps, checkpoint=tmp_path / "run") == pytest.approx(run(steps), rel=1e-4)


def test_saves_of_format_1_resume_and_are_replaced(session, wards, make_trainer):
    for name, site in session.sites.items():
        site.save("format-1@7-0123abcd", as_if_written_here(name, session, wards))
    given = {"checkpoint": "format-1", "checkpoint_at": "sites", "average_every": 3}
    assert_goes_on(make_trainer(scheduler=cosine, **given), average_every=3)
    assert make_trainer(scheduler=cosine, **given).step == 12
    assert "format-1@7-0123abcd" not in session.sites["site-00"].datasets()


@pytest.mark.parametrize("where", ["researcher", "sites"])
def test_a_checkpoint_of_format_2_resumes(session, wards, tmp_path, where):
    if where == "sites":
        for site in ("site-00", "site-01"):
            fields = as_if_written_here(site, session, wards, FORMAT_2)
            session.sites[site].save("format-2@6-0123abcd", fields)
    else:
        fields = as_if_written_here("file", session, wards, FORMAT_2)
        safetensors.torch.save_file(fields, tmp_path / "run")
    given = {"checkpoint": "format-2" if where == "sites" else tmp_path / "run"}
    # Another release of PyTorch may issue other operations.
    given |= {"checkpoint_at": where, "check_code": torch.__version__.startswith("2.13.")}
    for epochs in (3, 4):
        expected = pytest.approx(journalled.script(session, wards, epochs), rel=1e-3)
        assert journalled.script(session, wards, epochs, **given) == expected
