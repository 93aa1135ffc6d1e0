"""A site's datasets on disk: atomic, checksummed, and kept on every one of its folders."""

from farpoint.site.store._head import Description
from farpoint.site.store._store import Store, Stored
from farpoint.site.store._writer import Writer

__all__ = ["Description", "Store", "Stored", "Writer"]
