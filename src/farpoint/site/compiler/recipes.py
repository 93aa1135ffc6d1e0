"""Guesses the native instructions that do what a kernel does. `proof` decides if they do."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from farpoint.site.compiler.tape import Instruction, Place, routine
from farpoint.site.kernels import Kernel
from farpoint.wire.layout import Layout
from farpoint.wire.operations import MEAN

# Past these sizes a call's overhead is no longer worth saving, and PyTorch uses several threads.
SMALL_BYTES_MAX = 1 << 20
PRODUCT_MULTIPLICATIONS_MAX = 1 << 22
SUM_ELEMENTS_MAX = 32_767

# For each operation: its opcode, its arguments for a, b and c, and its argument for s.
_FORMULAS: dict[str, tuple[str, tuple[str, ...], str | None]] = {
    "add": ("add", ("self", "other"), "alpha"),
    "sub": ("sub", ("self", "other"), "alpha"),
    "rsub": ("rsub", ("self", "other"), "alpha"),
    "mul": ("mul", ("self", "other"), None),
    "div": ("div", ("self", "other"), None),
    "neg": ("neg", ("self",), None),
    "abs": ("abs", ("self",), None),
    "relu": ("relu", ("self",), None),
    "threshold_backward": ("threshold_backward", ("grad_output", "self"), "threshold"),
    "tanh_backward": ("tanh_backward", ("grad_output", "output"), None),
    "sigmoid_backward": ("sigmoid_backward", ("grad_output", "output"), None),
    "lerp": ("lerp", ("self", "end"), "weight"),
    "addcmul": ("addcmul", ("self", "tensor1", "tensor2"), "value"),
    "addcdiv": ("addcdiv", ("self", "tensor1", "tensor2"), "value"),
}
_ARITHMETIC = ("add", "sub", "rsub", "mul", "div")
_VML_ROUTINES = {
    "cos": "vmsCos",
    "erf": "vmsErf",
    "exp": "vmsExp",
    "log": "vmsLn",
    "sin": "vmsSin",
    "sqrt": "vmsSqrt",
    "tanh": "vmsTanh",
}


@dataclass(frozen=True, slots=True)
class Recipe:
    """Its places count a call's operands, then its results, its scalars and `literals`."""

    instructions: tuple[Instruction, ...]
    literals: tuple[float, ...] = ()
    elements: int = 0
    """Not zero for one elementwise instruction, which can be part of a chain."""


def destinations(kernel: Kernel) -> tuple[Layout, ...]:
    """What a kernel with a recipe writes: its results, or else its first operand."""
    return kernel.results or kernel.operands[:1]


@dataclass(frozen=True, slots=True)
class _Source:
    index: int
    layout: Layout | None
    """None for a number."""

    @property
    def place(self) -> Place:
        return (self.index, 0)


class _Call:
    """A kernel's arguments by name, with a `_Source` for each placeholder."""

    def __init__(self, kernel: Kernel) -> None:
        operands = [_Source(index, layout) for index, layout in enumerate(kernel.operands)]
        first = len(operands) + len(kernel.results or ())
        scalars = [_Source(first + index, None) for index in range(len(kernel.scalar_kinds))]
        self.packet = kernel.operation.packet.removesuffix("_")
        self.arguments: dict[str, Any] = kernel.arguments(operands, scalars)
        self.to: Place = (0 if kernel.written else len(operands), 0)
        self.destination = destinations(kernel)[0]
        self.literals: list[float] = []
        self._first_literal = first + len(scalars)

    def source(self, value: Any) -> _Source:
        if isinstance(value, _Source):
            return value
        self.literals.append(value)
        return _Source(self._first_literal + len(self.literals) - 1, None)


def guess(kernel: Kernel) -> Recipe | None:
    """It may be wrong, or raise, if the kernel would refuse its own signature."""
    operation, written = kernel.operation, destinations(kernel)
    if (switches := kernel.signature.switches) and switches.flushes_denormals:
        return None
    count = 2 if operation.packet == "nll_loss_forward" else 1
    if (len(kernel.results or ()), kernel.written) not in ((count, ()), (0, (0,))):
        return None
    layouts = (*kernel.operands, *written)
    if any(item.conjugated or item.negated or not item.elements for item in layouts):
        return None
    if not written[0].is_dense or any(item.is_out for item in operation.parameters):
        return None
    call = _Call(kernel)
    if call.packet in _FORMULAS or call.packet in _VML_ROUTINES:
        return _elementwise(call) if all(item.dtype == "float32" for item in layouts) else None
    # Copying a bool may normalise its byte.
    if call.packet not in _SMALL_RULES or written[0].dtype == "bool":
        return None
    if written[0].span_bytes > SMALL_BYTES_MAX:
        return None
    instructions = _SMALL_RULES[call.packet](call)
    return Recipe(tuple(instructions), tuple(call.literals)) if instructions else None


