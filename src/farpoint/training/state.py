"""Training state, frozen: a description in JSON's types, and the tensors' values packed."""

import json
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NoReturn, Self

import msgspec
import numpy as np
import torch
from torch import Tensor
from torch.optim import Optimizer

from farpoint.training import packing

_SEQUENCES = {"list": list, "tuple": tuple}


@dataclass(frozen=True)
class Frozen:
    """A copy of nested values, such as a `state_dict`, that later writes do not change."""

    outline: Any
    at_site: list[Tensor]
    local: list[Tensor]
    """Of the tensors that were in the researcher's process, such as Adam's step counts."""

    @classmethod
    def of(cls, value: Any) -> Self:
        at_site: list[Tensor] = []
        local: list[Tensor] = []
        outline = _outline(value, at_site, local)
        return cls(outline, packing.pack(at_site), packing.pack(local))

    def thawed(self, device: torch.device) -> Any:
        """A new copy of the value, with the tensors that were at a site on this device."""
        forms: dict[str, list[packing.Form]] = {"at_site": [], "local": []}
        for where, (dtype, shape, stride) in _tensors_in(self.outline):
            forms[where].append(packing.Form(getattr(torch, dtype), shape, stride))
        moved = [segment.to(device) for segment in self.at_site]
        tensors = {
            "at_site": iter(packing.unpack(moved, forms["at_site"])),
            "local": iter(packing.unpack([each.cpu() for each in self.local], forms["local"])),
        }
        return _filled(self.outline, tensors)


def encoded(value: Any) -> bytes:
    """Of nested values whose tensors are all in this process."""
    packed = Frozen.of(value)
    segments = [
        (str(x.dtype), x.view(torch.uint8).numpy().tobytes() if len(x) else b"")
        for x in packed.local
    ]
    return msgspec.msgpack.encode([json.dumps(packed.outline), segments])


def decoded(data: bytes) -> Any:
    outline, segments = msgspec.msgpack.decode(data)
    local = []
    for name, content in segments:
        dtype = getattr(torch, name.removeprefix("torch."))
        empty = torch.empty(0, dtype=dtype)
        local.append(torch.frombuffer(bytearray(content), dtype=dtype) if content else empty)
    return Frozen(json.loads(outline), [], local).thawed(torch.device("cpu"))


@dataclass
class Moment:
    """Where the run's Python stood when a snapshot was taken. Python itself never goes back."""

    position: int
    """In the journal."""
    steps_issued: int
    """While no further one is, the members have the snapshot's state, with any edits."""
    loss_calls: int
    kept: Any = None
    """The `kept.Copies`. None for a checkpoint, which has them among its parts."""
    has_settings: bool = False
    """Whether the optimizers' groups and the schedules are right as they are."""


@dataclass(frozen=True)
class Snapshot:
    """All that training goes on from, after a number of steps."""

    step: int
    parts: dict[str, dict[str, Frozen]]
    """By site, then by the part's name."""
    notes: dict[str, Any] = field(default_factory=dict)
    """What a checkpoint keeps about the run besides its tensors, in JSON's types."""
    journal: bytes = b""
    """A checkpoint's, unless it is of an earlier release."""
    moment: Moment | None = None


def frozen(parts: Mapping[str, Any]) -> dict[str, Frozen]:
    return {name: Frozen.of(value) for name, value in parts.items()}


def tensors_at_sites(value: Any) -> list[Tensor]:
    """Those that `Frozen` would copy there."""
    at_site: list[Tensor] = []
    _outline(value, at_site, [])
    return at_site


def load_optimizer(optimizer: Optimizer, saved: Mapping[str, Any]) -> None:
    load_groups(optimizer, saved)
    load_moments(optimizer, saved)


def load_groups(optimizer: Optimizer, saved: Mapping[str, Any]) -> None:
    """The groups stay the same objects, since the script may hold them."""
    _load_keeping_groups(optimizer, {**saved, "state": {}})


