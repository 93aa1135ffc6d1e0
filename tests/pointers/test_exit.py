"""A program that ends normally finishes its callbacks, and frees what its workers held."""

import concurrent.futures
import queue
import subprocess
import sys
import time

import pytest
import torch

import farpoint as fp
from farpoint.wire.replies import Usage

PREAMBLE = """
import multiprocessing, sys, threading, time, torch, farpoint as fp
torch.set_num_threads(1)
def connect():
    session = fp.connect(sys.argv[1])
    return session, torch.ones(2, device=session.sites["site-00"].device)
"""
CALLBACKS = """
session, ones = connect()
has_begun = threading.Event()
def write(future):
    has_begun.set()
    {first}
    time.sleep(0.5)
    print(future.result().sum().item())
ones.sum().item()
later = ones
for _ in range(200):
    later = later * 1
fp.fetch(later).add_done_callback(write)
has_begun.wait()
{last}
"""
WORKER = """
def work():
    global kept
    kept = connect()
    weights = kept[1].requires_grad_()
    (weights * weights).sum().backward()
    print(weights.grad.tolist(), flush=True)
work()
kept[0].close()
worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
"""


def output_of(script, cluster):
    command = [sys.executable, "-c", PREAMBLE + script, cluster.profile()]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout


@pytest.mark.parametrize(
    ("first", "last"), [("", ""), ("", "session.close()"), ("session.close()", "")]
)
def test_a_running_callback_is_finished_at_exit(cluster, first, last):
    assert output_of(CALLBACKS.format(first=first, last=last), cluster) == "2.0\n"


def test_a_block_ends_after_callbacks_that_use_its_session(cluster):
    seen = []

    def fetch_more(future):
        time.sleep(0.1)
        seen.append((ones * 2).item())

    with cluster.connect() as session:
        ones = torch.ones(1, device=session.sites["site-00"].device)
        for _ in range(3):
            fp.fetch(ones).add_done_callback(fetch_more)
    assert seen == [2, 2, 2]


def test_a_callback_that_waits_holds_up_no_future(make_cluster):
    outcomes = queue.SimpleQueue()

    def wait_for_more(_):
        outcomes.put(concurrent.futures.wait([fp.fetch(ones * 2)], timeout=20).not_done)

    with make_cluster(sites=1, rtt_ms=100).connect() as session:
        ones = torch.ones(1, device=session.sites["site-00"].device)
        fp.fetch(ones).add_done_callback(wait_for_more)
        assert not outcomes.get(timeout=60)


def test_a_forked_worker_runs_backward_and_frees_its_session_when_it_ends(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    assert output_of(WORKER, cluster) == "[2.0, 2.0]\n" * 2
    deadline = time.monotonic() + 5
    while cluster.stats("site-00") != Usage() and time.monotonic() < deadline:
        time.sleep(0.05)
    assert cluster.stats("site-00") == Usage()


def test_an_exit_that_closes_twice_does_not_wait_for_itself(cluster):
    """A spawned worker does, as a worker and then as a program."""
    script = """
from farpoint.client import open_sessions
from farpoint.client.transport import collector
collector._LAST_ROUND_S_MAX = 1000
session, ones = connect()
open_sessions._close_all()
"""
    assert output_of(script, cluster) == ""


def test_a_collection_that_has_begun_is_finished_at_exit(cluster):
    script = """
session, ones = connect()
has_begun = threading.Event()
class Cycle:
    def __del__(self):
        has_begun.set()
        time.sleep(1)
        print("freed")
import gc
gc.disable()
cycle = Cycle()
cycle.parts = cycle, ones * 2
session.synchronize()
del cycle
has_begun.wait()
"""
    assert output_of(script, cluster) == "freed\n"
