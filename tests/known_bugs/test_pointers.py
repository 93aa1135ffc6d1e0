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


@differs("a pointer that has not changed yet may be a constant, which modules at its site need")
def test_a_pointer_that_the_program_made_follows_the_module_whose_buffer_it_is(session):
    def program(device):
        model, count = nn.Module(), torch.zeros(1, device=device)
        model.register_buffer("count", count)
        model.cpu().count += 1
        return count

    assert_matches(program, session)


@differs("a site's device is not the CPU")
def test_any_code_that_tests_for_the_cpu_takes_that_branch(session):
    def program(device):
        x = torch.randn(64).to(device)
        return x / 3 if x.device.type == "cpu" else x * (1 / 3)

    assert_matches(program, session)


@differs("PyTorch does not pass `copy` on, and here the call does not show its value")
def test_a_view_that_is_copied_by_a_variable_is_cast_as_often_as_on_the_cpu(session):
    def program(device, copy=True):
        leaf = torch.randn(8, 8).t().to(device, copy=copy).requires_grad_()
        with torch.autocast("cpu"):
            product = leaf @ leaf @ leaf
        return torch.autograd.grad(product.float().square().sum(), leaf)

    assert_matches(program, session)