def load_moments(optimizer: Optimizer, saved: Mapping[str, Any]) -> None:
    """`load_state_dict` would move and cast them, NAdam's local `mu_product` included."""
    kind = type(optimizer)
    if (kind.state_dict, kind.load_state_dict) != (Optimizer.state_dict, Optimizer.load_state_dict):
        # Only its own method knows where they go, as with one that wraps another.
        groups = optimizer.state_dict()["param_groups"]
        return _load_keeping_groups(optimizer, {**saved, "param_groups": groups})
    parameters = [each for group in optimizer.param_groups for each in group["params"]]
    for number, entries in saved["state"].items():
        optimizer.state[parameters[number]] = entries


def _load_keeping_groups(optimizer: Optimizer, saved: dict[str, Any]) -> None:
    earlier = [(each, each.param_groups) for each in _with_wrapped(optimizer)]
    optimizer.load_state_dict(saved)
    for each, groups in earlier:
        for group, loaded in zip(groups, each.param_groups, strict=True):
            update_group(group, loaded)
        each.param_groups = groups


@torch.no_grad()
def update_group(group: dict[str, Any], values: Mapping[str, Any]) -> None:
    """A setting that is a tensor stays the same object, since the script may write to it.

    If it differs and nothing writes to it, the script sets rates by assignment, and still needs it.
    """
    for key, value in values.items():
        own: Any = group.get(key)
        if not (_is_a_local_number(own) and _is_a_local_number(value)):
            group[key] = value
        elif own.item() != value.item():
            group[key] = own.copy_(value) if own._version and own._base is None else value


def part_from_script(newcomer: Optimizer, source: Optimizer) -> None:
    """Before it loads the source's settings, it keeps only the tensors that both hold."""
    for group, other in zip(newcomer.param_groups, source.param_groups, strict=False):
        for key, own in group.items():
            if _is_a_local_number(own) and own is not other.get(key):
                group[key] = own.clone()


def _is_a_local_number(value: Any) -> bool:
    return isinstance(value, Tensor) and value.is_cpu and value.numel() == 1


def _with_wrapped(optimizer: Optimizer) -> list[Optimizer]:
    found = [optimizer]
    for each in found:
        found += [x for x in vars(each).values() if isinstance(x, Optimizer) and x not in found]
    return found


def refuse_to_save(value: object) -> NoReturn:
    raise TypeError(
        f"a state_dict holds a {type(value).__name__}, which only pickle could save: keep to "
        "tensors, numbers and text, lists, tuples and dicts"
    )


def _outline(value: Any, at_site: list[Tensor], local: list[Tensor]) -> Any:
    """Everything but a plain number or text becomes a pair of a tag and its contents."""
    if isinstance(value, Tensor):
        (local if value.is_cpu else at_site).append(value)
        dtype, shape, stride = packing.Form.of(value)
        form = [str(dtype).removeprefix("torch."), list(shape), stride]
        return ["local" if value.is_cpu else "at_site", form]
    if isinstance(value, np.integer | np.bool_ | np.float32):
        return ["numpy", [value.dtype.name, value.item()]]
    if value is None or isinstance(value, bool | int | float | str):
        return value
    if isinstance(value, Mapping):
        pairs = [_outline(pair, at_site, local) for pair in value.items()]
        return ["counter" if isinstance(value, Counter) else "dict", pairs]
    if type(value) in _SEQUENCES.values():
        return [type(value).__name__, [_outline(item, at_site, local) for item in value]]
    # It goes back as it is, and no checkpoint can hold it.
    return ["object", value]


def _tensors_in(outline: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(outline, list):
        tag, contents = outline
        if tag in ("at_site", "local"):
            yield tag, contents
        elif tag not in ("object", "numpy"):
            for item in contents:
                yield from _tensors_in(item)


def _filled(outline: Any, tensors: dict[str, Iterator[Tensor]]) -> Any:
    if not isinstance(outline, list):
        return outline
    tag, contents = outline
    if tag in tensors:
        return next(tensors[tag])
    if tag in ("object", "numpy"):
        return contents if tag == "object" else np.dtype(contents[0]).type(contents[1])
    items = [_filled(item, tensors) for item in contents]
    if tag in _SEQUENCES:
        return _SEQUENCES[tag](items)
    return Counter(dict(items)) if tag == "counter" else dict(items)
