"""Finds what a call of a metric leaves behind, and an answer from a checkpoint would not.

A cache is no such state: its new entries, and a variable that was None, come again when needed.
"""

from collections.abc import Mapping
from typing import Any

from torch import Tensor

from farpoint.training.fingerprint import of_tensor
from farpoint.training.reachable import (
    PLAIN,
    Edge,
    edges,
    is_own,
    is_plain,
    mentioned_by,
    reachable,
)

_NEUTRAL = ("builtins", "types", "collections", "argparse", "functools")


class MetricState:
    def __init__(self, functions: Mapping[str, Any]) -> None:
        self._functions = functions
        self._before = self._values()

    def changed(self) -> str | None:
        """The path of a value that is no longer what it was."""
        now = self._values()
        pairs = ((path, old, now.get(path, old)) for path, old in self._before.items())
        return next((path for path, old, new in pairs if _differ(old, new)), None)

    def _values(self) -> dict[str, tuple[Any, Any]]:
        """Each one's form, and itself, which keeps its id from being used again."""
        # A library's metric may total its calls unasked. Only `update` is called for that alone.
        is_updated = "update" in mentioned_by(reachable(self._functions))

        def edges_of(value: Any) -> list[Edge]:
            kind = type(value)
            if not (is_updated or kind.__module__ in _NEUTRAL or is_own(kind)) or is_plain(value):
                return []
            if isinstance(value, dict):
                return [(f"[{key!r}]", each, None) for key, each in list(value.items())]
            return list(edges(value))

        found = reachable(self._functions, edges_of)
        mentioned = mentioned_by(found)
        forms = ((path, _form_of(value), value) for path, value, keys in found if keys <= mentioned)
        return {path: (form, value) for path, form, value in forms if form is not None}


def _differ(old: tuple[Any, Any], new: tuple[Any, Any]) -> bool:
    """A tensor that has only moved, as a criterion's weights do, is the same."""
    (form, before), (new_form, now) = old, new
    if form == new_form:
        return False
    if not (isinstance(before, Tensor) and isinstance(now, Tensor)) or form != _form_of(before):
        return True
    is_alike = before.shape == now.shape and (digest := of_tensor(before)).startswith("#")
    return not (is_alike and digest == of_tensor(now))


def _form_of(value: Any) -> Any:
    if isinstance(value, Tensor):
        return id(value), 0 if value.is_inference() else value._version
    if isinstance(value, list):
        return len(value)
    return repr(value) if isinstance(value, PLAIN) and not isinstance(value, bool | None) else None
