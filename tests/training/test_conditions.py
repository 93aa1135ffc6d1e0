"""`where` chooses a run's records once."""

import itertools

import pytest
import torch

import farpoint as fp
from tests.training import one_machine
from tests.training.one_machine import scans_of

SITE = "site-00"
_numbers = itertools.count()


@pytest.fixture
def wards(cluster):
    name = f"trainer-conditions-{next(_numbers)}"
    cluster.add_dataset(SITE, name, scans_of(SITE) | {"numbers": torch.arange(96)})
    cluster.grant(SITE, name, release="aggregates")
    return {SITE: name}


def total(model, batch):
    return batch["numbers"].sum()


def test_a_site_that_returns_keeps_its_fold():
    def where(data):
        return data["labels"] * 0 + data["scans"][:, 2].abs().mul(10).long() % 3 != fold

    with fp.LocalCluster(sites=2, rtt_ms=0) as cluster, cluster.connect() as session:
        one_machine.add_wards(cluster)
        given = {"loss": one_machine.loss, "optimizer": one_machine.adamw, "where": where}
        fold, model = 0, one_machine.network()
        trainer = fp.Trainer(session, model, "ward", on_site_loss="continue", **given)
        before = trainer.evaluate(lambda _, batch: batch["scans"].sum())
        fold = 1
        cluster.restart("site-01")
        while len(trainer.events) < 2:
            trainer.fit(trainer.step + 5)
        assert trainer.evaluate(lambda _, batch: batch["scans"].sum()) == before


CONDITIONS = {
    "number": lambda data, held: data["numbers"] % 3 != held[0],
    "list": lambda data, held: ~torch.isin(data["numbers"] % 3, data["numbers"].new_tensor(held)),
    "tensor": lambda data, held: (
        data["numbers"] % 3 != torch.tensor(held, device=data["scans"].device)
    ),
    "reshaped": lambda data, held: data["numbers"].view(-1, 1, 1).flatten(1).sum(1) % 3 != held[0],
}


@pytest.mark.parametrize("condition", CONDITIONS.values(), ids=CONDITIONS)
def test_it_holds_after_a_withdrawal_and_another_is_another_run(
    cluster, wards, make_trainer, tmp_path, condition
):
    def make():
        return make_trainer(where=lambda data: condition(data, held), checkpoint=tmp_path / "run")

    held = [0]
    trainer = make()
    held[0] = 1
    trainer.fit(2)
    cluster.withdraw(SITE, wards[SITE], [3, 4])
    with pytest.raises(fp.ObjectLost, match="withdr"):
        trainer.fit(1000)
    expected = {SITE: sum(each for each in range(96) if each % 3) - 4}
    assert trainer.evaluate(total) == expected
    with pytest.raises(fp.SetupError, match="differs in what where computes"):
        make()
    held[0] = 0
    assert make().evaluate(total) == expected


def test_one_that_compares_records_does_not_outlive_a_withdrawal(
    cluster, wards, make_trainer, tmp_path
):
    def where(data):
        return data["numbers"] > data["numbers"].float().mean()

    trainer = make_trainer(where=where, checkpoint=tmp_path / "run")
    trainer.fit(2)
    assert make_trainer(where=where, checkpoint=tmp_path / "run").step == 2
    cluster.withdraw(SITE, wards[SITE], [94, 95])
    for _ in range(2):
        with pytest.raises(fp.ObjectLost, match="may not choose the same records"):
            trainer.fit(1000)
    with pytest.raises(fp.SetupError, match="may not choose the same records"):
        make_trainer(where=where, checkpoint=tmp_path / "run")


def test_one_that_draws_at_the_site_is_refused_if_it_would_be_needed_again(make_trainer, tmp_path):
    def where(data):
        return torch.rand_like(data["scans"][:, 0]) < 2

    make_trainer(where=where).fit(1)
    with pytest.raises(ValueError, match="give them as rows"):
        make_trainer(where=where, checkpoint=tmp_path / "run")
