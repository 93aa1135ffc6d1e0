"""The researcher's code and the values that it names, in a form that a checkpoint can keep.

It lets a Trainer refuse another program's checkpoint at once, and name the difference. It cannot
see everything, so resuming also compares the operations of every step.
"""

import argparse
import dis
import enum
import itertools
import operator
import os
import sys
import types
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from decimal import Decimal
from fractions import Fraction
from typing import Any

import numpy as np
import torch
import xxhash
from torch import Tensor, nn

import farpoint as fp
from farpoint.training import refusals
from farpoint.training.reachable import (
    Edge,
    Found,
    edges,
    is_own_function,
    is_plain,
    mentioned_by,
    reachable,
)

_FETCHED_ELEMENTS_MAX = 4096
"""Enough for class weights that are kept at a site."""


UNKNOWN = "unknown"
FURTHER = "+"
"""Begins the paths of a metric that releases up to 0.3.0 did not compare."""
_SHOWN = (slice, Fraction, Decimal, operator.itemgetter, operator.attrgetter, operator.methodcaller)
"""Their `repr` has their value, unless it has an address."""
_VARIABLES = ("LOAD_FAST", "LOAD_DEREF", "LOAD_GLOBAL")
_WALKERS = ("sorted", "list", "tuple", "set", "enumerate", "zip", "reversed", "iter")


class Fingerprint:
    def __init__(
        self, model: nn.Module, is_given: Callable[[Tensor], bool] | None = None, **functions: Any
    ) -> None:
        """`is_given` is for a metric, and chooses the tensors that count. Nothing else checks a
        metric, so more of its dicts' entries count too.
        """
        self._roots, self._is_of_metric = {**functions, "model": model}, is_given is not None
        self._weights = {id(each) for each in (*model.parameters(), *model.buffers())}
        found = self._relevant()
        self._paths = set(found)
        self._tensors: dict[str, str] = {}
        for path, each in found.items():
            if isinstance(each, Tensor) and (not is_given or is_given(each)):
                self._tensors[path] = digest = of_tensor(each)
                if not digest.startswith("#") and fp.Witness.is_at_a_site(each):
                    self._tensors[f"{path} (its sums)"] = of_sums(each)
        self._others = _described(found)

    def at_start(self) -> dict[str, str]:
        return self._tensors | self._others

    def lasting(self) -> dict[str, str]:
        """Without what has changed since, such as a list of losses, which is no setting."""
        now = _described(self._relevant())
        return self._tensors | dict(sorted(self._others.items() & now.items()))

    def new_paths(self) -> set[str]:
        """Those that have appeared since, as a cache's entries do."""
        return self._relevant().keys() - self._paths

    def _relevant(self) -> dict[str, Any]:
        if not self._is_of_metric:
            return self._mentioned(reachable(self._roots))
        found = reachable(self._roots)
        first = self._mentioned(reachable(self._roots, _with_walked_dicts(found, set())))
        whole = first
        if indexed := _indexed(found):
            whole = self._mentioned(reachable(self._roots, _with_walked_dicts(found, indexed)))
        further = {path: each for path, each in whole.items() if path not in first}
        mentioned = mentioned_by(found)
        is_unpacked = bool(mentioned & {"vars", "__dict__"})
        further |= {k: text for k, x in whole.items() if (text := _shown(x, is_unpacked))}
        further |= _conditions(mentioned)
        return first | {FURTHER + path: each for path, each in further.items()}

    def _mentioned(self, found: list[Found]) -> dict[str, Any]:
        mentioned = mentioned_by(found)
        return {
            path: value
            for path, value, keys in found
            if keys <= mentioned and id(value) not in self._weights
        }


