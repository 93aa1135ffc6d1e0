"""Records a function of one record by running it on a made-up one, whose calls go nowhere."""

import contextlib
import functools
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec
import torch
from torch import Tensor
from torch.utils import _pytree

from farpoint import errors
from farpoint.client import engine
from farpoint.client.pointer import Pointer, location_of, point_at
from farpoint.client.transport import issue
from farpoint.client.transport.storage import Place, Storage
from farpoint.client.transport.stream import Definition, Note
from farpoint.wire import instructions as ins
from farpoint.wire import limits, operations
from farpoint.wire.layout import Layout
from farpoint.wire.signature import Signature

Function = Callable[[dict[str, Tensor]], Any]

_EXACT_IN_FLOAT32 = {torch.bool, torch.uint8, torch.int8, torch.int16, torch.uint16}
_EXACT_IN_FLOAT32 |= {torch.float16, torch.bfloat16, torch.float32}
_REFUSED: dict[type, str] = {
    ins.Fetch: (
        "read a value, as `.item()`, `.cpu()`, `if` and an index with no axis do. Use "
        "`torch.where` to choose, and index with `label[None]`"
    ),
    ins.Measure: "use an operation whose shape depends on values. Multiply by a mask instead",
    ins.Send: "move a tensor between sites. Move it beforehand",
    ins.Receive: "move a tensor between sites. Move it beforehand",
    ins.Seed: "seed the generator: each record has one of its own",
    ins.SaveGenerator: "save the generator's state: each record has one of its own",
    ins.LoadGenerator: "restore the generator's state: each record has one of its own",
}

_never_made: weakref.WeakSet[Storage] = weakref.WeakSet()
"""What functions have computed from made-up records, and have kept."""


@dataclass(slots=True)
class Recording:
    """Its slots are numbered as `ins.Sum` wants them."""

    fields: list[str]
    captured: list[Storage]
    copied: list[int]
    calls: list[ins.Call]
    definitions: list[Definition]
    output: int
    vector: Layout
    """All the function's results, flattened and joined."""
    results: list[tuple[torch.Size, torch.dtype] | None]
    nesting: Any

    @property
    def is_random(self) -> bool:
        return any(operations.lookup(name_and_writes(each)[0]).random for each in self.definitions)

    def unpack(self, vector: Tensor) -> Any:
        """The function's results, given the sum of its vectors. Each has a storage of its own."""
        sizes = [result[0].numel() for result in self.results if result]
        pieces = iter(vector.split(sizes))
        leaves = [
            result and next(pieces).view(result[0]).to(result[1], copy=len(sizes) > 1)
            for result in self.results
        ]
        return _pytree.tree_unflatten(leaves, self.nesting)


@dataclass(slots=True)
class _Sink:
    place: Place
    storages: dict[int, Storage] = field(default_factory=dict)
    made: dict[int, None] = field(default_factory=dict)
    calls: list[ins.Call] = field(default_factory=list)
    definitions: dict[int, Definition] = field(default_factory=dict)
    uploads: list[tuple[ins.Upload, Note, Sequence[Storage]]] = field(default_factory=list)

    def __call__(
        self, place: Place, instruction: ins.Instruction, note: Note, storages: Sequence[Storage]
    ) -> None:
        if not isinstance(instruction, ins.Call | ins.Upload):
            what = _REFUSED.get(type(instruction), "make requests of a site")
            raise errors.PlanError(f"a function of one record may not {what}")
        if place is not self.place:
            if place.stream.failure:
                raise place.courier.error(place.stream.failure)
            raise errors.PlanError(
                f"a function of a record at {self.place.stream.site} may not use tensors at "
                f"{place.stream.site}, or of another session. Move them beforehand"
            )
        if isinstance(instruction, ins.Upload):
            self.uploads.append((instruction, note, storages))
            return
        if len(self.calls) >= limits.PLAN_INSTRUCTIONS_MAX:
            raise errors.PlanError(
                f"a function of one record may have {limits.PLAN_INSTRUCTIONS_MAX} operations"
            )
        self.calls.append(instruction)
        self.definitions.update((item.number, item) for item in note.definitions)
        self.made.update(dict.fromkeys(instruction.results))
        for storage in storages:
            if storage.id in self.made:
                _never_made.add(storage)
            elif storage in _never_made:
                raise errors.PlanError(
                    "a function of one record may not use a tensor that an earlier sum's function "
                    "made and kept. If the model fills a cache, call it once outside the sum first"
                )
            else:
                self.storages[storage.id] = storage


