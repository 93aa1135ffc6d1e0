"""Turns an ATen call on pointers into an instruction for their site, and into new pointers."""

import functools
import struct
import sys
from typing import Any

import torch

from farpoint import errors
from farpoint.client import generators
from farpoint.client.devices import DEVICE_TYPE, place_of
from farpoint.client.dispatch import repeats
from farpoint.client.dispatch.inference import RECIPES_MAX, Recipe, infer_call, measured
from farpoint.client.dispatch.traits import Traits, traits_of
from farpoint.client.pointer import Handler, Pointer, point_at, relocate
from farpoint.client.pytorch import STRIDED, make_wrapper
from farpoint.client.transport import issue, untracking
from farpoint.client.transport.storage import OUTGROWN, Place, Storage, empty_caches
from farpoint.wire import instructions as ins
from farpoint.wire import operations, switches, tensors
from farpoint.wire.layout import Layout

aten = torch.ops.aten


_default_dtype = torch.get_default_dtype


@functools.cache
def handler_for(overload: Any) -> Handler:
    """What runs a call as it stands, with no special treatment. It is the client's hot path."""
    traits = traits_of(overload)
    recipes: dict[tuple[Any, ...], Recipe] = {}
    is_scalar = tuple(name in traits.scalar_parameters for name in traits.parameters)
    operation = operations.lookup(traits.name)
    is_simple, is_random = switches.heeds_only_the_processor(operation), operation.random
    read_switches = switches.flushes_denormals if is_simple else switches.snapshot

    def call(
        _: Any, called: Any, __: Any, args: tuple[Any, ...], kwargs: dict[str, Any] | None
    ) -> Any:
        key: list[Any] = [_default_dtype(), read_switches()]
        operands: list[Any] = []
        scalars: list[Any] = []
        for value in args:
            if type(value) is Pointer:
                operands.append(value)
                key.append(value._location[1])
            else:
                key.append(gather(value, is_scalar[len(key) - 2], operands, scalars))
        place = None
        if kwargs:
            for name, value in kwargs.items():
                key += name, gather(value, name in traits.scalar_parameters, operands, scalars)
            if (device := kwargs.get("device")) is not None:
                place = _place_named(traits, device)
        storages, ids = [], []
        offsets: list[Any] = []
        for operand in operands:
            if type(operand) is Pointer:
                storage, _, offset = operand._location
            else:
                storage, offset = _upload(traits, operand, operands, place), 0
            if storage.place is not place:
                if place is not None:
                    raise _mixed(traits, place, storage.place)
                place = storage.place
            storages.append(storage)
            ids.append(storage.id)
            offsets.append(offset)
        assert place is not None, "PyTorch sends only calls that name a site"
        key.append(place.courier.threads)
        recipe = recipes.get(tuple(key))
        if recipe is None:
            if len(recipes) >= RECIPES_MAX:
                recipes.clear()
            given = traits.named(args, kwargs)
            recipe = recipes[tuple(key)] = _infer(traits, given, operands, place)
        if is_random:
            generators.before_drawing(place.stream)
        if recipe.form is None:
            instruction = ins.Call(recipe.number, ids, offsets, scalars, [])
            if not recipe.resized:
                results = _finish(traits, place, instruction, recipe, operands, storages)
                repeats.teach_call(called, recipe, operands, instruction)
                return results
            del storages, storage  # A tensor can grow only if nothing else holds its storage.
            for index, layout in recipe.resized:
                resize(operands[index], layout)
            return call(None, None, None, args, kwargs)
        storage = Storage(place, recipe.size_bytes)
        storages.append(storage)
        instruction = ins.Call(recipe.number, ids, offsets, scalars, [storage.id])
        issue.issue(place, instruction, recipe.note, storages)
        repeats.teach_call(called, recipe, operands, instruction)
        layout, shape, stride, dtype = recipe.form
        pointer = make_wrapper(Pointer, shape, stride, None, None, dtype, STRIDED, place.device)
        pointer._location = (storage, layout, 0)
        return pointer

    if not is_random:
        repeats.describe(traits, heeds_switches=not is_simple)
    return call


def run(overload: Any, *args: Any, **kwargs: Any) -> Any:
    return handler_for(overload)(None, None, None, args, kwargs)


def run_and_wait(overload: Any, *args: Any, **kwargs: Any) -> Any:
    """Run a call on one pointer, and raise here if it fails at the site."""
    traits, (storage, layout, offset) = traits_of(overload), args[0]._location
    recipe = measured(traits, traits.named(args, kwargs), (layout,))
    call = ins.Call(recipe.number, [storage.id], [offset], [], [])
    return _measure(traits, storage.place, call, recipe, [storage])


def gather(value: Any, is_scalar: bool, operands: list[torch.Tensor], scalars: list[Any]) -> object:
    """Collect an argument's tensors and scalars, and give the rest as part of a key."""
    kind = type(value)
    if kind is Pointer:
        operands.append(value)
        return value._location[1]
    if is_scalar and (kind is float or kind is int):
        scalars.append(value)
        return kind
    if kind is int or value is None:
        return value
    if kind is list or kind is tuple:
        return tuple([gather(item, is_scalar, operands, scalars) for item in value])
    if kind is float or kind is bool or kind is complex:
        # As bits, since 1 == 1.0 == True and 0.0 == -0.0, and a NaN has a sign and a payload.
        return (kind, struct.pack("dd", value.real, value.imag))
    if isinstance(value, torch.Tensor):
        operands.append(value)
        return (torch.Tensor, tensors.packed(tensors.layout_of(value)))
    return kind if kind is torch.device else value


