"""What a call will return, worked out once for each signature without asking the site.

Strides decide later bits, and a meta kernel's can differ from the real kernel's. So a small call
also runs here on zeros, and the real kernel has the last word. The site checks the outcome.
"""

import itertools
import sys
from dataclasses import dataclass
from typing import Any

import torch
from torch.utils import _pytree as pytree

from farpoint import errors
from farpoint.client.stream import Definition, Note
from farpoint.wire import frames, operations, tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.signature import Argument, Complex, Constant, Operand, Scalar, Signature

_REAL_RUN_BYTES_MAX = 16 * MIB
_UNDECLARED_VIEWS = frozenset({"_unsafe_view", "unsafe_split", "unsafe_split_with_sizes"})
_numbers = itertools.count(1)


@dataclass(frozen=True, slots=True)
class Traits:
    """What is true of every call of one overload."""

    overload: Any
    name: str
    parameters: tuple[str, ...]
    scalar_parameters: frozenset[str]
    """Those whose int or float values travel in the call, not in the signature."""
    is_view: bool
    """It changes or makes views only, so the site never hears of it."""
    is_positional: bool
    """Its outcome depends on where its operand lies in the storage."""


@dataclass(frozen=True, slots=True)
class Returned:
    """One returned tensor."""

    layout: Layout
    operand: int | None = None
    """The operand whose storage it shares, or None for a new storage."""
    shift_bytes: int = 0
    """Its offset from that operand's."""
    is_operand: bool = False
    """It is that operand itself, which now has this layout."""
    size_bytes: int = 0


@dataclass(frozen=True, slots=True)
class Recipe:
    note: Note | None
    """None for a view operation."""
    returned: tuple[Returned | None, ...] | None
    """None if the shapes depend on values."""
    structure: Any
    """How to nest the returned tensors; None for a single one."""
    written: tuple[int, ...] = ()
    resized: tuple[tuple[int, Layout], ...] = ()
    """`out=` operands that must take another layout first."""


def traits_of(overload: Any) -> Traits:
    name = overload.__name__
    is_view = (
        overload.is_view
        or torch.Tag.inplace_view in overload.tags
        or name.partition(".")[0] in _UNDECLARED_VIEWS
    )
    if overload.namespace != "aten":
        raise errors.OperationFailed(f"sites run only PyTorch's own operations, not {overload}")
    scalars: frozenset[str] = frozenset()
    if not is_view and not (operation := operations.lookup(name)).fixed_scalars:
        kinds = ("number", "Optional[number]", "List[number]", "Tensor", "Optional[Tensor]")
        scalars = frozenset(p.name for p in operation.parameters if p.type in kinds)
    parameters = tuple(argument.name for argument in overload._schema.arguments)
    is_positional = name in ("as_strided.default", "as_strided_.default", "view.dtype")
    return Traits(overload, name, parameters, scalars, is_view, is_positional)


def infer_view(
    traits: Traits, arguments: dict[str, Any], layout: Layout, offset: int, size_bytes: int
) -> Recipe:
    """`arguments` lack the viewed tensor, which is the first. Others give only their shapes."""
    base = torch.empty(size_bytes, dtype=torch.uint8, device="meta")
    stand_in = tensors.view(base, layout, offset)
    flat, structure = _flatten(traits.overload(stand_in, **arguments))
    returned = []
    for view in flat:
        viewed = tensors.layout_of(view)
        start = int(view.storage_offset()) * viewed.item_bytes
        if viewed.span_bytes and start + viewed.span_bytes > size_bytes:
            raise RuntimeError(f"{traits.name}: the view passes the end of its storage")
        is_operand = view is stand_in and not traits.overload.is_view
        returned.append(Returned(viewed, 0, start - offset, is_operand))
    return Recipe(None, tuple(returned), structure)


