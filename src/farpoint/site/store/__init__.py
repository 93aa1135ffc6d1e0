"""A site's datasets on disk: atomic, checksummed, and kept on every one of its folders.

store                    the public operations; `quota`, `index` and `order` serve saves
manifest, records        what a dataset is made of, and its records' lasting ids
blocks, writer, segment  a segment's layout and checksums; writing one; reading one
copies, entries          the rules that keep the folders and the catalogue alike
folder, files            one folder's layout; one dataset's files in all of them
changes, unsigned        which files beyond the catalogue's knowledge are the site's own
reading                  looking a dataset up, also without one of the folders
erasure, moved           withdrawing bytes; following the neighbours that this moves
migration                leaving format 1
repair, scrub            mending copies from each other
reader, cache, pager     an open dataset. `reader` is public, and apart because it loads PyTorch
turning                  saving a large transposed view
direct, derived          reading past the page cache; readers of casts and cohorts, public too
"""

from farpoint.site.store._entries import Entry
from farpoint.site.store._manifest import BESIDE, Description
from farpoint.site.store._order import StaleStamp, Timing
from farpoint.site.store._records import Batch, Records
from farpoint.site.store._scrub import Scrubber
from farpoint.site.store._store import Store
from farpoint.site.store._unsigned import LoggedWrite
from farpoint.site.store._writer import Writer

__all__ = [
    "BESIDE",
    "Batch",
    "Description",
    "Entry",
    "LoggedWrite",
    "Records",
    "Scrubber",
    "StaleStamp",
    "Store",
    "Timing",
    "Writer",
]