def _with_walked_dicts(found: list[Found], indexed: set[int]) -> Callable[[Any], list[Edge]]:
    """All entries of a dict count if the code may loop over it, or spells none of its keys."""
    mentioned = mentioned_by(found)
    codes = (each.value.__code__ for each in found if is_own_function(each.value))
    may_loop = "items" in mentioned or ("values" in mentioned and any(map(_calls_values, codes)))

    def edges_of(value: Any) -> list[Edge]:
        own = [] if is_plain(value) else list(edges(value))
        is_spelt = any(key in mentioned for _, _, key in own) and not may_loop
        if isinstance(value, dict) and (not is_spelt or id(value) in indexed):
            return [(step, child, None) for step, child, _ in own]
        return own

    return edges_of


def _indexed(found: list[Found]) -> set[int]:
    """The ids of the dicts whose keys the code may compute. An argument may be any it passes on."""
    mentioned = mentioned_by(found)
    used = [x.value.__code__ for x in found if is_own_function(x.value) and x.keys <= mentioned]
    names = {name for each in used for name in _indexed_names(each)}
    uses = {use for each in used for use in _uses(each)}
    by_key = {name for name, is_by_key in uses if is_by_key and (name, False) not in uses}
    return {
        id(child)
        for _, value, _ in found
        for step, child, _ in (() if is_plain(value) else edges(value))
        for name in [step.strip(".[]'")]
        if isinstance(child, dict) and (name in names or (None in names and name not in by_key))
    }


def _uses(code: types.CodeType) -> Iterator[tuple[str, bool]]:
    """Each name that it loads, and whether that is only for an entry whose key it spells."""
    steps = list(dis.get_instructions(code))
    for at, step in enumerate(steps):
        if isinstance(step.argval, types.CodeType):
            yield from _uses(step.argval)
        elif step.opname.startswith((*_VARIABLES, "LOAD_ATTR", "LOAD_CONST")):
            following = [each.opname for each in steps[at + 1 : at + 4]]
            following = following[1:] if following[:1] == ["BINARY_SUBSCR"] else following
            is_by_key = following[:2] == ["LOAD_CONST", "BINARY_SUBSCR"]
            names = step.argval if isinstance(step.argval, tuple) else [step.argval]
            yield from ((each, is_by_key) for each in names if isinstance(each, str))


def _indexed_names(code: types.CodeType) -> Iterator[str | None]:
    """Those that it loops over, looks up a variable in, or unpacks. None stands for an argument."""
    steps = [each for each in dis.get_instructions(code) if each.opname != "PUSH_NULL"]
    for at, (first, second, third) in enumerate(zip(steps, steps[1:], steps[2:], strict=False)):
        # The name of an entry, as in `config["weights"]`, comes before its subscript.
        named = steps[at - 1] if first.opname == "BINARY_SUBSCR" else first
        if not named.opname.startswith("LOAD") or not isinstance(named.argval, str):
            continue
        is_looked_up = second.opname.startswith(_VARIABLES) and third.opname == "BINARY_SUBSCR"
        is_looked_up |= second.argval == "get" and third.opname.startswith(_VARIABLES)
        is_walked = second.opname in ("GET_ITER", "DICT_MERGE", "DICT_UPDATE")
        is_walked |= second.argval == "keys" or steps[at - 1].argval in _WALKERS
        if is_looked_up or is_walked:
            yield named.argval
        if (
            is_walked
            and named.argval in code.co_varnames[: code.co_argcount]
            and named.argval != ".0"
        ):
            yield None
    for inner in (each for each in code.co_consts if isinstance(each, types.CodeType)):
        yield from _indexed_names(inner)


def _conditions(mentioned: set[str]) -> dict[str, str]:
    """What a metric may depend on, and does not hold."""
    names = mentioned & os.environ.keys() if mentioned & {"environ", "getenv"} else ()
    conditions = {f"os.environ[{name!r}]": os.environ[name] for name in names}
    devices = ("cpu", torch._C._get_privateuse1_backend_name())
    cast = [str(torch.get_autocast_dtype(x)) for x in devices if torch.is_autocast_enabled(x)]
    return conditions | ({"autocast": str(cast)} if cast else {})


