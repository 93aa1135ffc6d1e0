"""Sends libraries that choose an algorithm by `device.type` down their branch for the CPU.

In their code alone, the type of a site's device is "cpu". The device itself, with which they make
new tensors, stays the site's.
"""

import sys
from types import ModuleType
from typing import Any

import torch
import wrapt

from farpoint.client import patching
from farpoint.client.devices import DEVICE_TYPE

_LIBRARIES = ("kornia", "torchvision")
_CHECKING_LABELS = "_check_class_labels"
"""On the CPU it reads the extreme labels. The operation that follows fails on a bad one anyway."""
_true_type: Any = vars(torch.device)["type"].__get__


def adapt_on_import() -> None:
    for library in _LIBRARIES:
        wrapt.register_post_import_hook(_adapt, library)


def _adapt(library: ModuleType) -> None:
    """Not before, since it makes every reading of a device's type slower."""
    patching.set_on_builtin(torch.device, "type", property(_type))


def _type(device: torch.device) -> Any:
    name = _true_type(device)
    reader = sys._getframe().f_back if name == DEVICE_TYPE else None
    if reader is None or reader.f_code.co_name == _CHECKING_LABELS:
        return name
    library = str(reader.f_globals.get("__package__")).partition(".")[0]
    return "cpu" if library in _LIBRARIES else name
