"""Decides how long a session that uses a scarce link compresses its parcels."""

from farpoint.wire.activity import Activity

_REVIEW_S = 3.0
_KEPT_S = 30.0
"""After the last review. It outlasts the steps between two means."""
_BUSY_MAX = 0.6
"""One who computes, or waits for a core, for more of the time would lose by compressing."""


class Compressing:
    def __init__(self) -> None:
        self._reviewed: Activity | None = None

    def is_due(self, now: float) -> bool:
        return self._reviewed is None or now - self._reviewed.at_s >= _REVIEW_S

    def review(self, activity: Activity) -> float:
        """Takes the researcher's activity so far, and gives the time until which to compress."""
        lately, self._reviewed = activity.since(self._reviewed or activity), activity
        is_busy = lately.cpu_s + lately.core_wait_s > _BUSY_MAX * lately.at_s
        return activity.at_s + (0 if is_busy else _KEPT_S)
