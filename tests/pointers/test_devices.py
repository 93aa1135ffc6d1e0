"""A process gets back the devices of the sessions that are over."""

import gc
import threading
import time

import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.client import devices


@pytest.fixture
def one_device(monkeypatch):
    monkeypatch.setattr(devices, "_tenants", {})
    monkeypatch.setattr(devices, "_FRESH_DEVICES", 1)
    monkeypatch.setattr(devices, "_DEVICES_MAX", 1)
    # Its cache keeps only the first of equal devices.
    torch.get_device_module.__wrapped__.cache_clear()


def test_asking_for_a_device_s_module_keeps_no_device(cluster, session, one_device):
    with cluster.connect() as first:
        assert torch.get_device_module(first.sites["site-00"].device) is torch.farpoint
    assert torch.ones(2, device=session.sites["site-01"].device).tolist() == [1, 1]


def test_a_session_that_trained_closes_once_it_is_dropped(make_cluster, session, one_device):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset("site-00", "d", {"x": torch.ones(128, 2)})
    cluster.grant("site-00", "d", release="aggregates")
    fp.Trainer(
        cluster.connect(),
        nn.Linear(2, 2),
        "d",
        loss=lambda model, batch: model(batch["x"]).square().mean(),
        optimizer=lambda model: torch.optim.SGD(model.parameters(), 0.1),
    ).fit(2)
    deadline = time.monotonic() + 60
    while cluster.stats("site-00").sessions:
        assert time.monotonic() < deadline
        gc.collect()
        time.sleep(0.1)


def test_a_cycle_gives_up_its_device_while_another_thread_collects(
    cluster, session, one_device, monkeypatch
):
    is_collecting, was_asked, collect = threading.Event(), threading.Event(), gc.collect

    class Slow:
        def __del__(self):
            is_collecting.set()
            was_asked.wait(60)

    def collect_slowly():
        slow = Slow()
        slow.cycle = slow
        del slow
        while not is_collecting.is_set():
            collect()

    def ask():
        collect()
        if threading.current_thread() is threading.main_thread():
            asked.append(None)
            if len(asked) > 2:
                was_asked.set()
                thread.join()

    with cluster.connect() as first:
        cycle = [torch.ones(2, device=first.sites["site-00"].device)]
    asked, thread = [], threading.Thread(target=collect_slowly)
    try:
        thread.start()
        assert is_collecting.wait(60)
        cycle.append(cycle)
        del cycle
        monkeypatch.setattr(gc, "collect", ask)
        assert torch.ones(2, device=session.sites["site-01"].device).tolist() == [1, 1]
    finally:
        was_asked.set()
        thread.join()
