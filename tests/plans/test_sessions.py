"""A plan that outlives a session keeps neither that session nor its devices."""

import gc
import time

import pytest
import torch
from torch import optim

import farpoint as fp
from farpoint.client import devices as site_devices
from tests.plans.twins import WARM_CALLS, dataset, network


def train(model, optimizer, scans):
    optimizer.zero_grad()
    model(scans).square().mean().backward()
    optimizer.step()


def with_a_model(step, device):
    model, (scans, _) = network(device), dataset(device)
    optimizer = optim.SGD(model.parameters(), 0.1)
    for _ in range(WARM_CALLS):
        step(model, optimizer, scans)


def with_the_device(step, device):
    for _ in range(WARM_CALLS):
        step(device)


USES = {
    "model": (train, with_a_model),
    "device": (lambda device: torch.ones(2, device=device), with_the_device),
    "returned device": (lambda it: (torch.ones(2, device=it), {it: it}), with_the_device),
    "consulted device": (
        lambda it: torch.ones(2, device=it) * len(fp.consult(repr, it)),
        with_the_device,
    ),
}


@pytest.mark.parametrize("name", USES)
def test_the_device_of_a_closed_session_is_free(cluster, name):
    step = fp.plan(USES[name][0])
    for _ in range(2):
        with cluster.connect() as session:
            device, skips = session.sites["site-00"].device, step.skips
            USES[name][1](step, device)
            assert step.skips > skips, step.why_not_skipped
        deadline = time.monotonic() + 5
        while not site_devices.tenant_of(device).is_vacated():
            assert time.monotonic() < deadline
            gc.collect()


@pytest.mark.parametrize("name", USES)
def test_a_dropped_session_closes(cluster, name):
    step, session = fp.plan(USES[name][0]), cluster.connect()
    USES[name][1](step, session.sites["site-00"].device)
    assert step.skips, step.why_not_skipped
    courier, deadline = session._courier, time.monotonic() + 25
    del session
    while not courier.is_stopped or cluster.stats("site-00").sessions:
        assert time.monotonic() < deadline
        time.sleep(0.05)
