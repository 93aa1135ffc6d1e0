import itertools

import pytest
import torch

from farpoint.cluster import LocalCluster
from tests.private.one_machine import kept_keys

SITE = "site-00"
AMPLE = 1e12
"""An ε that lets a test use next to no noise."""
_numbers = itertools.count()


class Clinic:
    """One site that keeps its noise keys, with a dataset of the test's own for each `open`."""

    def __init__(self, cluster, session):
        self.cluster, self.session, self.site = cluster, session, session.sites[SITE]
        self.device = self.site.device

    def add(self, fields, **terms):
        name = f"dataset-{next(_numbers)}"
        self.cluster.add_dataset(SITE, name, fields)
        self.cluster.grant(SITE, name, **terms)
        return name

    def open(self, fields, **terms):
        return self.site.private(self.add(fields, **terms))

    @property
    def steward(self):
        return self.cluster._steward(SITE)

    def last_key(self):
        return kept_keys(self.cluster, SITE)[-1]

    def audited(self, name):
        return [entry for entry in self.steward.audit.entries() if name in entry.datasets]

    def overruns(self, name):
        return [entry.detail for entry in self.audited(name) if entry.event == "overrun"]


@pytest.fixture(scope="package")
def keeping_cluster():
    settings = {
        "keep_noise_keys": True,
        "session_memory_bytes": 1 << 29,
    }
    with LocalCluster(sites=2, rtt_ms=0, **settings) as cluster:
        yield cluster


@pytest.fixture
def clinic(keeping_cluster):
    torch.manual_seed(0)
    with keeping_cluster.connect() as session:
        yield Clinic(keeping_cluster, session)
