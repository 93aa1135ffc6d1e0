"""Where a program on pointers still differs from the CPU in silence."""

import threading

import pytest
import torch
from torch import nn

from tests.coverage.comparison import assert_matches

pytestmark = pytest.mark.timeout(120)


def differs(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@differs("a thread that is woken by other means may be driving a site of its own")
def test_fork_rng_undoes_the_draws_of_a_thread_that_a_barrier_wakes(session):
    def program(device):
        turn, drawn = threading.Barrier(2, timeout=60), []

        def work():
            for _ in range(2):
                turn.wait()
                drawn.append(torch.rand(2, device=device))
                turn.wait()

        threading.Thread(target=work).start()
        for _ in range(2):
            with torch.random.fork_rng():
                turn.wait()
                turn.wait()
        return drawn

    assert_matches(program, session)


@differs("a buffer may have been given to modules at several sites, so it cannot follow one")
def test_a_reference_to_a_buffer_follows_its_module(session):
    def program(device):
        norm = nn.BatchNorm1d(4)
        mean = norm.running_mean
        norm.to(device)(torch.randn(3, 4).to(device))
        return mean

    assert_matches(program, session)


@differs("a site's device is not the CPU")
def test_any_code_that_tests_for_the_cpu_takes_that_branch(session):
    def program(device):
        x = torch.randn(64).to(device)
        return x / 3 if x.device.type == "cpu" else x * (1 / 3)

    assert_matches(program, session)


@differs("the number of casts differs, and so the precision in which gradients are added")
@pytest.mark.parametrize("form", ["copied view", "moved for each use", "fetched view"])
def test_a_moved_weight_is_cast_as_often_as_on_the_cpu(session, form):
    def program(device):
        leaf = torch.randn(8, 8)
        if form == "copied view":
            leaf = leaf.t().to(device, copy=True)
        elif form == "fetched view":
            leaf = leaf.to(device).t().cpu()
        leaf.requires_grad_()
        uses = [leaf.to(device) if form == "moved for each use" else leaf for _ in range(3)]
        with torch.autocast("cpu"):
            product = uses[0] @ uses[1] @ uses[2]
        return torch.autograd.grad(product.float().square().sum(), leaf)

    assert_matches(program, session)


@differs("whether it was written at the first site between the two moves is not known")
@pytest.mark.parametrize("is_fetched", [False, True])
def test_modules_that_leave_a_site_one_by_one_go_on_sharing_a_buffer(session, is_fetched):
    def program(device):
        stays_here = is_fetched or device.type == "cpu"
        last = "cpu" if stays_here else session.sites["site-01"].device
        one, other = nn.BatchNorm1d(4), nn.BatchNorm1d(4)
        other.running_mean = one.running_mean
        for target in (device, last):
            one.to(target)
            other.to(target)
        one(torch.randn(3, 4).to(last))
        return other.running_mean

    assert_matches(program, session)
