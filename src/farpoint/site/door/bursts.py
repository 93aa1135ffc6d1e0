"""Tells which sessions are sending in bulk: far more at once than a fast link could pass on."""

from dataclasses import dataclass

from farpoint.wire.limits import MIB

_DRAIN_BYTES_S = 125e6
"""1 Gbit/s."""
_BULK_BYTES = 4 * MIB
_BULK_S = 2.0
"""How long a session counts as sending in bulk after a burst. A large mean is a series of them."""


@dataclass(slots=True)
class _Sender:
    drained_at: float = 0.0
    bulk_until: float = 0.0


class Bursts:
    def __init__(self) -> None:
        self._senders: dict[str, _Sender] = {}

    def add(self, source: str, size_bytes: int, now: float) -> bool:
        """Count what a session sends, and say whether it is part of a bulk."""
        if (sender := self._senders.get(source)) is None:
            sender = self._senders[source] = _Sender()
        sender.drained_at = max(sender.drained_at, now) + size_bytes / _DRAIN_BYTES_S
        if sender.drained_at > (full_at := now + _BULK_BYTES / _DRAIN_BYTES_S):
            sender.drained_at, sender.bulk_until = full_at, now + _BULK_S
        return now < sender.bulk_until

    def tick(self, now: float) -> None:
        self._senders = {
            source: sender
            for source, sender in self._senders.items()
            if now < max(sender.drained_at, sender.bulk_until)
        }
