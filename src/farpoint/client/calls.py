"""Turns an ATen call on pointers into an instruction for their site, and into new pointers."""

import functools
import sys
from typing import Any

import torch

from farpoint import errors
from farpoint.client import issue
from farpoint.client.devices import DEVICE_TYPE, place_of
from farpoint.client.inference import Recipe, infer_call, measured
from farpoint.client.pointer import Handler, Location, Pointer, point_at, relocate
from farpoint.client.storage import OUTGROWN, Place, Storage
from farpoint.client.traits import Traits, traits_of
from farpoint.wire import instructions as ins
from farpoint.wire import tensors
from farpoint.wire.layout import Layout

aten = torch.ops.aten

_RECIPES_MAX = 65_536
_recipes: dict[tuple[Any, ...], Recipe] = {}


@functools.cache
def handler_for(overload: Any) -> Handler:
    """What runs a call as it stands, with no special treatment."""
    return functools.partial(_call, traits_of(overload))


def run(overload: Any, *args: Any, **kwargs: Any) -> Any:
    return handler_for(overload)(args, kwargs)


def run_and_wait(overload: Any, *args: Any, **kwargs: Any) -> Any:
    """Run a call on one pointer, and raise here if it fails at the site."""
    traits, (storage, layout, offset) = traits_of(overload), args[0]._location
    recipe = measured(traits, traits.named(args, kwargs), (layout,))
    call = ins.Call(recipe.note.definitions[0].number, [storage.id], [offset], [], [])
    return _measure(traits, storage.place, call, recipe, [storage])


def _gather(
    value: Any, is_scalar: bool, operands: list[torch.Tensor], scalars: list[Any]
) -> object:
    """Collect an argument's tensors and scalars, and give the rest as part of a key."""
    kind = type(value)
    if kind is Pointer:
        operands.append(value)
        return value._location[1]
    if is_scalar and (kind is float or kind is int):
        scalars.append(value)
        return kind
    if kind is list or kind is tuple:
        return tuple([_gather(item, is_scalar, operands, scalars) for item in value])
    if kind is float or kind is bool or kind is complex:
        # As text, since 1 == 1.0 == True and 0.0 == -0.0.
        return (kind, repr(value))
    if isinstance(value, torch.Tensor):
        operands.append(value)
        return tensors.packed(tensors.layout_of(value))
    return kind if kind is torch.device else value


def _call(traits: Traits, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    operands: list[Any] = []
    scalars: list[Any] = []
    given, is_scalar = traits.named(args, kwargs), traits.scalar_parameters
    parts = [_gather(value, name in is_scalar, operands, scalars) for name, value in given.items()]
    place = _common_place(traits, operands, given.get("device"))
    locations = [_locate(operand, place) for operand in operands]
    is_threaded = place.courier._threads > 1
    key = (traits, is_threaded, torch.get_default_dtype(), *given, *parts)
    recipe = _recipes.get(key)
    if recipe is None:
        if len(_recipes) >= _RECIPES_MAX:
            _recipes.clear()
        layouts = tuple(location[1] for location in locations)
        recipe = _recipes[key] = infer_call(traits, given, layouts, is_threaded)
    if any(type(operands[index]) is not Pointer for index in recipe.written):
        raise errors.OperationFailed(f"{traits.name} at a site cannot write to a local tensor")
    if recipe.resized:
        del locations
        for index, layout in recipe.resized:
            resize(operands[index], layout)
        return _call(traits, args, kwargs)
    storages = [location[0] for location in locations]
    call = ins.Call(
        recipe.note.definitions[0].number,
        [storage.id for storage in storages],
        [location[2] for location in locations],
        scalars,
        [],
    )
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


def _locate(operand: torch.Tensor, place: Place) -> Location:
    return operand._location if type(operand) is Pointer else (*issue.upload(place, operand), 0)


def _common_place(traits: Traits, operands: list[Any], device: torch.device | None) -> Place:
    if device is not None and device.type != DEVICE_TYPE:
        raise errors.OperationFailed(
            f"{traits.name} cannot make a tensor on {device} from one at a site: make it at the "
            "site, and move it"
        )
    place = None if device is None else place_of(device)
    for operand in operands:
        if type(operand) is not Pointer:
            _check_local_operand(traits, operand, operands)
        elif place is None:
            place = operand._location[0].place
        elif place is not operand._location[0].place:
            raise _mixed(traits, place, operand._location[0].place)
    assert place, "PyTorch sends only calls that name a site"
    return place


def _check_local_operand(traits: Traits, operand: torch.Tensor, operands: list[Any]) -> None:
    """As on a GPU, a CPU tensor may be a single number or an index."""
    is_index = traits.takes_local_indices and operand is not operands[0]
    if not (operand.is_cpu and (operand.dim() == 0 or is_index)):
        raise errors.OperationFailed(
            f"{traits.name} got tensors on {operand.device} and at a site: move them to one device"
        )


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
    results = [Storage(place, 0) for _ in traits.overload._schema.returns]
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


def _holders(pointer: Pointer) -> int:
    return sys.getrefcount(pointer._location) + sys.getrefcount(pointer._location[0])
