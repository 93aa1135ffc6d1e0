"""Native methods for the device's guard, which PyTorch calls about 3,000 times a reference step."""

import importlib
from typing import Any

try:
    native: Any = importlib.import_module("farpoint.client._device_guard")
except ImportError:
    native = None
