"""Who may use which dataset, who is blocked, and the switch that stops all release."""

import builtins
import math
import time
from collections.abc import Callable
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from farpoint.accounting import DELTA, EPSILON
from farpoint.config import MIN_RECORDS_DEFAULT
from farpoint.errors import OperationFailed
from farpoint.site.catalogue import Catalogue, Transaction, View

STALE_SECONDS_MAX = 0.1
BLOCKS_READ_EVERY_S = 0.2
"""By the door."""

T = TypeVar("T")
Release = Literal["private", "aggregates"]
_GRANTS = "grants/"
_BLOCKS = "blocks/"
_STOPPED = "releases-stopped"


class Grant(msgspec.Struct, frozen=True):
    """`expires` is a Unix time. `version` is the store's, of the one import that it covers.

    Names are reused, and a new import may leave patients out or number them differently. So values
    from an earlier import must neither leave under this grant nor meet the new records.
    """

    dataset: str
    researcher: str
    release: Release = "private"
    min_records: int = MIN_RECORDS_DEFAULT
    expires: float | None = None
    version: str = ""
    epsilon: float = EPSILON
    delta: float = DELTA
    """With `epsilon`, the most that the researcher may ever spend on the dataset."""

    @property
    def expired(self) -> bool:
        return self.expires is not None and self.expires <= time.time()


_decode = msgspec.json.Decoder(Grant).decode


def grant_on_record(view: View, dataset: str, researcher: str) -> Grant | None:
    """Even one that has expired, or whose holder is blocked."""
    stored = view.get(_key(dataset, researcher))
    return _decode(stored) if stored else None


def grant_in_force(view: View, dataset: str, researcher: str) -> Grant | None:
    grant = grant_on_record(view, dataset, researcher)
    if grant is None or grant.expired or view.get(_BLOCKS + researcher):
        return None
    return grant


def put_grant(transaction: Transaction, grant: Grant) -> None:
    transaction.put(_key(grant.dataset, grant.researcher), msgspec.json.encode(grant))


def overruns_key(dataset: str, researcher: str) -> str:
    return f"grant-overruns/{researcher}/{dataset}"


def put_switch(transaction: Transaction, stopped: bool) -> None:
    _put_flag(transaction, _STOPPED, stopped)


class Grants:
    """A yes may be `STALE_SECONDS_MAX` old. A no is always read afresh.

    Whatever narrows access is urgent: it takes effect even if some mirrors fail or hang.
    """

    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue = catalogue
        self._found: dict[tuple[str, str], tuple[float, Grant]] = {}
        self._releasing_until = -math.inf

    def put(self, grant: Grant, revises: Grant | None = None) -> None:
        """Add a grant, or replace the one for the same dataset and researcher.

        If it `revises` one, and so has some of its terms, that must still be on record.

        Its count of overruns starts again, unless only its expiry has moved.
        """

        def change(transaction: Transaction) -> None:
            old = grant_on_record(transaction, grant.dataset, grant.researcher)
            if revises and old != revises:
                raise OperationFailed("the grant was changed or revoked meanwhile: grant again")
            if not old or old == grant or replace(old, expires=grant.expires) != grant:
                transaction.delete(overruns_key(grant.dataset, grant.researcher))
            put_grant(transaction, grant)

        self._change(change)

    def revoke(self, dataset: str, researcher: str) -> bool:
        """Remove a grant, and say whether there was one."""
        key = _key(dataset, researcher)
        return self._change(lambda transaction: _put_flag(transaction, key, False), urgent=True)

    def carry_over(self, dataset: str, version: str) -> None:
        """Make a dataset's grants cover this import of it, and no earlier one."""

        def change(transaction: Transaction) -> None:
            for grant in _every_grant(transaction):
                if grant.dataset == dataset:
                    put_grant(transaction, replace(grant, version=version))

        self._change(change)

    def stop_releases(self, stopped: bool) -> None:
        self._change(lambda transaction: put_switch(transaction, stopped), urgent=stopped)

    def block(self, name: str, blocked: bool) -> None:
        """It covers a researcher and a site of that name alike."""
        key = _BLOCKS + name
        self._change(lambda transaction: _put_flag(transaction, key, blocked), urgent=blocked)
        # So that the door has heard by the time that the steward's command returns.
        time.sleep(BLOCKS_READ_EVERY_S)

    def find(self, dataset: str, researcher: str, *, fresh: bool = False) -> Grant | None:
        """The grant in force. Ask with `fresh` before refusing on the terms of a cached one."""
        key, now = (dataset, researcher), time.monotonic()
        cached = self._found.get(key)
        if cached and not fresh and now < cached[0] and not cached[1].expired:
            return cached[1]
        self._found.pop(key, None)
        if grant := grant_in_force(self._catalogue, dataset, researcher):
            self._found[key] = (now + STALE_SECONDS_MAX, grant)
        return grant

    def releases_stopped(self, *, fresh: bool = False) -> bool:
        now = time.monotonic()
        if now < self._releasing_until and not fresh:
            return False
        # In this order, since the command sets the switch before it ends.
        stopped = self._catalogue.is_stopping() or self.is_switch_set()
        self._releasing_until = -math.inf if stopped else now + STALE_SECONDS_MAX
        return stopped

    def is_switch_set(self) -> bool:
        """Releases also stop while a command is waiting to set it."""
        return self._catalogue.get(_STOPPED) is not None

    def blocked(self) -> builtins.list[str]:
        return [key.removeprefix(_BLOCKS) for key in self._catalogue.scan(_BLOCKS)]

    def datasets(self, researcher: str) -> builtins.list[str]:
        """Those on which the researcher has a grant, even an expired one."""
        prefix = _key("", researcher)
        return [key.removeprefix(prefix) for key in self._catalogue.scan(prefix)]

    def list(self) -> builtins.list[Grant]:
        """Every grant, expired ones too."""
        grants = _every_grant(self._catalogue)
        return sorted(grants, key=lambda grant: (grant.dataset, grant.researcher))

    def _change(self, change: Callable[[Transaction], T], urgent: bool = False) -> T:
        try:
            return self._catalogue.update(change, urgent=urgent, overtakes=urgent)
        finally:
            self._found.clear()
            self._releasing_until = -math.inf


def _key(dataset: str, researcher: str) -> str:
    # The dataset's name comes last, since only it can hold a slash.
    return f"{_GRANTS}{researcher}/{dataset}"


def _every_grant(view: View) -> list[Grant]:
    return [_decode(stored) for stored in view.scan(_GRANTS).values()]


def _put_flag(transaction: Transaction, key: str, is_set: bool) -> bool:
    """Says whether the key was there before."""
    was_set = transaction.get(key) is not None
    if is_set:
        transaction.put(key, b"true")
    else:
        transaction.delete(key)
    return was_set
