"""A Trainer that is bound by a link says so once, and advises only what keeps accuracy."""

import dataclasses
import time

import pytest
from torch import nn

import farpoint as fp
from farpoint.training import link_watch
from farpoint.training.settings import Settings
from tests.training import one_machine

EXACT = Settings(None, None, 20, 0, "records", None, 0, None, None, False, None, ())


@pytest.mark.parametrize(
    ("given", "wanted"),
    [
        ({"every": 20, "mean_s": 0.04}, None),
        ({"every": 20, "mean_s": 0.2}, (20, 4)),
        ({"every": 20, "mean_s": 5}, (10, 1)),
        ({"every": 2, "mean_s": 5}, (10, 1)),
        ({"every": 100, "mean_s": 50}, (100, 4)),
        ({"every": 100, "mean_s": 50, "bits": 4}, None),
        ({"every": 10, "mean_s": 50, "bits": 1}, None),
        ({"every": 1, "mean_s": 50}, (1, 4)),
        ({"every": 1000, "mean_s": 50}, (200, 4)),
        ({"every": 1, "mean_s": 0.01, "delay_s": 0.08}, None),
    ],
    ids=str,
)
def test_the_mildest_setting_that_is_enough_or_else_the_fastest(given, wanted):
    advice = fp.advise(step_s=0.01, **given)
    assert (advice and (advice.average_every, advice.average_bits)) == wanted


def test_the_rate_counts_compute_bytes_and_delay():
    advice = fp.advise(step_s=0.01, mean_s=0.2, every=20, delay_s=0.01)
    assert advice.steps_per_s == pytest.approx(20 / (0.2 + 0.2 * 258 / 2048 + 0.01))


@pytest.mark.parametrize("bad", [{"step_s": 0}, {"mean_s": -1}, {"every": 0}, {"bits": 3}])
def test_mistakes(bad):
    with pytest.raises(ValueError, match=next(iter(bad))):
        fp.advise(**{"step_s": 1, "mean_s": 1} | bad)


def verdict(settings=EXACT, step_s=0.1, **seconds):
    each = fp.Activity(at_s=10, sent_bytes=10**6, **seconds)
    return link_watch.verdict(settings, 10**6, step_s, {"a": each, "b": each}, {"a": 1, "b": 64})


def test_among_sites_that_see_a_queue_the_thinnest_is_named():
    found = verdict(cpu_s=1, link_wait_s=4, transfer_wait_s=9)
    assert (found.site, found.steps_per_s, found.advice.average_bits) == ("b", 10, 1)


@pytest.mark.parametrize(
    "seconds",
    [
        {"cpu_s": 7, "link_wait_s": 3, "transfer_wait_s": 3},
        {"cpu_s": 1, "core_wait_s": 6, "link_wait_s": 3},
        {"cpu_s": 1, "transfer_wait_s": 9},
        {"cpu_s": 1},
    ],
    ids=["computing", "waiting for a core", "distant", "idle"],
)
def test_other_causes_are_not_blamed_on_a_link(seconds):
    assert verdict(**seconds) is None


def test_a_private_run_gets_no_setting():
    private = dataclasses.replace(EXACT, privacy=fp.Privacy(epsilon=1, passes=1, clip=1))
    assert "No setting is known" in str(verdict(private, cpu_s=1, link_wait_s=9))


def test_a_real_thin_link_is_named_once(make_cluster, caplog, monkeypatch):
    monkeypatch.setattr(link_watch, "WINDOW_S", 3.0)
    cluster = make_cluster(sites=3, rtt_ms=10, mbit_s=[None, 2, None])
    one_machine.add_wards(cluster)
    with cluster.connect() as session:
        model = nn.Sequential(nn.Linear(12, 3000), nn.Linear(3000, 2))
        settings = {"loss": one_machine.loss, "optimizer": one_machine.adamw, "average_every": 2}
        trainer, deadline = fp.Trainer(session, model, "ward", **settings), time.monotonic() + 90
        while not trainer.link_bound:
            assert time.monotonic() < deadline
            trainer.fit(trainer.step + 16, progress=False)
        trainer.fit(trainer.step + 12, progress=False)
    (message,) = [each for each in caplog.messages if "holds training" in each]
    assert "the link of site-01" in message and "average_every=10 with average_bits=1" in message
