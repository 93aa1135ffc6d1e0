"""A failed id keeps its own error while there is room, and some error for good."""

import random

import pytest

from farpoint.site.executor.failed_ids import FailedIds
from farpoint.wire.replies import Failure


@pytest.mark.parametrize("count", [100, 2000])
def test_ids_that_fail_in_any_order(count):
    draw, ids, expected = random.Random(count), FailedIds("a"), {}
    failures = [Failure("OperationFailed", str(number)) for number in range(4)]
    for _ in range(count):
        key = draw.randrange(count)
        ids.add(key, failure := draw.choice(failures))
        expected[key] = failure
    others = [ids.get(key) for key, failure in expected.items() if ids.get(key) is not failure]
    assert all("no room to keep its error" in each.message for each in others)
    assert bool(others) == (count > 256)
