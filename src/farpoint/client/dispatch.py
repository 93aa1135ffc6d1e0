"""Turns each ATen call on pointers into views, instructions and new pointers."""

from collections.abc import Callable
from typing import Any

import torch

from farpoint import errors
from farpoint.client import issue
from farpoint.client.devices import place_of
from farpoint.client.inference import Recipe, Traits, infer_call, infer_view, traits_of
from farpoint.client.pointer import Pointer, point_at, relocate
from farpoint.client.storage import Place, Storage
from farpoint.wire import instructions as ins
from farpoint.wire import tensors
from farpoint.wire.layout import Layout

_RECIPES_MAX = 65_536

special: dict[int, Callable[..., Any]] = {}
"""By the id of an overload: what runs in its place."""
_traits: dict[int, Traits] = {}
_recipes: dict[tuple[Any, ...], Recipe] = {}


def operate(overload: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    if replacement := special.get(id(overload)):
        return replacement(*args, **kwargs)
    return run(overload, args, kwargs)


def run(overload: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    """Run a call as it stands, with no special treatment."""
    traits = _traits.get(id(overload))
    if traits is None:
        traits = _traits[id(overload)] = traits_of(overload)
    given = dict(zip(traits.parameters, args, strict=False), **kwargs)
    return _view(traits, given) if traits.is_view else _call(traits, given)


def _remember(key: tuple[Any, ...], recipe: Recipe) -> Recipe:
    if len(_recipes) >= _RECIPES_MAX:
        _recipes.clear()
    _recipes[key] = recipe
    return recipe


def _view(traits: Traits, given: dict[str, Any]) -> Any:
    pointer = given.pop(traits.parameters[0])
    storage, layout, offset = pointer._location
    key: tuple[Any, ...] = (traits.name, layout, *given)
    key += tuple([tuple(value) if type(value) is list else value for value in given.values()])
    start, size_bytes = (offset, storage.size_bytes) if traits.is_positional else (0, None)
    key += (start, size_bytes)
    recipe = _recipes.get(key)
    if recipe is None:
        size_bytes = layout.span_bytes if size_bytes is None else size_bytes
        recipe = _remember(key, infer_view(traits, given, layout, start, size_bytes))
    views = []
    for item in recipe.returned or ():
        assert item
        if item.is_operand:
            relocate(pointer, storage, item.layout, offset + item.shift_bytes)
            views.append(pointer)
        else:
            views.append(point_at(storage, item.layout, offset + item.shift_bytes))
    return views[0] if recipe.structure is None else recipe.structure(views)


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


def _call(traits: Traits, given: dict[str, Any]) -> Any:
    operands: list[Any] = []
    scalars: list[Any] = []
    is_scalar = traits.scalar_parameters
    key = (
        traits.name,
        *given,
        *[_gather(value, name in is_scalar, operands, scalars) for name, value in given.items()],
    )
    place = _common_place(traits, operands, given.get("device"))
    locations = [
        operand._location if type(operand) is Pointer else (*issue.upload(place, operand), 0)
        for operand in operands
    ]
    recipe = _recipes.get(key)
    if recipe is None:
        recipe = _remember(key, infer_call(traits, given, [layout for _, layout, _ in locations]))
    if any(type(operands[index]) is not Pointer for index in recipe.written):
        raise errors.OperationFailed(f"{traits.name} at a site cannot write to a local tensor")
    if recipe.resized:
        for index, layout in recipe.resized:
            resize(operands[index], layout)
        return _call(traits, given)
    assert recipe.note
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
    return outputs[0] if recipe.structure is None else recipe.structure(outputs)


def _common_place(traits: Traits, operands: list[Any], device: torch.device | None) -> Place:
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
    is_index = traits.name.lstrip("_").startswith(("index.", "index_put", "unsafe_index"))
    if operand.is_cpu and (operand.dim() == 0 or (is_index and operand is not operands[0])):
        return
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
    assert recipe.note
    results = [Storage(place, 0) for _ in traits.overload._schema.returns]
    call.results.extend(result.id for result in results)
    waiter = issue.request(
        place, lambda number: ins.Measure(number, call), storages + results, recipe.note
    )
    outputs = []
    for result, layout in zip(results, issue.outcome(place, waiter).layouts, strict=True):
        result.size_bytes = layout.span_bytes if layout else 0
        outputs.append(layout and point_at(result, tensors.interned(layout)))
    return outputs[0] if len(outputs) == 1 else tuple(outputs)


def resize(pointer: Pointer, layout: Layout) -> None:
    """Give a pointer another layout, and a larger storage if it needs one."""
    storage, _, offset = pointer._location
    if layout.span_bytes and offset + layout.span_bytes > storage.size_bytes:
        if storage.size_bytes:
            raise errors.OperationFailed(
                "a tensor at a site cannot grow past its storage: make a new one of the right size"
            )
        options = {"dtype": pointer.dtype, "device": pointer.device}
        grown = run(torch.ops.aten.empty_strided.default, (layout.shape, layout.stride), options)
        storage, offset = grown._location[0], 0
    relocate(pointer, storage, layout, offset)