def infer_call(traits: Traits, given: dict[str, Any], layouts: list[Layout]) -> Recipe:
    """`given` holds the arguments by name, in the order in which `layouts` were gathered."""
    operation = operations.lookup(traits.name)
    arguments = _wire_arguments(traits, given)
    operands = tuple(layouts)
    if operation.shapes_depend_on_values(arguments, operands):
        return Recipe(_note(Signature(traits.name, arguments, operands, None)), None, None)
    stand_ins, outputs = _try_out(operation, given, operands)
    flat, structure = _flatten(outputs)
    written = operation.written(arguments)
    after = [(index, tensors.layout_of(stand_ins[index])) for index in written]
    resized = tuple((index, layout) for index, layout in after if layout != operands[index])
    written_by_id = {id(stand_ins[index]): index for index in written}
    returned: list[Returned | None] = []
    for output in flat:
        if output is None:
            returned.append(None)
        elif (index := written_by_id.get(id(output))) is not None:
            returned.append(Returned(operands[index], index, is_operand=True))
        else:
            layout = tensors.layout_of(output)
            returned.append(Returned(layout, size_bytes=layout.span_bytes))
    results = tuple(item.layout if item and item.operand is None else None for item in returned)
    note = _note(Signature(traits.name, arguments, operands, results))
    return Recipe(note, tuple(returned), structure, written, resized)


def _flatten(outputs: Any) -> tuple[list[Any], Any]:
    if isinstance(outputs, torch.Tensor):
        return [outputs], None
    if outputs is None:
        return [], lambda flat: None
    flat, spec = pytree.tree_flatten(outputs)
    if len(flat) == len(outputs) and all(a is b for a, b in zip(flat, outputs, strict=True)):
        return flat, type(outputs)
    return flat, spec.unflatten


def _try_out(
    operation: operations.Operation, given: dict[str, Any], operands: tuple[Layout, ...]
) -> tuple[list[torch.Tensor], Any]:
    size_bytes = sum(layout.span_bytes for layout in operands)
    try:
        guess = _run_on("meta", operation, given, operands)
    except Exception:
        if size_bytes > _REAL_RUN_BYTES_MAX:
            raise
        with torch.random.fork_rng(devices=[], enabled=operation.random, device_type="cpu"):
            return _run_on("cpu", operation, given, operands)
    produced = [output for output in _flatten(guess[1])[0] if output is not None]
    size_bytes += sum(output.numel() * output.element_size() for output in produced)
    if size_bytes > _REAL_RUN_BYTES_MAX or operation.random:
        return guess
    try:
        return _run_on("cpu", operation, given, operands)
    except Exception:
        # Zeros may be bad values for it. If the call itself is bad, the site will say so.
        return guess


def _run_on(
    device: str,
    operation: operations.Operation,
    given: dict[str, Any],
    operands: tuple[Layout, ...],
) -> tuple[list[torch.Tensor], Any]:
    stand_ins = [
        tensors.view(torch.zeros(layout.span_bytes, dtype=torch.uint8, device=device), layout)
        for layout in operands
    ]
    unused = iter(stand_ins)

    def replace(value: Any) -> Any:
        if isinstance(value, torch.Tensor):
            return next(unused)
        if isinstance(value, list | tuple):
            return [replace(item) for item in value]
        return torch.device(device) if isinstance(value, torch.device) else value

    return stand_ins, operation.overload(**{name: replace(v) for name, v in given.items()})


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
        raise errors.OperationFailed(
            f"{traits.name}: a {type(value).__name__} cannot be sent to a site. "
            "For random draws, use the site's own generator and site.manual_seed"
        )

    return {name: convert(value, name in traits.scalar_parameters) for name, value in given.items()}


def _note(signature: Signature) -> Note:
    definition = Definition(next(_numbers), frames.encode(signature), _users_line())
    tensor_count = len(signature.operands) + len(signature.results or ())
    return Note((definition,), size_bytes=32 * (1 + tensor_count))


def _users_line() -> str:
    frame = sys._getframe()
    while frame.f_back and _is_library(frame.f_globals.get("__name__", "")):
        frame = frame.f_back
    return f"{frame.f_code.co_filename}:{frame.f_lineno}"


def _is_library(module: str) -> bool:
    return module.partition(".")[0] in ("farpoint", "torch")