def _infer(traits: Traits, given: dict[str, Any], operands: list[Any], place: Place) -> Recipe:
    layouts = tuple(
        it._location[1] if type(it) is Pointer else tensors.packed(tensors.layout_of(it))
        for it in operands
    )
    recipe = infer_call(traits, given, layouts, place.courier.threads > 1)
    if any(type(operands[index]) is not Pointer for index in recipe.written):
        raise errors.OperationFailed(f"{traits.name} at a site cannot write to a local tensor")
    return recipe


def _finish(
    traits: Traits,
    place: Place,
    call: ins.Call,
    recipe: Recipe,
    operands: list[Any],
    storages: list[Storage],
) -> Any:
    """Issue a call that gives anything but one new tensor."""
    if recipe.returned is None:
        return _measure(traits, place, call, recipe, storages)
    outputs: list[torch.Tensor | None] = []
    for item in recipe.returned:
        if item is None:
            outputs.append(None)
        elif item.operand is None:
            storage = Storage(place, item.size_bytes)
            storages.append(storage)
            call.results.append(storage.id)
            outputs.append(point_at(storage, item.layout))
        else:
            outputs.append(operands[item.operand])
    issue.issue(place, call, recipe.note, storages)
    return recipe.nesting(outputs)


def _place_named(traits: Traits, device: torch.device) -> Place:
    if device.type != DEVICE_TYPE:
        raise errors.OperationFailed(
            f"{traits.name} cannot make a tensor on {device} from one at a site: make it at the "
            "site, and move it"
        )
    return place_of(device)


def _upload(
    traits: Traits, operand: torch.Tensor, operands: list[Any], place: Place | None
) -> Storage:
    """As on a GPU, a CPU tensor may be a single number or an index."""
    is_index = traits.takes_local_indices and operand is not operands[0]
    if not (operand.is_cpu and (operand.dim() == 0 or is_index)):
        raise errors.OperationFailed(
            f"{traits.name} got tensors on {operand.device} and at a site: move them to one device"
        )
    place = place or next(it._location[0].place for it in operands if type(it) is Pointer)
    return issue.upload(place, operand)[0]


def _mixed(traits: Traits, one: Place, other: Place) -> errors.FarpointError:
    for place in (one, other):
        if place.stream.failure:
            return place.courier.error(place.stream.failure)
    return errors.OperationFailed(
        f"{traits.name} got tensors on {one.device} ({one.stream.site}) and on {other.device} "
        f"({other.stream.site}): move them to one device"
    )


def _measure(
    traits: Traits, place: Place, call: ins.Call, recipe: Recipe, storages: list[Storage]
) -> Any:
    """Run a call whose results' shapes only the site can tell."""
    results = [Storage(place, 0) for _ in range(traits.return_count)]
    call.results.extend(result.id for result in results)
    waiter = issue.request(
        place, lambda number: ins.Measure(number, call), storages + results, recipe.note
    )
    outputs = []
    for result, layout in zip(results, issue.outcome(place, waiter).layouts, strict=True):
        result.size_bytes = layout.span_bytes if layout else 0
        outputs.append(layout and point_at(result, tensors.interned(layout)))
    return recipe.nesting(outputs)


def resize(pointer: Pointer, layout: Layout) -> None:
    """Give a pointer another layout, and a larger storage if it needs one."""
    offset = pointer._location[2]
    if layout.span_bytes and offset + layout.span_bytes > pointer._location[0].size_bytes:
        _grow(pointer, offset + layout.span_bytes)
    relocate(pointer, pointer._location[0], layout, offset)


def _grow(pointer: Pointer, size_bytes: int) -> None:
    """Move a pointer to a larger storage. Other views could not follow, so there must be none."""
    options = {"dtype": pointer.dtype, "device": pointer.device}
    grown = run(aten.empty.memory_format, [size_bytes // pointer.element_size()], **options)
    old_bytes = pointer._location[0].size_bytes
    if old_bytes and _holders(pointer) > _holders(grown):
        empty_caches()
    if old_bytes == OUTGROWN or (old_bytes and _holders(pointer) > _holders(grown)):
        raise errors.OperationFailed(
            "a tensor at a site cannot grow while another shares its storage: make a new one of "
            "the right size"
        )
    storage = pointer._location[0]
    if old_bytes:
        kept = tensors.interned(Layout.contiguous("uint8", (old_bytes,)))
        run(aten.copy_.default, point_at(grown._location[0], kept), point_at(storage, kept))
    else:
        storage.size_bytes = OUTGROWN
    pointer._location = (grown._location[0], *pointer._location[1:])
    untracking.track(pointer)


def _holders(pointer: Pointer) -> int:
    return sys.getrefcount(pointer._location) + sys.getrefcount(pointer._location[0])
