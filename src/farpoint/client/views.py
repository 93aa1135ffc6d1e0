"""View operations. They change only a pointer's layout and offset, so no site hears of them."""

from typing import Any

import torch

from farpoint.client.inference import ViewRecipe, infer_view
from farpoint.client.pointer import Handler, Pointer, point_at, relocate
from farpoint.client.traits import Traits

_RECIPES_MAX = 16_384
"""For each operation."""

_is_inference_mode = torch.is_inference_mode_enabled


def handler_for(traits: Traits) -> Handler:
    recipes: dict[Any, ViewRecipe] = {}
    is_positional = traits.is_positional

    def recipe_for(args: tuple[Any, ...], kwargs: dict[str, Any]) -> ViewRecipe:
        storage, layout, offset = args[0]._location
        key: Any = layout
        if len(args) > 1 or kwargs:
            key = (layout, *[tuple(it) if type(it) is list else it for it in args[1:]])
            key += (*kwargs.items(), is_positional and (offset, storage.size_bytes))
        elif is_positional:
            key = (layout, offset)
        recipe = recipes.get(key)
        if recipe is None:
            if len(recipes) >= _RECIPES_MAX:
                recipes.clear()
            arguments = traits.named(args, kwargs)
            del arguments[traits.parameters[0]]
            extent = (offset, storage.size_bytes) if is_positional else (0, layout.span_bytes)
            recipe = recipes[key] = infer_view(traits, arguments, layout, *extent)
        return recipe

    def make_views(args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        pointer = args[0]
        if _is_inference_mode() and not pointer.is_inference():
            # A view of an ordinary tensor is ordinary, and shares its version counter.
            with torch.inference_mode(False):
                return make_views(args, kwargs)
        recipe = recipe_for(args, kwargs)
        storage, _, offset = pointer._location
        return recipe.nesting([point_at(storage, it, offset + shift) for it, shift in recipe.views])

    def change_view(args: tuple[Any, ...], kwargs: dict[str, Any]) -> Pointer:
        pointer: Pointer = args[0]
        ((layout, shift),) = recipe_for(args, kwargs).views
        storage, _, offset = pointer._location
        relocate(pointer, storage, layout, offset + shift)
        return pointer

    return change_view if torch.Tag.inplace_view in traits.overload.tags else make_views
