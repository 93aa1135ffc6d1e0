"""What a call will return, worked out once for each signature without asking the site."""

import itertools
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import torch

from farpoint import errors
from farpoint.client import pytorch
from farpoint.client.dispatch.rehearsal import rehearse
from farpoint.client.dispatch.traits import Traits
from farpoint.client.transport.stream import Definition, Note
from farpoint.wire import frames, operations, switches, tensors
from farpoint.wire.layout import Layout
from farpoint.wire.signature import Argument, Complex, Constant, Operand, Scalar, Signature

RECIPES_MAX = 16_384
"""Cached for each operation."""
_COMPARISONS = frozenset({"eq", "ne", "lt", "le", "gt", "ge", "isin", "bucketize", "searchsorted"})
_numbers = itertools.count(1)
_definitions: WeakValueDictionary[bytes, Definition] = WeakValueDictionary()
"""A signature keeps its number while any cache has it, or equal calls of a plan would not match."""

Nesting = Callable[[list[Any]], Any]
"""Gives the returned tensors the structure that the schema states."""


class Returned(NamedTuple):
    layout: Layout
    operand: int | None
    """The operand that is given back, or None for a new storage."""
    size_bytes: int


@dataclass(slots=True)
class Recipe:
    note: Note
    returned: tuple[Returned | None, ...] | None
    """None if the shapes depend on values."""
    nesting: Nesting
    written: tuple[int, ...] = ()
    resized: tuple[tuple[int, Layout], ...] = ()
    """`out=` operands that must take another layout first."""
    number: int = field(init=False)
    form: pytorch.Form | None = field(init=False, default=None)
    """With `size_bytes`, for the usual call, which gives one new tensor."""
    size_bytes: int = field(init=False, default=0)

    def __post_init__(self) -> None:
        self.number = self.note.definitions[0].number
        only = self.returned[0] if self.returned and self.nesting is _only else None
        if only and only.operand is None and not self.resized:
            self.form, self.size_bytes = pytorch.form_of(only.layout), only.size_bytes


@dataclass(frozen=True, slots=True)
class ViewRecipe:
    views: tuple[tuple[Layout, int], ...]
    """Each one's layout, and its offset in bytes from the operand's."""
    nesting: Nesting
    form: pytorch.Form | None
    """For the usual operation, which gives one view at its operand's offset."""


