"""Tensors of a model that share memory still do in its copies."""

import pytest
import torch
from torch import nn

import farpoint as fp


class Centred(nn.Module):
    def __init__(self, view):
        super().__init__()
        torch.manual_seed(0)
        self.layer, self.view = nn.Linear(6, 2), view
        self.register_buffer("statistics", torch.zeros(2, 6))
        if view == "buffer":
            self.register_buffer("mean", self.statistics[0])
        elif view == "attribute":
            self.mean = self.statistics[0]

    def forward(self, x):
        if self.training:
            self.statistics.lerp_(torch.stack([x.mean(0), x.std(0)]), 0.5)
        return self.layer(x - (self.mean if self.view else self.statistics[0]))


@pytest.fixture(scope="module")
def two_sites():
    with fp.LocalCluster(2, rtt_ms=0) as cluster:
        for seed, site in enumerate(cluster.site_names):
            x = torch.randn(128, 6, generator=torch.Generator().manual_seed(seed)) + seed
            cluster.add_dataset(site, "d", {"x": x})
            cluster.grant(site, "d", release="aggregates")
        with cluster.connect() as session:
            yield session


def is_tied(model):
    model.statistics.fill_(7)
    return model.mean.tolist() == [7] * 6


@pytest.mark.parametrize("view", ["buffer", "attribute"])
def test_a_copy_and_its_copy_keep_a_view_and_share_nothing_with_the_original(two_sites, view):
    model, (one, other) = Centred(view), two_sites.sites.values()
    (first,) = fp.replicate(model, [one])
    second, third = fp.replicate(first, [other, one])
    assert is_tied(second) and is_tied(third)
    assert first.mean.tolist() == model.mean.tolist() == [0] * 6
    assert is_tied(first)


def trainer_of(session, model, **settings):
    return fp.Trainer(
        session,
        model,
        "d",
        loss=lambda model, batch: (model(batch["x"]) - 1).square().mean(),
        optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=0.1),
        **settings,
    )


def test_a_trainer_refuses_a_registered_view(two_sites):
    with pytest.raises(ValueError, match="statistics and mean share memory"):
        trainer_of(two_sites, Centred("buffer"))


def test_a_trainer_takes_parameters_that_only_interleave(two_sites):
    weights = []
    for part in (lambda it: it, torch.Tensor.contiguous):
        model, whole = nn.Linear(6, 2), torch.arange(14.0).view(2, 7) / 14
        model.weight, model.bias = (nn.Parameter(part(it)) for it in (whole[:, :6], whole[:, 6]))
        (trainer := trainer_of(two_sites, model)).fit(3)
        weights.append(trainer.model().weight)
    assert torch.equal(*weights)


@pytest.mark.parametrize("average_every", [1, 4])
def test_a_run_that_reads_a_plain_view_resumes_to_the_bits_of_one_that_slices(
    two_sites, tmp_path, average_every
):
    def trained(view, steps, **settings):
        trainer = trainer_of(two_sites, Centred(view), average_every=average_every, **settings)
        trainer.fit(steps)
        return trainer.model()

    trained("attribute", 6, checkpoint=tmp_path / "run")
    found, expected = trained("attribute", 12, checkpoint=tmp_path / "run"), trained(None, 12)
    assert torch.equal(found.layer.weight, expected.layer.weight)
    assert torch.equal(found.mean, expected.statistics[0])
    assert is_tied(found)
