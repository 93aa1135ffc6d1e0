"""Tensors of a model that share memory still do in its copies."""

import itertools
from unittest import mock

import pytest
import torch
from torch import Tensor, nn
from torch.nn.utils import prune

import farpoint as fp
from farpoint.training import replication


class Centred(nn.Module):
    def __init__(self, view):
        super().__init__()
        torch.manual_seed(0)
        self.layer, self.view = nn.Linear(6, 2), view
        self.register_buffer("statistics", torch.zeros(2, 6))
        if view == "buffer":
            self.register_buffer("mean", self.statistics[0])
        elif view == "part of an attribute":
            self.table = torch.cat([self.statistics, torch.ones(1, 6)])
            self.statistics, self.mean = self.table[:2], self.table[0]
        elif view == "chain":
            self.table = torch.zeros(3, 6)
            self.statistics, self.mean = self.table[:2], self.table[2]
        elif view == "attribute":
            self.mean = self.statistics[0]

    def forward(self, x):
        if self.training:
            self.statistics.lerp_(torch.stack([x.mean(0), x.std(0)]), 0.5)
        return self.layer(x - (self.mean if self.view else self.statistics[0]))


def filled(cluster):
    for seed, site in enumerate(cluster.site_names):
        x = torch.randn(128, 6, generator=torch.Generator().manual_seed(seed)) + seed
        cluster.add_dataset(site, "d", {"x": x})
        cluster.grant(site, "d", release="aggregates")
    return cluster


@pytest.fixture(scope="module")
def two_sites():
    with fp.LocalCluster(2, rtt_ms=0) as cluster, filled(cluster).connect() as session:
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


def test_a_trainer_refuses_a_view_of_what_it_averages(two_sites):
    layer, norm = nn.Linear(6, 2), nn.BatchNorm1d(6)
    layer.register_buffer("row", layer.weight.detach()[0])
    norm.register_buffer("row", norm.running_mean[:2])
    for model, name in ((layer, "weight"), (norm, "running_mean")):
        with pytest.raises(ValueError, match=f"{name} and row share memory"):
            trainer_of(two_sites, model)


class Filtered(nn.Module):
    def __init__(self, part, is_replaced):
        super().__init__()
        torch.manual_seed(0)
        self.layer, kernel, self.is_replaced = nn.Linear(6, 2), torch.randn(6, 6), is_replaced
        self.register_buffer("across", kernel)
        self.register_buffer("down", part(kernel.t()))
        self.register_buffer("rows", part(kernel[0].expand(6, 6)))
        self.frozen = nn.Parameter(part(kernel[1]), requires_grad=False)

    def forward(self, x):
        if self.training and self.is_replaced:
            self.across = self.across * 0.9
        return self.layer((x @ self.across + x @ self.down + x @ self.rows) * self.frozen / 9)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_constants_that_overlap_train_and_resume_as_their_clones_do(
    two_sites, tmp_path, is_replaced
):
    def trained(part, steps, **settings):
        trainer = trainer_of(two_sites, Filtered(part, is_replaced), **settings)
        trainer.fit(steps)
        return trainer.model().state_dict()

    trained(Tensor.detach, 3, checkpoint=tmp_path / "run")
    opened = trained(Tensor.detach, 3, checkpoint=tmp_path / "run")
    resumed = trained(Tensor.detach, 6, checkpoint=tmp_path / "run")
    torch.testing.assert_close(opened, trained(Tensor.clone, 3))
    torch.testing.assert_close(resumed, trained(Tensor.clone, 6))


def test_a_run_that_began_with_its_tensors_apart_goes_on_so(two_sites, tmp_path):
    def trained(steps, **settings):
        model = Filtered(Tensor.detach, False)
        model.table = torch.arange(8.0)
        model.register_buffer("head", model.table[:-1])
        trainer = fp.Trainer(
            two_sites,
            model,
            "d",
            loss=lambda it, batch: (it(batch["x"]) - it.table[-1] - it.head[1]).square().mean(),
            optimizer=lambda it: torch.optim.SGD(it.parameters(), 0.1),
            **settings,
        )
        trainer.fit(steps)
        return trainer.model().state_dict()

    with (
        mock.patch.object(replication, "views_on", return_value={}),
        mock.patch.object(replication, "overlapping_with", return_value={}),
    ):
        trained(3, checkpoint=tmp_path / "run")
    trained(5, checkpoint=tmp_path / "run")
    torch.testing.assert_close(trained(7, checkpoint=tmp_path / "run"), trained(7))