def _shown(value: Any, is_unpacked: bool) -> str | None:
    if isinstance(value, _SHOWN) and " at 0x" not in repr(value):
        return repr(value)
    if isinstance(value, argparse.Namespace | types.SimpleNamespace) and is_unpacked:
        return _text([pair for pair in sorted(vars(value).items()) if is_plain(pair)])
    if isinstance(value, torch.distributions.Distribution):
        given = (getattr(value, name) for name in value.arg_constraints if name in vars(value))
        return _text([type(value).__name__, *(of_tensor(x) for x in given if x.is_cpu)])
    if isinstance(value, deque) and is_plain(list(value)):
        return _text(list(value))
    is_table = type(value).__module__.partition(".")[0] == "pandas" and hasattr(value, "to_csv")
    return str(value.to_csv()) if is_table else None


def _calls_values(code: types.CodeType) -> bool:
    """As on a dict. The `values` of what `topk` or `max` gives is not called."""
    steps = (each for each in dis.get_instructions(code) if each.opname != "PUSH_NULL")
    inner = (each for each in code.co_consts if isinstance(each, types.CodeType))
    return any(map(_calls_values, inner)) or any(
        first.argval == "values" and "CALL" in second.opname and not second.arg
        for first, second in itertools.pairwise(steps)
    )


def _described(found: Mapping[str, Any]) -> dict[str, str]:
    described = {}
    for path, value in found.items():
        if is_own_function(value):
            # Another Python compiles the same source otherwise, so it uses another key.
            path = f"{path} (its code, in {sys.implementation.cache_tag})"
            described[path] = _digest(_text(value.__code__).encode())
        elif isinstance(value, np.ndarray) and not value.dtype.hasobject:
            described[path] = _digest(value.tobytes())
        elif is_plain(value) or isinstance(value, enum.Enum | torch.dtype):
            text = _text(value)
            is_short = len(text) <= 24 and not isinstance(value, str | bytes)
            described[path] = text if is_short else _digest(text.encode())
        elif callable(value):
            described[path] = getattr(value, "__name__", type(value).__name__)
    return described


def _text(value: Any) -> str:
    if isinstance(value, types.CodeType):
        return _text([value.co_code, value.co_names, value.co_consts])
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(_text, value))}]"
    if isinstance(value, set | frozenset):
        return _text(sorted(map(_text, value)))
    return repr(value.item() if isinstance(value, np.generic) else value)


def of_tensor(tensor: Tensor) -> str:
    if tensor.layout is torch.strided and (
        tensor.is_cpu or tensor.numel() <= _FETCHED_ELEMENTS_MAX
    ):
        try:
            flat = tensor.detach().cpu().resolve_conj().flatten()
            return _digest(
                flat.clone(memory_format=torch.contiguous_format)
                .view(torch.uint8)
                .numpy()
                .tobytes()
            )
        except (fp.FarpointError, NotImplementedError) as failure:
            refusals.raise_if_passing(failure, tensor)
    return f"{tensor.dtype} {list(tensor.shape)}"


def of_sums(tensor: Tensor) -> str:
    """For one that is large or may not leave. The weights tell one order from another."""
    try:
        values = tensor.detach().abs() if tensor.is_complex() else tensor.detach()
        rows = torch.atleast_2d(values[..., None]).flatten(1).sum(1, dtype=torch.float64)
        weights = torch.linspace(1, 2, len(rows), dtype=torch.float64, device=rows.device)
        sums = [each.sum() for each in (rows * weights, rows.square())]
        arrivals = [fp.fetch(each) for each in sums]
    except fp.FarpointError:
        return UNKNOWN
    failures = [each.exception() for each in arrivals]
    for failure, each in zip(failures, sums, strict=True):
        refusals.raise_if_passing(failure, each)
    if any(failures):
        return UNKNOWN
    return _digest(" ".join(f"{each.result().item():.9g}" for each in arrivals).encode())


def _digest(content: bytes) -> str:
    return "#" + xxhash.xxh3_64_hexdigest(content)
