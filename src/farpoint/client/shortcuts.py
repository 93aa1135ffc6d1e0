"""Native stand-ins for the two handlers that take most of the client's time op by op.

Each looks a call up in its Python handler's own cache. If the recipe is there, gives one tensor,
and needs no waiting or recording, it makes the objects that the handler would. It passes every
other call on, so all that decides anything is in Python. With no C compiler at installation, the
handlers run alone.
"""

import importlib
from collections.abc import Callable
from typing import Any, TypeVar

H = TypeVar("H", bound=Callable[..., Any])

try:
    native: Any = importlib.import_module("farpoint.client._shortcuts")
except ImportError:
    native = None


def configure(**objects: object) -> None:
    """Give it the classes and functions that `GIVEN` lists in `_shortcuts.c`."""
    if native:
        native.configure(objects)


def for_view(handler: H, recipes: dict[Any, Any]) -> H:
    shortcut: H = native.for_view(handler, recipes) if native else handler
    return shortcut


def for_call(
    handler: H,
    recipes: dict[Any, Any],
    is_scalar: tuple[bool, ...],
    scalar_names: frozenset[str],
    read_switches: Callable[[], object],
) -> H:
    state = (handler, recipes, is_scalar, scalar_names, read_switches)
    shortcut: H = native.for_call(*state) if native else handler
    return shortcut