def test_a_parameter_that_overlaps_another_tensor_cannot_be_unfrozen(two_sites):
    def loss(model, batch):
        if next(calls) > 20:
            model.frozen.requires_grad_()
        return model(batch["x"]).square().mean()

    calls, model = itertools.count(), Filtered(Tensor.detach, False)
    trainer = fp.Trainer(
        two_sites, model, "d", loss=loss, optimizer=lambda it: torch.optim.SGD(it.parameters(), 0.1)
    )
    with pytest.raises(ValueError, match="frozen and across share memory"):
        trainer.fit(30)


def test_a_trainer_takes_parameters_that_only_interleave(two_sites):
    weights = []
    for part in (lambda it: it, torch.Tensor.contiguous):
        model, whole = nn.Linear(6, 2), torch.arange(14.0).view(2, 7) / 14
        model.weight, model.bias = (nn.Parameter(part(it)) for it in (whole[:, :6], whole[:, 6]))
        (trainer := trainer_of(two_sites, model)).fit(3)
        weights.append(trainer.model().weight)
    assert torch.equal(*weights)


@pytest.mark.parametrize("view", ["attribute", "buffer", "part of an attribute"])
@pytest.mark.parametrize("average_every", [1, 4])
def test_a_run_that_reads_a_view_resumes_to_the_bits_of_one_that_slices(
    two_sites, tmp_path, average_every, view
):
    def trained(view, steps, **settings):
        trainer = trainer_of(two_sites, Centred(view), average_every=average_every, **settings)
        trainer.fit(steps)
        return trainer.model()

    trained(view, 6, checkpoint=tmp_path / "run")
    found, expected = trained(view, 12, checkpoint=tmp_path / "run"), trained(None, 12)
    assert torch.equal(found.layer.weight, expected.layer.weight)
    assert torch.equal(found.mean, expected.statistics[0])
    assert is_tied(found)


def test_a_registered_view_stays_tied_through_a_newcomer_and_a_lost_site(make_cluster):
    cluster, trainers = filled(make_cluster(sites=3, rtt_ms=0)), []
    with cluster.connect() as session:
        for view in ("buffer", None):
            given = {"checkpoint": f"run-{view}", "checkpoint_at": "sites"}
            trainer_of(session, Centred(view), sites=["site-00", "site-01"], **given).fit(3)
            trainers.append(trainer_of(session, Centred(view), on_site_loss="continue", **given))
            trainers[-1].fit(6)
        cluster.kill("site-01")
        for trainer in trainers:
            trainer.fit(10)
        found, expected = (trainer.model() for trainer in trainers)
    assert torch.equal(found.layer.weight, expected.layer.weight)
    assert torch.equal(found.mean, expected.statistics[0])


def test_a_view_that_only_another_attribute_joins_to_a_buffer_stays_tied(two_sites):
    (replica,) = fp.replicate(Centred("chain"), [two_sites.sites["site-00"]])
    replica.table.fill_(7)
    assert replica.mean.tolist() == replica.statistics[0].tolist() == [7] * 6


class Gained(nn.Module):
    def __init__(self, use, is_renewed=False):
        super().__init__()
        torch.manual_seed(0)
        self.layer, self.scales = nn.Linear(6, 2), nn.Parameter(torch.ones(2))
        self.gain, self.use, self.is_renewed = self.scales[0], use, is_renewed

    def forward(self, x):
        if self.is_renewed:
            self.gain = self.scales[0]
        return self.use(self.layer(x), self.gain)


@pytest.mark.parametrize("use", [lambda x, gain: x * gain, lambda x, gain: x * gain.to(x.device)])
def test_using_a_kept_view_of_a_parameter_raises(two_sites, use):
    site = two_sites.sites["site-00"]
    (replica,) = fp.replicate(Gained(use), [site])
    with pytest.raises((ValueError, AttributeError), match="keeps a view of a parameter"):
        replica(torch.ones(6, device=site.device))
    with pytest.raises((ValueError, AttributeError), match="keeps a view of a parameter"):
        trainer_of(two_sites, Gained(use)).fit(2)


@pytest.mark.filterwarnings("ignore:.*weight_norm:FutureWarning")
@pytest.mark.parametrize(
    "wrap",
    [nn.utils.weight_norm, nn.utils.spectral_norm, lambda it: prune.identity(it, "weight")],
)
def test_tensors_with_graphs_that_each_forward_renews_train_and_resume(two_sites, tmp_path, wrap):
    def trained(steps, **settings):
        model = Gained(lambda x, gain: x * gain, is_renewed=True)
        wrap(model.layer)
        model(torch.ones(6))
        (trainer := trainer_of(two_sites, model, **settings)).fit(steps)
        return trainer.model()

    trained(3, checkpoint=tmp_path / "run")
    found, expected = trained(6, checkpoint=tmp_path / "run"), trained(6)
    assert found.scales[0] != 1
    assert torch.equal(found(torch.ones(6)), expected(torch.ones(6)))
