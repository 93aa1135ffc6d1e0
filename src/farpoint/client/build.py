"""This client's build, and the warnings about how the sites' differ."""

import warnings
from collections.abc import Mapping

from farpoint.client.dispatch import repeats
from farpoint.client.plans.skipping import tripwires
from farpoint.client.transport import collector
from farpoint.errors import BuildWarning
from farpoint.wire.builds import Build, differences


def client_build() -> Build:
    """Call it once the device is registered."""
    return Build.here(
        {
            "_repeats": repeats.native is not None,
            "_alive": collector.CAN_SEARCH,
            "_tripwires": tripwires.BUILT,
        }
    )


class BuildWarner:
    """Warns a session of each difference once, however many sites have it."""

    def __init__(self) -> None:
        self._told: set[tuple[str, ...]] = set()

    def __call__(self, sites: Mapping[str, Build]) -> None:
        for key, message in differences(client_build(), sites).items():
            if key not in self._told:
                self._told.add(key)
                warnings.warn(message, BuildWarning, stacklevel=1)
