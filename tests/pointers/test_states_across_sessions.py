"""A state that is restored outside its session reaches the sites, or their next draw raises."""

import subprocess
import sys

import pytest
import torch

import farpoint as fp
from tests.pointers.test_generators import draw, seeded, through_a_file


def state_after_a_draw(cluster, keep):
    torch.manual_seed(1)
    with cluster.connect() as session:
        draw(session.sites["site-00"])
        return keep(torch.get_rng_state())


@pytest.mark.parametrize("between", ["nothing", "fork", "forked restore", "seed"])
def test_a_file_that_is_restored_between_sessions_reaches_the_next(cluster, between):
    state = state_after_a_draw(cluster, through_a_file)
    torch.manual_seed(2)
    with cluster.connect():
        other = through_a_file(torch.get_rng_state())
    torch.set_rng_state(state)
    if between == "fork":
        with torch.random.fork_rng():
            torch.manual_seed(3)
    elif between == "forked restore":
        with torch.random.fork_rng():
            torch.set_rng_state(other)
    elif between == "seed":
        torch.manual_seed(1)
    expected = seeded(1) if between == "seed" else seeded(1, 4)[2:]
    with cluster.connect() as session:
        assert draw(session.sites["site-00"]) == expected
        assert draw(session.sites["site-01"]) == seeded(1)
    with cluster.connect() as session:
        assert draw(session.sites["site-00"]) != expected


@pytest.mark.parametrize(
    ("imports", "between", "drawn"),
    [
        ("torch, farpoint", "", 2),
        ("farpoint, torch", "", 2),
        ("farpoint, torch", "seed(1)", 0),
        ("farpoint.client.patching, torch", "torch.set_rng_state(own)", 0),
        ("farpoint, torch", "with torch.random.fork_rng(): seed(5)", 2),
    ],
)
def test_a_file_that_is_restored_before_a_process_s_first_session_reaches_it(
    cluster, tmp_path, imports, between, drawn
):
    state_after_a_draw(cluster, lambda state: torch.save(state, tmp_path / "state"))
    program = f"""
import sys, {imports}
from torch import manual_seed as seed
own = seed(1).get_state()
torch.set_rng_state(torch.load(sys.argv[2]))
{between}
with farpoint.connect(sys.argv[1]) as session:
    print(torch.rand(2, device=session.sites["site-00"].device).tolist())
"""
    command = [sys.executable, "-c", program, cluster.profile(), tmp_path / "state"]
    printed = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert printed.strip() == str(seeded(1, 4)[drawn : drawn + 2])


@pytest.mark.parametrize("keep", [lambda it: it, through_a_file], ids=["itself", "file"])
@pytest.mark.parametrize("is_connected", [False, True])
def test_a_state_that_outlived_its_session_stops_the_sites_that_had_drawn(
    cluster, keep, is_connected
):
    state = keep(state_after_a_draw(cluster, lambda it: it))
    torch.manual_seed(1)
    if not is_connected:
        torch.set_rng_state(state)
    with cluster.connect() as session:
        if is_connected:
            torch.set_rng_state(state)
        assert len(draw(session.sites["site-01"])) == 2
        with pytest.raises(fp.ObjectLost, match="manual_seed"):
            draw(session.sites["site-00"])
        session.sites["site-00"].manual_seed(5)
        assert draw(session.sites["site-00"]) == seeded(5)


@pytest.mark.parametrize("keep", [lambda it: it, through_a_file], ids=["itself", "file"])
def test_a_restore_that_is_undone_between_sessions_reaches_no_site(cluster, keep):
    state = state_after_a_draw(cluster, keep)
    torch.manual_seed(2)
    with torch.random.fork_rng():
        torch.set_rng_state(state)
    with cluster.connect() as session:
        assert draw(session.sites["site-00"]) == seeded(2)


@pytest.mark.parametrize("keep", [lambda it: it, through_a_file], ids=["itself", "file"])
def test_a_state_that_is_taken_after_a_restore_repeats_the_next_session_s_draws(cluster, keep):
    torch.set_rng_state(state_after_a_draw(cluster, through_a_file))
    state = keep(torch.get_rng_state())
    with cluster.connect() as session:
        first = draw(session.sites["site-00"])
        torch.set_rng_state(state)
        assert draw(session.sites["site-00"]) == first == seeded(1, 4)[2:]


def test_the_end_of_one_session_stops_no_draw_in_another_that_was_open(cluster, session):
    torch.manual_seed(1)
    with cluster.connect() as other:
        draw(other.sites["site-00"])
        state = torch.get_rng_state()
    torch.set_rng_state(state)
    assert draw(session.sites["site-00"]) == seeded(1)
