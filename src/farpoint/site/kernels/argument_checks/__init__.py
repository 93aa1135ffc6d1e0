"""Checks of the arguments that PyTorch's CPU kernels take on trust.

Many kernels are only ever called by PyTorch's own wrappers and derivatives, so they follow bad
indices and sizes out of their buffers. Each module here adds its rules to one table.
"""

import functools
from collections.abc import Callable, Mapping
from typing import Any

from farpoint.site.kernels.argument_checks import (
    arithmetic,
    general,
    indexing,
    layers,
    losses,
    windows,
)
from farpoint.site.kernels.argument_checks.arguments import RULES, Arguments
from farpoint.wire.operations import Operation

__all__ = ["arithmetic", "check_signature", "indexing", "layers", "losses", "windows"]


def check_signature(
    operation: Operation, arguments: Mapping[str, Any]
) -> Callable[[Mapping[str, Any]], None] | None:
    """Refuses bad layouts and options. Returns what must still be checked at every call."""
    described = Arguments(operation.name, arguments)
    rules = (functools.partial(general.check_writes, operation), *RULES.get(operation.packet, ()))
    checks = [check for rule in rules if (check := rule(described))]

    def check_values(values: Mapping[str, Any]) -> None:
        for check in checks:
            check(Arguments(operation.name, values))

    return check_values if checks else None
