"""Chains give their kernels' bits for mixed types, layouts and numbers that change."""

import pytest

from farpoint.site.compiler import tape
from tests.compiler.random_chains import check_chain
from tests.compiler.test_equal_bits import threads  # noqa: F401


@pytest.mark.filterwarnings("ignore:ComplexHalf")
def test_random_chains(threads):  # noqa: F811
    native = [name for seed in range(25) for name in check_chain(100 * threads + seed, threads)]
    assert native or not tape.BUILT
