"""A site's datasets on disk: atomic, checksummed, and kept on every one of its folders."""

from farpoint.site.store._head import Description
from farpoint.site.store._order import StaleStamp, Timing
from farpoint.site.store._scrub import Scrubber
from farpoint.site.store._store import Store, Stored
from farpoint.site.store._watch import Watch
from farpoint.site.store._writer import Writer

__all__ = ["Description", "Scrubber", "StaleStamp", "Store", "Stored", "Timing", "Watch", "Writer"]
