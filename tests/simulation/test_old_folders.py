"""While one folder is current, no combination of old and empty others undoes a steward's act."""

import pytest

from tests.simulation.world import World
from tests.steward.helpers import released
from tests.steward.old_folders import COMBINATIONS, OldFolders


@pytest.mark.parametrize("ages", COMBINATIONS, ids="-".join)
def test_a_site_catches_up_or_refuses(ages):
    with World(sites=1) as world:
        site = world.sites["a"]

        def total(researcher, dataset, times=1):
            value = world.connect(researcher).site("a").dataset(dataset)["x"].sum()
            return [value.item() for _ in range(times)][-1]

        site.crash()
        trial = OldFolders(site.appoint_steward(), ages)
        trial.prepare()
        site.start()
        assert total(trial.name("revoked"), trial.name("kept"), times=20) == 16
        trial.act(stop=True)
        site.crash()
        trial.roll_back()
        site.start()
        assert released(site.policy.audit)[0] >= 21
        trial.check(total, stop=True)
        # The site logs each dataset that it has lost.
        if "current" not in ages[1:]:
            world.internal_errors.clear()
