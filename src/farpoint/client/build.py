"""This client's build."""

from farpoint.client import device_guard
from farpoint.client.dispatch import repeats
from farpoint.client.transport import collector
from farpoint.wire.builds import Build


def client_build() -> Build:
    """Call it once the device is registered."""
    return Build.here(
        {
            "_repeats": repeats.native is not None,
            "_device_guard": device_guard.native is not None,
            "_alive": collector.CAN_SEARCH,
        }
    )
