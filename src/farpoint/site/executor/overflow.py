"""A session's early parcels for which the site has no room yet.

Like an upload that waits its turn, they are bounded by credit and not by the ledger, and their
senders are held back. The session that a held sender blocks may be the one that this one waits for,
so they are refused once this one has stood still for as long as a claim for room would wait.
"""

import math

from farpoint.site import orders
from farpoint.site.executor.host import Host
from farpoint.site.executor.replies import Replies
from farpoint.site.memory.reservations import BUSY_PATIENCE_S, REFUSAL_STANDS_S
from farpoint.wire.limits import CREDIT_BYTES, FLOWS_MAX

_CREDITS = 2
"""A held sender's window is still on its way, and there may be several."""


class Overflow:
    def __init__(self, host: Host, stream: str, replies: Replies) -> None:
        self._host, self._stream, self._replies = host, stream, replies
        self._sources: set[str] = set()
        self._told_bytes = 0
        self._still_since = math.inf
        self._refused_at = -math.inf

    def admits(self, size_bytes: int) -> bool:
        """Whether that much may wait in all. The rest of a refused backlog does not wait again."""
        if (now := self._host.now()) - self._refused_at < REFUSAL_STANDS_S:
            self._refused_at = now
            return False
        return size_bytes <= _CREDITS * (self._replies.credit_bytes or CREDIT_BYTES)

    def holds(self, source: str) -> bool:
        return source in self._sources

    def hold(self, source: str, size_bytes: int) -> None:
        if len(self._sources) < FLOWS_MAX:
            self._sources.add(source)
            self._tell(size_bytes)

    def release(self, source: str, size_bytes: int) -> None:
        if source in self._sources:
            self._sources.remove(source)
            self._tell(size_bytes)

    def update(self, size_bytes: int) -> None:
        if not size_bytes:
            self._sources.clear()
            self._still_since = math.inf
        if size_bytes != self._told_bytes:
            self._tell(size_bytes)

    def note_progress(self) -> None:
        """A session whose awaited value is coming is in no deadlock, however long that takes."""
        self._still_since = math.inf

    def gives_up(self, *, is_still: bool) -> bool:
        """Call it at each tick while parcels wait."""
        now = self._host.now()
        self._still_since = min(self._still_since, now) if is_still else now
        if now - self._still_since < BUSY_PATIENCE_S:
            return False
        self._refused_at = now
        return True

    def _tell(self, size_bytes: int) -> None:
        self._told_bytes = size_bytes
        self._host.report(orders.Overflowing(self._stream, size_bytes, sorted(self._sources)))
