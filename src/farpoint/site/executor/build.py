"""This site's build, of which each session is told."""

import functools

from farpoint.site.compiler import tape
from farpoint.wire.builds import Build


@functools.cache
def site_build() -> Build:
    return Build.here({"_tape": tape.BUILT})
