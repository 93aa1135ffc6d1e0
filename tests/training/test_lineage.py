"""A checkpoint replaces only the one that its run went on from."""

import shutil

import pytest

import farpoint as fp
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same
from tests.training.test_checkpoints import kept, saves

__all__ = ["kept"]
A, B, C = "site-00", "site-01", "site-02"


@pytest.fixture
def at_sites(tmp_path):
    return {"checkpoint": tmp_path.name, "checkpoint_at": "sites"}


@pytest.mark.parametrize("start", [0, 2], ids=["afresh", "from one checkpoint"])
@pytest.mark.parametrize("winner", [0, 1])
def test_of_two_runs_the_first_to_write_keeps_the_checkpoint(make_trainer, kept, start, winner):
    make_trainer(**kept).fit(start)
    trainers = [make_trainer(**kept), make_trainer(**kept)]
    trainers[winner].fit(5)
    with pytest.raises(fp.SetupError, match="another run has written"):
        trainers[1 - winner].fit(8)
    assert_same(trainers[1 - winner], OneMachine().fit(8))
    assert make_trainer(**kept).step == 5
    trainers[winner].fit(6)
    assert make_trainer(**kept).step == 6


def test_a_run_gives_way_to_one_that_wrote_during_its_own_write(
    session, make_trainer, at_sites, monkeypatch
):
    def save_late(*arguments):
        monkeypatch.undo()
        site.save(f"{at_sites['checkpoint']}@9-0123abcd", foreign)
        site.save(*arguments)

    site, other = session.sites[A], at_sites | {"checkpoint": f"{at_sites['checkpoint']}-other"}
    make_trainer(sites=[A], **other).fit(9)
    foreign = site.dataset(saves(session, other["checkpoint"])[0][0])
    (trainer := make_trainer(sites=[A], **at_sites)).fit(2)
    monkeypatch.setattr(site, "save", save_late)
    with pytest.raises(fp.SetupError, match="another run has written"):
        trainer.fit(4)
    left = saves(session, at_sites["checkpoint"])[0]
    assert sorted(name.split("@")[1][0] for name in left) == ["2", "9"]


def test_a_file_that_appears_at_the_path_is_left_alone(make_trainer, tmp_path):
    trainer = make_trainer(checkpoint=tmp_path / "run")
    (tmp_path / "run").write_text("my notes")
    with pytest.raises(fp.SetupError, match="no checkpoint"):
        trainer.fit(1)
    assert (tmp_path / "run").read_text() == "my notes"


def test_a_save_that_its_site_has_lost_is_no_reason_to_start_afresh(tmp_path):
    def trainer(session):
        given = {"loss": one_machine.loss, "optimizer": one_machine.adamw, "checkpoint_at": "sites"}
        return fp.Trainer(session, one_machine.network(), "ward", checkpoint="run", **given)

    with fp.LocalCluster(sites=1, rtt_ms=0) as cluster:
        one_machine.add_wards(cluster)
        stores = list(enumerate(cluster.config(A).stores))
        for number, store in stores:
            shutil.copytree(store, tmp_path / str(number))
        with cluster.connect() as session:
            trainer(session).fit(2)
            written = saves(session, "run")
        cluster.kill(A)
        for number, store in stores:
            shutil.rmtree(store)
            shutil.copytree(tmp_path / str(number), store)
        cluster.restart(A)
        with cluster.connect() as session:
            with pytest.raises(fp.ObjectLost, match="has lost its part 'run@2-"):
                trainer(session)
            assert saves(session, "run") == written


def test_lines_that_have_parted_are_refused_until_one_is_chosen(session, make_trainer, at_sites):
    make_trainer(**at_sites).fit(2)
    make_trainer(sites=[A], **at_sites).fit(9)
    make_trainer(sites=[B, C], **at_sites).fit(5)
    before = saves(session, at_sites["checkpoint"])
    with pytest.raises(fp.SetupError, match=f"parted: .*@5-.* at {B}, {C}; .*@9-.* at {A}"):
        make_trainer(**at_sites)
    assert saves(session, at_sites["checkpoint"]) == before
    session.sites[A].delete(before[0][0])
    assert make_trainer(**at_sites).step == 5


def test_a_site_that_sat_out_several_runs_holds_only_an_ancestor(session, make_trainer, at_sites):
    make_trainer(**at_sites).fit(2)
    make_trainer(sites=[A, B], **at_sites).fit(4)
    make_trainer(sites=[A], **at_sites).fit(6)
    trainer = make_trainer(**at_sites)
    assert trainer.step == 6
    trainer.fit(7)
    assert list(map(len, saves(session, at_sites["checkpoint"]))) == [1, 1, 1]


def test_an_ancestor_elsewhere_does_not_stand_in_for_a_lost_part(session, make_trainer, at_sites):
    make_trainer(sites=[A], **at_sites).fit(2)
    (name,) = saves(session, at_sites["checkpoint"])[0]
    old = session.sites[A].dataset(name)
    make_trainer(**at_sites).fit(4)
    make_trainer(sites=[B, C], **at_sites).fit(6)
    now = saves(session, at_sites["checkpoint"])
    session.sites[A].save(name, old)
    session.sites[A].delete(now[0][0])
    session.sites[B].delete(now[1][0])
    with pytest.raises(fp.SetupError, match="lost their part"):
        make_trainer(**at_sites)
