"""What a researcher's work has taken of a site, and what it has waited for."""

import operator

import msgspec
from msgspec.structs import astuple


class Activity(msgspec.Struct, frozen=True, gc=False, array_like=True):
    """Running totals over all of one researcher's sessions at one site."""

    at_s: float = 0.0
    """The site's clock."""
    steps: float = 0.0
    """An estimate. A replay of a session's longest plan is one, and so are 2,000 instructions."""
    cpu_s: float = 0.0
    sent_bytes: int = 0
    received_bytes: int = 0
    core_wait_s: float = 0.0
    """With work to do, while others had the cores."""
    link_wait_s: float = 0.0
    """With bytes queued for the site's link."""
    transfer_wait_s: float = 0.0
    """For values from other sites, whether their link or their own work held them up."""
    disk_wait_s: float = 0.0
    memory_wait_s: float = 0.0

    def __add__(self, other: "Activity") -> "Activity":
        return Activity(*map(operator.add, astuple(self), astuple(other)))

    def since(self, earlier: "Activity") -> "Activity":
        """What was added between two readings. Its `at_s` is the time between them."""
        return Activity(*map(operator.sub, astuple(self), astuple(earlier)))
