"""The tensors at the sites that the researcher's variables name.

The witness sees only what steps have done. It cannot say which variable a new tensor has gone into,
nor foresee a first write.
"""

import contextlib
from collections import deque
from collections.abc import Mapping
from typing import Any

from torch import Tensor

import farpoint as fp
from farpoint.training import refusals
from farpoint.training.reachable import PLAIN, Edge, reachable
from farpoint.training.roster import LOSSES
from farpoint.training.untouched import COPIED_BYTES_MAX, all_edges

_COPIES_MAX = 256


def site_tensors(roots: Mapping[str, Any]) -> dict[str, Tensor]:
    """By each path to them. A path holds only in this process."""
    tensors = {}
    for path, value, _ in reachable(roots, _edges):
        for step, child, _ in () if isinstance(value, PLAIN) else _edges(value):
            if isinstance(child, Tensor) and fp.Witness.is_at_a_site(child):
                tensors[path + step] = child
    return tensors


def _edges(value: Any) -> list[Edge]:
    if isinstance(value, dict):
        return [(f"[{_name_of(key)}]", each, None) for key, each in list(value.items())]
    if isinstance(value, deque):
        return [(f"[{at}]", each, None) for at, each in enumerate(value)]
    return all_edges(value)


def _name_of(key: Any) -> str:
    return repr(key) if isinstance(key, PLAIN) else f"#{hash(key):x}"


class FirstWrites:
    """Undoes writes to tensors that no step has written so far."""

    def __init__(self, witness: fp.Witness, tensors: Mapping[str, Tensor]) -> None:
        self._witness = witness
        self._tensors = {
            path: (each, 0 if each.is_inference() else each._version)
            for path, each in tensors.items()
            if not witness.is_missing(each) and not ((x := witness.kept_of(each)) and x.is_written)
        }
        self._copies: dict[str, tuple[Tensor, Tensor]] = {}
        for path, (each, _) in list(self._tensors.items())[:_COPIES_MAX]:
            if len(whole := witness.bytes_of(each)) <= COPIED_BYTES_MAX:
                with contextlib.suppress(*LOSSES):
                    self._copies[path] = whole, whole.clone()

    def undo_those_of_steps(self) -> None:
        for whole, copy in self._copies.values():
            if (kept := self._witness.kept_of(whole)) and kept.is_written:
                with contextlib.suppress(*LOSSES):
                    self._witness.replace(whole, copy.clone())

    def undo(self) -> None:
        """Raises if one was written that has no copy. A write through `data` has no version."""
        with contextlib.suppress(*LOSSES):
            differences = {at: (x != y).any() for at, (x, y) in self._copies.items()}
            gaps = {at: fp.fetch(each) for at, each in differences.items()}
            for path, (each, version) in self._tensors.items():
                is_written = not each.is_inference() and each._version != version
                if path in gaps and not gaps[path].exception():
                    is_written = bool(gaps[path].result())
                elif path in gaps:
                    # Putting the copy back is right whether or not it differs.
                    is_written |= refusals.is_passing(gaps[path].exception(), differences[path])
                if is_written and path not in gaps:
                    raise fp.OperationFailed(
                        f"evaluate wrote to {path}, of which it could keep no copy, so later steps "
                        "may differ. Give it a metric that leaves that tensor alone"
                    )
                if is_written:
                    self._witness.replace(*self._copies[path])
