"""A run keeps the records that it began with, as far as their steward does."""

import itertools
import shutil

import pytest
import torch

import farpoint as fp
from farpoint.site.policy.steward import Steward
from farpoint.training import snapshots
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, cosine, scans_of
from tests.training.test_checkpoints import FIRST_RELEASE, assert_goes_on, kept
from tests.training.test_site_loss import trainer_on

__all__ = ["kept"]
_numbers = itertools.count()


@pytest.fixture
def wards(cluster):
    one_machine.add_wards(cluster, name := f"trainer-changing-{next(_numbers)}")
    return name


def test_training_and_checkpoints_carry_on_after_an_append(cluster, wards, make_trainer, kept):
    trainer = make_trainer(**kept)
    trainer.fit(3)
    cluster.append("site-01", wards, scans_of("site-02", 30))
    trainer.fit(6)
    assert_same(trainer, expected := OneMachine().fit(6))
    resumed = make_trainer(**kept)
    assert resumed.evaluate() == trainer.evaluate() != resumed.evaluate(dataset=wards)
    resumed.fit(10)
    assert_same(resumed, expected.fit(10))


def test_so_does_a_checkpoint_of_the_first_release(cluster, wards, make_trainer, tmp_path):
    cluster.append("site-01", wards, scans_of("site-02", 30))
    path = shutil.copy(FIRST_RELEASE / "delayed.safetensors", tmp_path)
    assert_goes_on(make_trainer(scheduler=cosine, delay=2, checkpoint=path), delay=2)


def test_a_run_resumes_on_what_a_withdrawal_left(cluster, wards, make_trainer, kept):
    trainer = make_trainer(**kept)
    trainer.fit(3)
    cluster.withdraw("site-01", wards, [4, 49])
    with pytest.raises(fp.ObjectLost, match="withdr"):
        trainer.fit(1000)
    for first, last in ((3, 8), (8, 10)):
        resumed = make_trainer(**kept)
        assert resumed.step == first
        resumed.fit(last)
    left = [row for row in range(50) if row not in (4, 49)]
    batch = {field: values[left] for field, values in scans_of("site-01").items()}
    assert resumed.evaluate()["site-01"] == one_machine.loss(resumed.model(), batch).item()


def test_with_no_checkpoint_the_same_trainer_goes_on(cluster, wards, make_trainer, monkeypatch):
    monkeypatch.setattr(snapshots, "RESTORE_POINT_EVERY_S", 0)
    trainer = make_trainer()
    trainer.fit(3)
    cluster.withdraw("site-01", wards, [4])
    with pytest.raises(fp.ObjectLost, match="withdr"):
        trainer.fit(1000)
    assert 3 <= trainer.step < 1000
    expected = OneMachine().fit(trainer.step).model()
    assert all(map(torch.equal, trainer.model().parameters(), expected.parameters()))
    trainer.fit(last := trainer.step + 5)
    assert list(trainer.losses) == list(range(1, last + 1))


def test_another_import_resumes_only_if_it_is_vouched_for(cluster, wards, make_trainer, kept):
    def import_again(records):
        Steward(cluster.config("site-01")).delete_dataset(wards)
        cluster.add_dataset("site-01", wards, scans_of("site-01", records))
        cluster.grant("site-01", wards, release="aggregates")

    trainer = make_trainer(**kept)
    trainer.fit(3)
    import_again(60)
    with pytest.raises((fp.ObjectLost, fp.AccessDenied)):
        trainer.fit(1000)
    with pytest.raises(fp.SetupError, match="differs in records"):
        make_trainer(**kept)
    import_again(50)
    with pytest.raises(fp.SetupError, match="site-01 was imported again"):
        make_trainer(**kept)
    resumed = make_trainer(check_code=False, **kept)
    resumed.fit(6)
    assert_same(resumed, OneMachine().fit(6))


def test_a_withdrawal_moves_no_record_across_a_split(cluster, make_trainer, kept):
    def total(model, batch):
        return batch["numbers"].sum()

    name = f"trainer-split-{next(_numbers)}"
    cluster.add_dataset("site-00", name, scans_of("site-00") | {"numbers": torch.arange(96)})
    cluster.grant("site-00", name, release="aggregates")
    settings = {"dataset": {"site-00": name}, "rows": range(60), **kept}
    make_trainer(**settings).fit(2)
    cluster.withdraw("site-00", name, [3, 10, 70])
    cluster.append("site-00", name, scans_of("site-00", 5) | {"numbers": torch.full((5,), 1000)})
    resumed = make_trainer(**settings)
    resumed.fit(4)
    assert resumed.evaluate(total) == {"site-00": sum(range(60)) - 3 - 10}
    assert resumed.evaluate(total, rows=range(60, 96)) == {"site-00": sum(range(60, 96)) - 70}


def test_a_site_that_returns_with_other_records_stays_out(make_cluster, caplog):
    cluster = make_cluster(sites=2, rtt_ms=0)
    one_machine.add_wards(cluster)
    with cluster.connect() as session:
        (trainer := trainer_on(session, on_site_loss="continue")).fit(2)
        Steward(cluster.config("site-01")).add_dataset("ward", scans_of("site-01"), overwrite=True)
        cluster.grant("site-01", "ward", release="aggregates")
        cluster.restart("site-01")
        while "cannot take part" not in caplog.text:
            trainer.fit(trainer.step + 2)
        trainer.fit(trainer.step + 2)
        assert trainer.sites == ["site-00"] and caplog.text.count("cannot take part") == 1