def _are_contiguous(*layouts: Layout) -> bool:
    return all(layout.is_contiguous() for layout in layouts)


def _is_one_element(layout: Layout, broadcast_to: Layout) -> bool:
    expanded = layout.span_bytes == layout.item_bytes and layout.shape == broadcast_to.shape
    return expanded or (layout.elements == 1 and len(layout.shape) <= len(broadcast_to.shape))


def _elementwise(call: _Call) -> Recipe | None:
    opcode, names, scalar_name = _FORMULAS.get(call.packet, ("vml", ("self",), None))
    address = routine(_VML_ROUTINES[call.packet]) if opcode == "vml" else 0
    if call.arguments.keys() != {*names, scalar_name} - {None} or (opcode == "vml" and not address):
        return None
    if any(type(value) not in (_Source, int, float) for value in call.arguments.values()):
        return None

    def is_full(source: _Source) -> bool:
        return source.layout is not None and source.layout.has_order_of(call.destination)

    sources = [call.source(call.arguments[name]) for name in names]
    if opcode == "mul" and not is_full(sources[0]):
        sources.reverse()
    a, b, c = (*sources, sources[0], sources[0])[:3]
    s = call.source(call.arguments[scalar_name] if scalar_name else 0)
    if not (is_full(a) and is_full(c)) or s.layout is not None:
        return None
    rounds_once = opcode in _ARITHMETIC and call.arguments.get("alpha", 1) == 1
    is_number = b.layout is None or _is_one_element(b.layout, call.destination)
    # A compiler may lift a product of numbers out of a loop, and so round it apart from the rest.
    if not (is_full(b) or (is_number and rounds_once)):
        return None
    elements = call.destination.elements
    places = (call.to, a.place, b.place, c.place, s.place)
    instruction = Instruction(opcode, places, (elements, not is_full(b), address, 1))
    return Recipe((instruction,), tuple(call.literals), elements)


def _copy_rows(to: Place, source: _Source, rows: int, size: int, steps: Place) -> Instruction:
    return Instruction("copy", (to, source.place), (rows, size, *steps))


def _copy(call: _Call) -> Sequence[Instruction]:
    source = call.arguments.get("src", call.arguments["self"])
    if type(source) is not _Source or source.layout is None:
        return ()
    if source.layout.dtype != call.destination.dtype:
        return ()
    if not source.layout.has_order_of(call.destination):
        return ()
    return [_copy_rows(call.to, source, 1, call.destination.span_bytes, (0, 0))]


def _one(call: _Call) -> Sequence[Instruction]:
    """The gradient that starts a backward pass."""
    if call.destination.dtype != "float32" or call.destination.elements != 1:
        return ()
    return [_copy_rows(call.to, call.source(1), 1, call.destination.item_bytes, (0, 0))]


