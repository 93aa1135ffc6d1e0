"""What a session needs from the executor around it. The simulation gives the same."""

from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, Protocol

from farpoint.config import SiteConfig
from farpoint.site.catalogue import Catalogue
from farpoint.site.memory.reservations import RoomQueue
from farpoint.site.memory.shares import Shares
from farpoint.site.orders import Report
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.budgets import Budgets
from farpoint.site.policy.grants import Grants
from farpoint.site.store import Store


class Lock(Protocol):
    def acquire(self) -> bool: ...

    def release(self) -> None: ...


class Reporter(Protocol):
    def __call__(self, report: Report, /, *tail: bytes | memoryview) -> None:
        """Sends a message to the door. Its bytes are copied before this returns.

        A `tail` stands for the report's last field, which must be `NO_BYTES`.
        """


@dataclass(frozen=True)
class Host:
    config: SiteConfig
    now: Callable[[], float]
    report: Reporter
    offload: Callable[[Callable[[], Any]], Future[Any]]
    """Runs disk work on another thread, and wakes the executor when it is done."""
    lock: Lock
    """Guards the session. It is let go around a kernel, so that frees and teardown go on."""
    room: RoomQueue
    catalogue: Catalogue
    grants: Grants
    budgets: Budgets
    audit: Audit
    store: Store
    shares: Shares
    note_swept: Callable[[int], None] = lambda _: None
    """Says up to which generation of the catalogue the session has let go of erased records."""
