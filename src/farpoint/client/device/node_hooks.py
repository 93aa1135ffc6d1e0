"""The hooks on autograd's nodes. PyTorch has no way to list them, and a plan must notice a change.

A leaf's node outlives a backward pass, so a hook on it acts on every later one.
"""

import threading
import weakref
from collections.abc import Callable
from typing import Any

from farpoint.client import pytorch
from farpoint.client.transport import issue

_tables: dict[int, weakref.ref[dict[int, Any]]] = {}
"""By identity. Each goes with its node."""


def watch() -> None:
    pytorch.report_node_hooks(_note)


def numbers() -> tuple[int, ...]:
    """One for each living hook, never reused. Those that a recording made are part of it."""
    if not _tables:
        return ()
    return tuple([number for table in _tables.copy().values() for number in list(table() or ())])


def _note(table: dict[int, Callable[..., Any]]) -> None:
    if threading.get_ident() not in issue.tracers:
        key = id(table)
        _tables[key] = weakref.ref(table, lambda _: _tables.pop(key, None))