def record(function: Function, fields: Mapping[str, Layout], place: Place) -> Recording:
    """`fields` are one record's. What the function uploads is issued, and nothing else."""
    made_up = {name: Storage(place, layout.span_bytes) for name, layout in fields.items()}
    sink = _Sink(place)
    with issue.diverted(sink), _leaving_no_trace():
        returned = function({name: point_at(made_up[name], fields[name]) for name in fields})
        leaves, nesting = _pytree.tree_flatten(returned)
        output, vector, _ = location_of(_joined(leaves, place))
    used = {name: item.id for name, item in made_up.items() if sink.storages.pop(item.id, None)}
    slots = {key: slot for slot, key in enumerate((*used.values(), *sink.storages, *sink.made))}
    uploaded = {upload.result for upload, _, _ in sink.uploads}
    _check(sink, sink.storages.keys() - uploaded)
    # Only each record's copy is written to, so the function's own pointer never gets its value.
    for key in uploaded & _written(sink).keys():
        _never_made.add(own := sink.storages[key])
        sink.storages[key] = Storage(place, own.size_bytes)
    for upload, note, storages in sink.uploads:
        if (sent := sink.storages.get(upload.result)) and sent.id != upload.result:
            upload, storages = msgspec.structs.replace(upload, result=sent.id), (sent,)
        issue.issue(place, upload, note, storages)
    return Recording(
        fields=list(used),
        captured=list(sink.storages.values()),
        copied=[slots[key] for key in sink.storages if key in uploaded],
        calls=[_renumbered(call, slots) for call in sink.calls],
        definitions=list(sink.definitions.values()),
        output=slots[output.id],
        vector=vector,
        results=[None if leaf is None else (leaf.shape, _sum_dtype(leaf)) for leaf in leaves],
        nesting=nesting,
    )


def _joined(leaves: list[Any], place: Place) -> Tensor:
    tensors = [leaf for leaf in leaves if leaf is not None]
    if not tensors or not all(
        isinstance(item, Pointer) and not item.is_complex() for item in tensors
    ):
        raise errors.PlanError(
            f"a function of one record must return real tensors at {place.stream.site}: one, or "
            "several in tuples, lists and dicts"
        )
    is_narrow = all(item.dtype in _EXACT_IN_FLOAT32 for item in tensors)
    dtype = torch.float32 if is_narrow else torch.float64
    with torch.no_grad():
        return torch.cat([item.reshape(-1).to(dtype) for item in tensors])


def _sum_dtype(result: Tensor) -> torch.dtype:
    return result.dtype if result.is_floating_point() else torch.float32


def _renumbered(call: ins.Call, slots: Mapping[int, int]) -> ins.Call:
    operands, results = [slots[key] for key in call.operands], [slots[key] for key in call.results]
    return ins.Call(call.definition, operands, call.offsets, call.scalars, results)


def _written(sink: _Sink) -> dict[int, list[str]]:
    """By id, the calls that write to it."""
    writers: dict[int, list[str]] = {}
    for call in sink.calls:
        definition = sink.definitions[call.definition]
        name, written = name_and_writes(definition)
        for at in written:
            writer = f"{name} (first issued at {definition.line})"
            writers.setdefault(call.operands[at], []).append(writer)
    return writers


def _check(sink: _Sink, captured: set[int]) -> None:
    """The site checks this too. Here the error can come at once, and name the user's line."""
    writers = [each for key, own in _written(sink).items() if key in captured for each in own]
    if writers:
        cure = "Compute a new tensor instead"
        if any("batch_norm" in writer for writer in writers):
            cure = "Replace BatchNorm with GroupNorm, or put it in `eval()` mode"
        raise errors.PlanError(
            f"a function of one record may not write to a tensor from outside it, as {writers[0]} "
            f"does: the next record would see the change. {cure}"
        )


@functools.lru_cache(maxsize=limits.DEFINITIONS_MAX)
def name_and_writes(definition: Definition) -> tuple[str, tuple[int, ...]]:
    signature = msgspec.msgpack.decode(definition.signature, type=Signature)
    return signature.operation, operations.lookup(signature.operation).written(signature.arguments)


@contextlib.contextmanager
def _leaving_no_trace() -> Iterator[None]:
    """PyTorch must keep no tensor that the function makes, in a `.grad` or in autocast's cache.

    So `backward` gives one record's `.grad`, and the earlier ones are put back afterwards.
    """
    earlier: dict[int, tuple[Tensor, Tensor | None]] = {}

    def set_aside(leaf: Tensor) -> None:
        if id(leaf) not in earlier:
            earlier[id(leaf)] = leaf, leaf.grad
            leaf.grad = None

    try:
        with engine.before_accumulating(set_aside):
            yield
    finally:
        torch.clear_autocast_cache()
        for leaf, gradient in earlier.values():
            leaf.grad = gradient
