"""The poison of ids whose cells a full session had no room to keep."""

import bisect
import operator

from farpoint import errors
from farpoint.wire.replies import Failure

_RUNS_MAX = 256
_first_id = operator.itemgetter(0)


class FailedIds:
    """A run may also cover ids that did not fail, so ask only about an id that has no cell."""

    def __init__(self, site_name: str) -> None:
        self._runs: list[tuple[int, int, Failure]] = []
        """The first and last id of each, ascending."""
        self._forgotten = Failure.of(
            errors.QuotaExceeded,
            f"the call that made this value failed, and the session's quota at {site_name} had no "
            "room to keep its error: drop pointers, and compute it again",
        )

    def get(self, key: int) -> Failure | None:
        runs = self._runs
        at = bisect.bisect_right(runs, key, key=_first_id) - 1
        return runs[at][2] if at >= 0 and key <= runs[at][1] else None

    def add(self, key: int, failure: Failure) -> None:
        runs = self._runs
        at = bisect.bisect_right(runs, key, key=_first_id)
        if not at:
            runs.insert(0, (key, key, failure))
        else:
            first, last, earlier = runs[at - 1]
            if earlier is failure:
                runs[at - 1] = first, max(last, key), failure
                return
            parts = (
                (first, min(last, key - 1), earlier),
                (key, key, failure),
                (key + 1, last, earlier),
            )
            runs[at - 1 : at] = [run for run in parts if run[0] <= run[1]]
        while len(runs) > _RUNS_MAX:
            runs[:2] = [(runs[0][0], runs[1][1], self._forgotten)]
