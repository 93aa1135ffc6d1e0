"""This site's build, of which each session is told."""

import functools

from farpoint.site.compiler import tape
from farpoint.site.kernels import internals, trial_launcher
from farpoint.wire.builds import Build


@functools.cache
def site_build() -> Build:
    return Build.here(
        {
            "_tape": tape.BUILT,
            "_tensor_memory": internals.HAS_TENSOR_MEMORY,
            "_guard_allocator": trial_launcher.guard_allocator() is not None,
        }
    )
