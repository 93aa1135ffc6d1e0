"""What one researcher's sessions may have on its way through the site, between them.

Credit bounds each session's messages, and no quota counts them, so more sessions would otherwise
give a researcher many times the site's memory. So the sessions share one allowance, and wait for
it. Only a client that ignores its credit reaches the limit.
"""

from collections.abc import Iterator, Mapping

from farpoint.config import SiteConfig
from farpoint.errors import QuotaExceeded
from farpoint.wire.limits import CHUNK_BYTES, CREDIT_BYTES, GIB
from farpoint.wire.replies import Failure

_BYTES_MIN = GIB
"""The full credit of eight sessions, in both directions."""
_SHARED_PART = 0.75
"""Of the limit. The rest is for what was on its way when a credit fell."""


def credit_bytes(config: SiteConfig, held_bytes: Mapping[str, int]) -> int:
    """For each of one researcher's streams, and each direction: an equal part of what is left.

    It is a power of two, so it seldom changes. Below a chunk, each answer would await its own ack.
    """
    left_bytes = int(_SHARED_PART * _limit_bytes(config)) - sum(held_bytes.values())
    part_bytes = max(left_bytes // (2 * len(held_bytes)), CHUNK_BYTES)
    return min(1 << (part_bytes.bit_length() - 1), CREDIT_BYTES)


def excess(config: SiteConfig, held_bytes: Mapping[str, int]) -> Iterator[tuple[str, Failure]]:
    """Of one researcher's streams, those that must end: the ones that hold most."""
    limit_bytes, total_bytes = _limit_bytes(config), sum(held_bytes.values())
    if total_bytes <= limit_bytes:
        return
    message = (
        f"your sessions' messages that wait at {config.name} pass the limit of {limit_bytes} "
        "bytes: use fewer sessions at a time"
    )
    for stream in sorted(held_bytes, key=held_bytes.__getitem__, reverse=True):
        if total_bytes > limit_bytes:
            total_bytes -= held_bytes[stream]
            yield stream, Failure.of(QuotaExceeded, message)


def _limit_bytes(config: SiteConfig) -> int:
    return max(config.memory_bytes // 2, _BYTES_MIN)
