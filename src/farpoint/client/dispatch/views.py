"""View operations. They change only a pointer's layout and offset, so no site hears of them."""

from typing import Any

import torch

from farpoint.client.dispatch import repeats
from farpoint.client.dispatch.inference import RECIPES_MAX, ViewRecipe, infer_view
from farpoint.client.dispatch.traits import Traits
from farpoint.client.pointer import Handler, Pointer, point_at_zeros, relocate
from farpoint.client.pytorch import STRIDED, inference_mode, is_known_zero, make_wrapper

_is_inference_mode = torch.is_inference_mode_enabled


def handler_for(traits: Traits) -> Handler:
    recipes: dict[Any, ViewRecipe] = {}
    is_positional = traits.is_positional
    is_in_place = torch.Tag.inplace_view in traits.overload.tags

    def view(
        _: Any, called: Any, __: Any, args: tuple[Any, ...], kwargs: dict[str, Any] | None
    ) -> Any:
        pointer = args[0]
        if _is_inference_mode() != pointer.is_inference() and not is_in_place:
            # A view is of its base's kind in any mode, and an ordinary one shares its version.
            with inference_mode(pointer.is_inference()):
                return view(None, None, None, args, kwargs)
        storage, layout, offset = pointer._location
        key = (layout, *[tuple(value) if type(value) is list else value for value in args[1:]])
        if kwargs:
            key = (key, *kwargs.items())
        if is_positional:
            key = (key, offset, storage.size_bytes)
        recipe = recipes.get(key)
        if recipe is None:
            if len(recipes) >= RECIPES_MAX:
                recipes.clear()
            recipe = recipes[key] = _infer(traits, args, kwargs)
        if is_in_place:
            ((layout, shift),) = recipe.views
            relocate(pointer, storage, layout, offset + shift)
            return pointer
        if is_known_zero(pointer):
            zeros = [point_at_zeros(storage, each, offset + shift) for each, shift in recipe.views]
            return recipe.nesting(zeros)
        repeats.teach_view(called, recipe, layout)
        if recipe.form is None:
            return recipe.nesting(repeats.point_at_each(storage, recipe, offset))
        layout, shape, stride, dtype = recipe.form
        start = offset // dtype.itemsize if offset else None
        device = storage.place.device
        pointer = make_wrapper(Pointer, shape, stride, start, None, dtype, STRIDED, device)
        pointer._location = (storage, layout, offset)
        return pointer

    if not (is_positional or is_in_place):
        repeats.describe(traits)
    return view


def _infer(traits: Traits, args: tuple[Any, ...], kwargs: dict[str, Any] | None) -> ViewRecipe:
    arguments = traits.named(args, kwargs)
    storage, layout, offset = arguments.pop(traits.parameters[0])._location
    extent = (offset, storage.size_bytes) if traits.is_positional else (0, layout.span_bytes)
    return infer_view(traits, arguments, layout, *extent)
