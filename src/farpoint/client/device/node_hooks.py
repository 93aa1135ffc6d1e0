"""The hooks on autograd's nodes. PyTorch has no way to list them, and a plan must not skip one.

A leaf's node outlives a backward pass, so a hook on it acts on every later one.
"""

import weakref
from collections.abc import Callable
from typing import Any

from farpoint.client import pytorch

_tables: dict[int, weakref.ref[dict[int, Any]]] = {}
"""By identity. Each goes with its node."""


def watch() -> None:
    pytorch.report_node_hooks(_note)


def are_any_alive() -> bool:
    return bool(_tables) and any(table() for table in _tables.copy().values())


def _note(table: dict[int, Callable[..., Any]]) -> None:
    key = id(table)
    _tables[key] = weakref.ref(table, lambda _: _tables.pop(key, None))
