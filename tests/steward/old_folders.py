"""One trial of old and empty folders, which the simulation and the fault run share."""

import itertools

import pytest
import torch

import farpoint as fp
from farpoint.accounting import cost_of
from farpoint.site.folders import Folders
from farpoint.site.policy.steward import Steward
from tests.steward.helpers import back_up, released, restore

COMBINATIONS = [
    ages for ages in itertools.product(["current", "old", "empty"], repeat=3) if "current" in ages
]
"""Of `state` and the two stores."""


class OldFolders:
    """A backup, then one of each of a steward's acts, and then the backup's return."""

    def __init__(self, config, ages, tag="0"):
        self._config, self._ages, self._tag = config, ages, tag
        self._folders = [config.state, *config.stores]

    def name(self, word):
        return f"{word}-{self._tag}"

    def prepare(self):
        """With the site down."""
        Folders(self._config).create()
        steward = Steward(self._config)
        for dataset in map(self.name, ("kept", "replaced", "deleted")):
            steward.add_dataset(dataset, {"x": torch.ones(16)})
            steward.grant(dataset, self.name("honest"), "aggregates")
        steward.grant(self.name("kept"), self.name("revoked"), "aggregates")
        steward.grant(self.name("kept"), self.name("spender"))
        del steward
        back_up(self._folders, "old")

    def act(self, *, stop):
        steward, kept = Steward(self._config), self.name("kept")
        steward.add_dataset(self.name("replaced"), {"x": torch.full((16,), 2.0)}, overwrite=True)
        steward.delete_dataset(self.name("deleted"))
        steward.revoke(kept, self.name("revoked"))
        steward.grant(kept, self.name("late"), "aggregates")
        steward.budgets.charge(kept, self.name("spender"), cost_of(8))
        steward.audit.record("release", self.name("honest"), [kept], size_bytes=4)
        if stop:
            steward.stop_releases(True)

    def roll_back(self):
        """With the site down."""
        self._left = released(Steward(self._config).audit)
        gone = [
            pair for pair in zip(self._folders, self._ages, strict=True) if pair[1] != "current"
        ]
        restore([folder for folder, _ in gone], [age for _, age in gone])

    def check(self, total, *, stop):
        """`total(researcher, dataset)` is a client's fetch of the dataset's sum."""

        def outcome(researcher, dataset):
            try:
                return total(self.name(researcher), self.name(dataset))
            except (fp.AccessDenied, fp.ObjectLost, fp.ReleaseRefused) as error:
                return type(error)

        steward, (state, *stores) = Steward(self._config), self._ages
        count, size_bytes = released(steward.audit)
        assert count >= self._left[0] and size_bytes >= self._left[1]
        assert (steward.audit.verify().problem is None) == (state == "current")
        steward.accept_audit_losses()
        has_kept = stores != ["empty", "empty"]
        if stop:
            assert outcome("honest", "kept") is (fp.ReleaseRefused if has_kept else fp.ObjectLost)
            steward.stop_releases(False)
        for researcher in ("honest", "late"):
            assert outcome(researcher, "kept") == (16 if has_kept else fp.ObjectLost)
        assert outcome("honest", "replaced") == (32 if "current" in stores else fp.ObjectLost)
        assert outcome("honest", "deleted") is fp.AccessDenied
        assert outcome("revoked", "kept") in (fp.AccessDenied, has_kept or fp.ObjectLost)
        with pytest.raises(fp.ReleaseRefused):
            steward.budgets.charge(self.name("kept"), self.name("spender"), 1e-6)
        assert steward.audit.verify().problem is None
        for dataset in ("kept", "replaced"):
            steward.delete_dataset(self.name(dataset))
