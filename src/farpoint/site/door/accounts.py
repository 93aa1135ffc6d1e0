"""Each researcher's use of the site, over all their sessions."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from farpoint.site.cores.rates import RecentRate
from farpoint.wire.activity import Activity

_KEPT_S = 600.0
"""After a researcher's last session, so that the metrics are read once more."""


class Account:
    def __init__(self, now: Callable[[], float]) -> None:
        self.sent_bytes = self.received_bytes = 0
        self.link_wait_s = 0.0
        self.seen_at = now()
        self._now = now
        self._in_executors = Activity()
        self._steps = RecentRate()

    @property
    def steps_per_s(self) -> float:
        """Lately. What others leave unused goes first to those for whom it is lowest."""
        return self._steps.per_s(self._now())

    def add(self, activity: Activity) -> None:
        """Take an executor's report."""
        self._in_executors += activity
        self._steps.add(activity.steps, self._now())

    def activity(self) -> Activity:
        return replace(
            self._in_executors,
            at_s=self._now(),
            # No finer than a private sum's padding, which hides how long its records took.
            cpu_s=round(self._in_executors.cpu_s, 2),
            sent_bytes=self.sent_bytes,
            received_bytes=self.received_bytes,
            link_wait_s=self.link_wait_s,
        )


class Accounts:
    def __init__(self, now: Callable[[], float]) -> None:
        self.by_name: dict[str, Account] = {}
        self._now = now

    def of(self, researcher: str) -> Account:
        if (account := self.by_name.get(researcher)) is None:
            account = self.by_name[researcher] = Account(self._now)
        return account

    def tick(self, present: Iterable[str]) -> None:
        now = self._now()
        for researcher in present:
            self.of(researcher).seen_at = now
        for name in [name for name, each in self.by_name.items() if now - each.seen_at > _KEPT_S]:
            del self.by_name[name]