def infer_view(
    traits: Traits, arguments: dict[str, Any], layout: Layout, offset: int, size_bytes: int
) -> ViewRecipe:
    """`arguments` lack the viewed tensor, which is the first."""
    with pytorch.plain_dispatch(), pytorch.no_function_modes():
        dtype, elements = tensors.DTYPES[layout.dtype], -(-size_bytes // layout.item_bytes)
        stand_in = tensors.view(torch.empty(elements, dtype=dtype, device="meta"), layout, offset)
        outputs = pytorch.call_native_meta(traits.overload, stand_in, arguments)
    views = []
    for view in tensors.flatten(outputs):
        viewed = tensors.layout_of(view)
        start = int(view.storage_offset()) * viewed.item_bytes
        if viewed.span_bytes and start + viewed.span_bytes > size_bytes:
            raise errors.OperationFailed(f"{traits.name}: the view passes the end of its storage")
        views.append((viewed, start - offset))
    is_usual = isinstance(outputs, torch.Tensor) and views[0][1] == 0
    form = pytorch.form_of(views[0][0]) if is_usual else None
    return ViewRecipe(tuple(views), _nesting(outputs), form)


def infer_call(
    traits: Traits, given: dict[str, Any], operands: tuple[Layout, ...], is_threaded: bool
) -> Recipe:
    """`given` holds the arguments by name, in the order of `operands`."""
    operation = operations.lookup(traits.name)
    arguments = _wire_arguments(traits, given)
    if is_threaded and switches.flushes_denormals():
        raise errors.OperationFailed(
            "`torch.set_flush_denormal` reaches only some of a kernel's threads, so the bits "
            "could not be repeated: switch it off, or connect with one thread"
        )
    if operation.shapes_depend_on_values(arguments, operands):
        if any(parameter.is_out for parameter in operation.parameters):
            raise errors.OperationFailed(
                f"{traits.name}: the shape depends on values, so leave out `out=`"
            )
        return measured(traits, given, operands)
    switched = switches.now_for(operation)
    stand_ins, outputs = rehearse(operation, given, operands, is_threaded)
    written = operation.written(arguments)
    after = [(index, tensors.layout_of(stand_ins[index])) for index in written]
    resized = tuple((index, layout) for index, layout in after if layout != operands[index])
    written_by_id = {id(stand_ins[index]): index for index in written}
    returned: list[Returned | None] = []
    for output in tensors.flatten(outputs):
        if output is None:
            returned.append(None)
        else:
            layout = tensors.layout_of(output)
            returned.append(Returned(layout, written_by_id.get(id(output)), layout.span_bytes))
    results = tuple(item.layout if item and item.operand is None else None for item in returned)
    if torch.get_default_dtype() is not torch.float32:
        _state_the_default_dtype(operation, arguments, operands, results)
    note = _note(Signature(traits.name, arguments, operands, results, switched))
    return Recipe(note, tuple(returned), _nesting(outputs), written, resized)


def measured(traits: Traits, given: dict[str, Any], operands: tuple[Layout, ...]) -> Recipe:
    """The recipe for a call whose outcome the client waits for."""
    switched = switches.now_for(operations.lookup(traits.name))
    note = _note(Signature(traits.name, _wire_arguments(traits, given), operands, None, switched))
    return Recipe(note, None, _only if traits.return_count == 1 else tuple)


def _state_the_default_dtype(
    operation: operations.Operation,
    arguments: dict[str, Argument],
    operands: tuple[Layout, ...],
    results: tuple[Layout | None, ...],
) -> None:
    """Sites keep PyTorch's default of float32, which integer operands would be promoted to."""
    if not all(_is_integral(layout) for layout in operands):
        return
    inexact = [layout.dtype for layout in results if layout and not _is_integral(layout)]
    compares_with_float = operation.packet.strip("_") in _COMPARISONS and any(
        isinstance(value, Scalar) and value.kind == "float" for value in arguments.values()
    )
    if inexact and any(parameter.name == "dtype" for parameter in operation.parameters):
        arguments["dtype"] = Constant(inexact[0])
    elif compares_with_float or tensors.dtype_name(torch.get_default_dtype()) in inexact:
        raise errors.OperationFailed(
            f"{operation.name} would turn integers into the default dtype, which at sites is "
            f"always float32: convert them first, with `.to({torch.get_default_dtype()})`"
        )


def _is_integral(layout: Layout) -> bool:
    return "float" not in layout.dtype and "complex" not in layout.dtype


def _only(flat: list[Any]) -> Any:
    return flat[0]


def _nothing(flat: list[Any]) -> None:
    return None


def _nesting(outputs: Any) -> Nesting:
    if not isinstance(outputs, tuple | list):
        return _nothing if outputs is None else _only
    if not any(type(item) is list for item in outputs):
        return list if isinstance(outputs, list) else tuple
    counts = [len(item) if type(item) is list else None for item in outputs]

    def nest(flat: list[Any]) -> Any:
        rest = iter(flat)
        return tuple(next(rest) if n is None else list(itertools.islice(rest, n)) for n in counts)

    return nest


def _wire_arguments(traits: Traits, given: dict[str, Any]) -> dict[str, Argument]:
    operands, scalars = itertools.count(), itertools.count()

    def convert(value: Any, is_scalar: bool) -> Any:
        if isinstance(value, torch.Tensor):
            return Operand(next(operands))
        if is_scalar and type(value) in (int, float):
            return Scalar(next(scalars), "int" if type(value) is int else "float")
        if isinstance(value, list | tuple):
            return tuple(convert(item, is_scalar) for item in value)
        if isinstance(value, complex):
            return Complex(value.real, value.imag)
        if isinstance(value, torch.device):
            return Constant("device")
        if isinstance(value, torch.dtype | torch.memory_format | torch.layout):
            return Constant(str(value).removeprefix("torch."))
        if value is None or isinstance(value, int | float | str):
            return value
        if isinstance(value, torch.Generator):
            raise errors.OperationFailed(
                f"{traits.name}: a site draws from its own generator only. Leave out "
                "`generator=` and use `site.manual_seed`, or draw on the CPU and move the result"
            )
        raise errors.OperationFailed(
            f"{traits.name}: a {type(value).__name__} cannot be sent to a site"
        )

    if given.get("layout", torch.strided) not in (None, torch.strided):
        raise errors.OperationFailed(f"{traits.name}: sites hold dense tensors only")
    return {name: convert(value, name in traits.scalar_parameters) for name, value in given.items()}


def _note(signature: Signature) -> Note:
    encoded = frames.encode(signature)
    if (definition := _definitions.get(encoded)) is None:
        definition = _definitions[encoded] = Definition(next(_numbers), encoded, _users_line())
    tensor_count = len(signature.operands) + len(signature.results or ())
    return Note((definition,), size_bytes=32 * (1 + tensor_count))


def _users_line() -> str:
    frame = sys._getframe()
    while frame.f_back and _is_library(frame.f_globals.get("__name__", "")):
        frame = frame.f_back
    return f"{frame.f_code.co_filename}:{frame.f_lineno}"


def _is_library(module: str) -> bool:
    return module.partition(".")[0] in ("farpoint", "torch")
