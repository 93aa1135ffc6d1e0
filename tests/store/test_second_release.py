"""A whole site that commit 9045a69 or 174b1c1 wrote, in format 2."""

import pytest
import torch

import farpoint as fp
from farpoint.site.policy.steward import Steward
from tests.steward.helpers import command
from tests.store.helpers import files_holding
from tests.store.second_release import ARCHIVES, KEPT, MAP, SAVES, SCANS, SITE, trainer, unpack


@pytest.mark.parametrize("commit", ARCHIVES)
def test_a_whole_site_of_the_second_release_carries_on(tmp_path, commit):
    unpack(tmp_path, commit)
    with fp.LocalCluster(1, rtt_ms=0, root=tmp_path) as cluster, cluster.connect() as session:
        site, steward = session.sites[SITE], Steward(cluster.config(SITE))

        def holds(name, values):
            return torch.equal(site.dataset(name)["scans"].sum(0).cpu(), values.sum(0))

        assert {"chest", *SAVES} < site.datasets().keys()
        assert holds("chest", KEPT) and holds("before", SCANS[12:24])
        assert holds("after", SCANS[24:36])
        assert site.dataset("replaced")["x"].tolist() == [1, 1, 1]
        with pytest.raises(fp.ReleaseRefused):
            site.dataset("after")["scans"].cpu()
        with cluster.connect("revoked") as other:
            assert not other.sites[SITE].datasets()
        with cluster.connect("spender") as other:
            budget = other.sites[SITE].datasets()["chest"].budget
            assert budget.spent_epsilon == pytest.approx(2, abs=0.01)
        assert list(steward.grants.blocked()) == ["blocked"]
        assert steward.audit.verify().problem is None
        whole = trainer(session)
        whole.fit(12, progress=False)
        for checkpoint, place in (("run", "sites"), (tmp_path / "run.safetensors", "researcher")):
            resumed = trainer(session, checkpoint=checkpoint, checkpoint_at=place)
            assert resumed.step == 7
            resumed.fit(12, progress=False)
            assert torch.equal(resumed.model().weight, whole.model().weight)

        assert files_holding(tmp_path, SCANS[33])
        done = command(cluster, "withdraw", "chest", "p33", "--map", tmp_path / MAP, "--yes")
        assert done.returncode == 0, done.stderr
        assert not files_holding(tmp_path, SCANS[33])
        with pytest.raises(fp.ObjectLost):
            site.dataset("after")
        assert holds("before", SCANS[12:24])
        assert torch.equal(site.dataset("mean")["scans"].cpu(), KEPT.mean(0))