def _join(call: _Call) -> Sequence[Instruction]:
    whole, parts = call.destination, call.arguments["tensors"]
    if not whole.shape or not _are_contiguous(whole, *(part.layout for part in parts)):
        return ()
    if any(part.layout.dtype != whole.dtype for part in parts):
        return ()
    rows = math.prod(whole.shape[: call.arguments["dim"] % len(whole.shape)])
    instructions, offset = [], 0
    for part in parts:
        size = part.layout.span_bytes // rows
        steps = (whole.span_bytes // rows, size)
        instructions.append(_copy_rows((call.to[0], offset), part, rows, size, steps))
        offset += size
    return instructions if offset * rows == whole.span_bytes else ()


def _gather(call: _Call) -> Sequence[Instruction]:
    table, indices = call.arguments["self"], call.arguments.get("indices")
    if call.packet == "index_select" and call.arguments["dim"] == 0:
        indices = [call.arguments["index"]]
    if not indices or len(indices) != 1 or indices[0] is None or table.index != 0:
        return ()
    rows = indices[0].layout
    if rows.dtype != "int64" or call.destination.shape != rows.shape + table.layout.shape[1:]:
        return ()
    if not _are_contiguous(rows, table.layout, call.destination):
        return ()
    parameters = (
        rows.elements,
        call.destination.span_bytes // rows.elements,
        table.layout.shape[0],
    )
    return [Instruction("gather", (call.to, table.place, indices[0].place), parameters)]


def _sum_rows(call: _Call) -> Sequence[Instruction]:
    source = call.arguments["self"]
    layout = source.layout
    if call.arguments.get("dim") != [0] or layout.dtype != "float32" or len(layout.shape) != 2:
        return ()
    rows, columns = layout.shape
    # PyTorch adds in another order the columns left over from blocks of four vectors or numbers.
    if (columns % 32 and columns != 4) or rows * columns > SUM_ELEMENTS_MAX:
        return ()
    if not layout.is_contiguous() or call.destination.dtype != "float32":
        return ()
    return [Instruction("sum_rows", (call.to, source.place), (rows, columns))]


def _nll(call: _Call) -> Sequence[Instruction]:
    arguments = call.arguments
    scores, targets = arguments["self"], arguments["target"]
    if arguments["weight"] or arguments["reduction"] != MEAN or arguments["ignore_index"] >= 0:
        return ()
    shape, dtypes = scores.layout.shape, (scores.layout.dtype, targets.layout.dtype)
    if dtypes != ("float32", "int64") or len(shape) != 2 or targets.layout.shape != shape[:1]:
        return ()
    if not _are_contiguous(scores.layout, targets.layout, call.destination):
        return ()
    if scores.layout.span_bytes > SMALL_BYTES_MAX:
        return ()
    if call.packet == "nll_loss_backward":
        sources = (arguments["grad_output"], targets, arguments["total_weight"])
        return [Instruction("nll_backward", (call.to, *(item.place for item in sources)), shape)]
    total_weight = (call.to[0] + 1, 0)
    return [
        _copy_rows(total_weight, call.source(shape[0]), 1, scores.layout.item_bytes, (0, 0)),
        Instruction("nll", (call.to, scores.place, targets.place), shape),
    ]


def _blas_order(matrix: Layout) -> tuple[int, bool] | None:
    """The leading dimension, and whether BLAS must transpose it, for a row-major product."""
    (rows, columns), (row_step, column_step) = matrix.shape, matrix.stride
    if column_step == 1 and row_step >= columns:
        return row_step, False
    return (column_step, True) if row_step == 1 and column_step >= rows else None


def _product(call: _Call) -> Sequence[Instruction]:
    arguments, result = call.arguments, call.destination
    left, right = arguments.get("mat1", arguments["self"]), arguments["mat2"]
    if any(item.dtype != "float32" or len(item.shape) != 2 for item in (left.layout, right.layout)):
        return ()
    (rows, inner), columns = left.layout.shape, right.layout.shape[1]
    if (right.layout.shape[0], result.shape) != (inner, (rows, columns)) or call.to[0] == 0:
        return ()
    left_order, right_order = _blas_order(left.layout), _blas_order(right.layout)
    if not (left_order and right_order and routine("sgemm_") and result.is_contiguous()):
        return ()
    # With a side of 1 the strides are ambiguous, and PyTorch's choice changes the order of sums.
    if min(rows, inner, columns) == 1 or rows * inner * columns > PRODUCT_MULTIPLICATIONS_MAX:
        return ()
    if max(left.layout.span_bytes, right.layout.span_bytes) > SMALL_BYTES_MAX:
        return ()
    instructions = []
    if call.packet == "addmm":
        bias, size = arguments["self"], columns * result.item_bytes
        if bias.layout != Layout.contiguous("float32", (columns,)):
            return ()
        if arguments["alpha"] != 1 or arguments["beta"] != 1:
            return ()
        instructions.append(_copy_rows(call.to, bias, rows, size, (size, 0)))
    (lda, transpose_a), (ldb, transpose_b) = right_order, left_order
    if max(lda, ldb) > SMALL_BYTES_MAX:
        return ()
    shape = (columns, rows, inner, lda, ldb, transpose_a, transpose_b)
    parameters = (routine("sgemm_"), *shape, call.packet == "addmm")
    return [*instructions, Instruction("gemm", (call.to, right.place, left.place), parameters)]


_SMALL_RULES: dict[str, Callable[[_Call], Sequence[Instruction]]] = {
    "addmm": _product,
    "cat": _join,
    "clone": _copy,
    "copy": _copy,
    "index": _gather,
    "index_select": _gather,
    "mm": _product,
    "nll_loss_backward": _nll,
    "nll_loss_forward": _nll,
    "ones_like": _one,
    "stack": _join,
    "sum": _sum_rows,
}
