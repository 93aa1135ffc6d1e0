"""ε agrees with the `dp-accounting` library."""

import math

import dp_accounting
import pytest

from farpoint import accounting


@pytest.mark.parametrize("delta", [1e-3, 1e-5, 1e-9])
@pytest.mark.parametrize("noise", [0.01, 0.03, 0.3, 0.6, 1, 5, 100])
def test_one_pass_has_the_epsilon_of_the_gaussian_mechanism(noise, delta):
    expected = dp_accounting.get_epsilon_gaussian(noise, delta)
    assert accounting.epsilon_of(1 / noise**2, delta) == pytest.approx(expected, rel=1e-6)


@pytest.mark.parametrize("passes", [[(3.0, 25)], [(2.0, 3), (10.0, 40), (1.5, 1)]])
def test_added_costs_have_the_epsilon_of_composed_passes(passes):
    accountant = dp_accounting.pld.PLDAccountant()
    for noise, count in passes:
        accountant.compose(dp_accounting.GaussianDpEvent(noise), count)
    cost = sum(count / noise**2 for noise, count in passes)
    assert accounting.epsilon_of(cost) == pytest.approx(accountant.get_epsilon(1e-5), rel=1e-4)


@pytest.mark.parametrize("epsilon", [1e-3, 0.5, 8, 1e3, 1e9])
def test_a_budget_is_the_most_that_stays_within_its_epsilon(epsilon):
    assert accounting.epsilon_of(accounting.cost_of(epsilon)) == pytest.approx(epsilon, rel=1e-9)


@pytest.mark.parametrize("passes", [1, 7, 1000])
def test_the_noise_for_a_run_spends_its_budget_and_no_more(passes):
    noise, spent = accounting.noise_for(8, passes), 0.0
    for _ in range(passes):
        spent += 1 / noise**2
    assert accounting.cost_of(8) * (1 - 1e-8) < spent <= accounting.cost_of(8)


def test_the_default_budget_is_two_bits_a_record():
    assert accounting.cost_of(accounting.EPSILON) / 2 / math.log(2) == pytest.approx(2, abs=0.01)


def test_a_budget_of_zero_allows_nothing():
    assert accounting.cost_of(0) == accounting.epsilon_of(0) == 0


@pytest.mark.parametrize(
    "arguments", [(-1, 1e-5), (math.nan, 1e-5), (math.inf, 1e-5), (1, 0), (1, 1), (1, math.nan)]
)
def test_numbers_out_of_range_are_refused(arguments):
    for convert in (accounting.cost_of, accounting.epsilon_of):
        with pytest.raises(ValueError, match="must"):
            convert(*arguments)
