"""Turns what a steward asks for into a grant's terms. What is left out stays as it was."""

import datetime
import math
import time

from farpoint.accounting import EPSILON
from farpoint.config import MIN_RECORDS_FLOOR
from farpoint.errors import SetupError
from farpoint.site.policy.grants import Grant, Release

EPSILON_MAX = 1e12
_LAST_EXPIRY = datetime.datetime(9999, 1, 1, tzinfo=datetime.UTC).timestamp()


def revised(
    dataset: str,
    researcher: str,
    version: str,
    earlier: Grant | None,
    *,
    release: Release | None = None,
    min_records: int | None = None,
    expires: float | None = None,
    epsilon: float | None = None,
) -> Grant:
    """Asking for no terms at all gives the default grant, within the earlier one's limits."""
    _check(release, min_records, expires, epsilon)
    old = earlier or Grant(dataset, researcher)
    is_amendment = release is None and epsilon is None and (expires, min_records) != (None, None)
    release = old.release if is_amendment else release or "private"
    if release == "private" and min_records is not None:
        raise SetupError(
            "min_records applies only to an aggregates grant: leave it out, or ask for aggregates"
        )
    if release == "aggregates" and epsilon is not None:
        raise SetupError("an aggregates grant has no budget: leave out epsilon, or the release")
    if epsilon is None:
        epsilon = old.epsilon if is_amendment else old.epsilon or EPSILON
    if expires is None and (is_amendment or not old.expired):
        expires = old.expires
    until = None if expires == math.inf else expires
    least = min_records or old.min_records
    return Grant(dataset, researcher, release, least, until, version, float(epsilon), old.delta)


def in_words(grant: Grant) -> str:
    if grant.release == "aggregates":
        terms = f"aggregates over at least {grant.min_records} records may leave"
    else:
        terms = f"private sums within epsilon {grant.epsilon:g} and delta {grant.delta:g} may leave"
    if grant.expires is None:
        return terms
    until = datetime.datetime.fromtimestamp(math.ceil(grant.expires), datetime.UTC)
    return f"{terms}, until {until.isoformat()}"


def _check(release: object, min_records: object, expires: float | None, epsilon: object) -> None:
    if release not in (None, "private", "aggregates"):
        raise SetupError(f'release must be "private" or "aggregates", not {release!r}')
    if min_records is not None and not (
        type(min_records) is int and MIN_RECORDS_FLOOR <= min_records < 2**62
    ):
        raise SetupError(
            f"min_records must be a whole number from {MIN_RECORDS_FLOOR} up, not {min_records!r}: "
            "one record is never an aggregate"
        )
    if expires is not None and expires != math.inf and not time.time() < expires < _LAST_EXPIRY:
        raise SetupError("the grant's expiry must be a time in the future")
    if epsilon is not None and not (
        isinstance(epsilon, int | float) and 0 <= epsilon <= EPSILON_MAX
    ):
        raise SetupError(f"epsilon must be a number from 0 to {EPSILON_MAX:g}, not {epsilon!r}")
