"""Checks of the arguments that PyTorch's CPU kernels take on trust."""

from collections.abc import Callable, Mapping
from typing import Any

from farpoint.wire.operations import Operation

ValueCheck = Callable[[Mapping[str, Any]], None]


def check_signature(operation: Operation, arguments: Mapping[str, Any]) -> ValueCheck | None:
    return None
