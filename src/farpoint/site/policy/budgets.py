"""The ledger of privacy budgets, in Gaussian differential privacy's μ², where costs add up.

What has been spent is kept by the dataset's name, apart from the grant, and is never removed. So
revoking, regranting, deleting and importing again reset nothing. A whole pass is paid for ahead,
on every mirror, before its first record is read. A session that ends forfeits the rest of it.
"""

import math
from fractions import Fraction
from typing import NamedTuple

from farpoint.accounting import DELTA, EPSILON, cost_of, epsilon_of
from farpoint.errors import AccessDenied, OperationFailed, ReleaseRefused
from farpoint.site.catalogue import Catalogue, Transaction, View
from farpoint.site.policy.grants import Grant, grant_in_force, grant_on_record

CAP_BUDGETS_DEFAULT = 10
"""How many default budgets all of a dataset's researchers may spend together."""

_UNITS = 2**64
"""Costs are whole numbers of these to a μ², rounded up, so that no small one is lost in a sum."""
_ROUNDING = 1 + Fraction(1, 10**12)
"""Lets costs fit that were computed in floating point to add up to a whole budget."""


class Balance(NamedTuple):
    """In μ²."""

    spent: float
    remaining: float


def default_budget() -> float:
    return cost_of(EPSILON, DELTA)


class Budgets:
    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue = catalogue

    def charge(self, dataset: str, researcher: str, cost: float) -> None:
        """Return once the cost is on disk, or spend nothing and raise `ReleaseRefused`."""
        if not 0 < cost < math.inf:
            raise OperationFailed(f"a privacy cost must be finite and above 0, not {cost}")
        units = math.ceil(Fraction(cost) * _UNITS)

        def change(transaction: Transaction) -> None:
            grant = grant_in_force(transaction, dataset, researcher)
            if grant is None:
                raise AccessDenied(
                    f"{researcher} has no grant on {dataset!r}, or one that has ended. "
                    "Ask the site's steward"
                )
            own_key, total_key = _spent_key(dataset, researcher), _total_key(dataset)
            own, total = _units(transaction, own_key), _units(transaction, total_key)
            if not _fits(own + units, _limit(grant)):
                raise _over_budget(grant, own / _UNITS, cost)
            if not _fits(total + units, _cap(transaction, dataset) * default_budget()):
                raise ReleaseRefused(
                    f"the privacy budget that all researchers share on {dataset!r} is spent, or "
                    "too small for this pass. Ask the site's steward to raise the dataset's cap"
                )
            transaction.put(own_key, b"%d" % (own + units))
            transaction.put(total_key, b"%d" % (total + units))

        self._catalogue.update(change)

    def covers_spent(self, grant: Grant) -> bool:
        """False once the steward has lowered the budget or the cap below what is paid."""
        view, dataset = self._catalogue, grant.dataset
        own = _units(view, _spent_key(dataset, grant.researcher))
        total = _units(view, _total_key(dataset))
        return _fits(own, _limit(grant)) and _fits(total, self.cap(dataset) * default_budget())

    def balance(self, dataset: str, researcher: str) -> Balance:
        """What remains is the less of the researcher's own budget and the dataset's."""
        spent = _units(self._catalogue, _spent_key(dataset, researcher)) / _UNITS
        grant = grant_on_record(self._catalogue, dataset, researcher)
        own = max(_limit(grant) - spent, 0.0) if grant else 0.0
        return Balance(spent, min(own, self.dataset_balance(dataset).remaining))

    def dataset_balance(self, dataset: str) -> Balance:
        spent = _units(self._catalogue, _total_key(dataset)) / _UNITS
        return Balance(spent, max(self.cap(dataset) * default_budget() - spent, 0.0))

    def cap(self, dataset: str) -> float:
        """In default budgets."""
        return _cap(self._catalogue, dataset)

    def set_cap(self, dataset: str, budgets: float) -> None:
        stored = repr(float(budgets)).encode()
        self._catalogue.update(lambda transaction: transaction.put(_cap_key(dataset), stored))


def _spent_key(dataset: str, researcher: str) -> str:
    return f"budgets/spent/{researcher}/{dataset}"


def _total_key(dataset: str) -> str:
    return f"budgets/total/{dataset}"


def _cap_key(dataset: str) -> str:
    return f"budgets/cap/{dataset}"


def _units(view: View, key: str) -> int:
    return int(view.get(key) or 0)


def _cap(view: View, dataset: str) -> float:
    return float(view.get(_cap_key(dataset)) or CAP_BUDGETS_DEFAULT)


def _limit(grant: Grant) -> float:
    return cost_of(grant.epsilon, grant.delta)


def _fits(units: int, limit: float) -> bool:
    return units <= Fraction(limit) * _ROUNDING * _UNITS


def _over_budget(grant: Grant, spent: float, cost: float) -> ReleaseRefused:
    if not grant.epsilon:
        return ReleaseRefused(
            f"your privacy budget on {grant.dataset!r} is zero. Ask the site's steward for one"
        )
    before, after = epsilon_of(spent, grant.delta), epsilon_of(spent + cost, grant.delta)
    return ReleaseRefused(
        f"your privacy budget on {grant.dataset!r} is ε = {grant.epsilon:g}. You have spent "
        f"{before:.4g}, and another pass would make that {after:.4g}. Use more noise, or ask the "
        "site's steward for a larger budget"
    )
