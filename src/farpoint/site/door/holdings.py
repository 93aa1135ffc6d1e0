"""What one researcher's sessions may have on its way through the site, between them.

Credit bounds each session's messages, and no quota counts them, so more sessions would otherwise
give a researcher many times the site's memory.
"""

from collections.abc import Iterator, Mapping

from farpoint.config import SiteConfig
from farpoint.errors import QuotaExceeded
from farpoint.wire.limits import GIB
from farpoint.wire.replies import Failure

_BYTES_MIN = GIB
"""The full credit of eight sessions, in both directions."""


def excess(config: SiteConfig, held_bytes: Mapping[str, int]) -> Iterator[tuple[str, Failure]]:
    """Of one researcher's streams, those that must end: the ones that hold most."""
    limit_bytes, total_bytes = max(config.memory_bytes // 2, _BYTES_MIN), sum(held_bytes.values())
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
