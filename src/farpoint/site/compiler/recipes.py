"""Guesses the native instructions that do what a kernel does. `proof` decides if they do."""

from collections.abc import Callable, Sequence

import torch

from farpoint.site.compiler import (
    convolutions,
    copies,
    draws,
    layers,
    maps,
    primitives,
    products,
    tape,
)
from farpoint.site.compiler.recipe import (
    LARGE_BYTES_MAX,
    SMALL_BYTES_MAX,
    Call,
    Recipe,
    destinations,
)
from farpoint.site.compiler.tape import Instruction
from farpoint.site.kernels.kernels import Kernel
from farpoint.wire.layout import Layout
from farpoint.wire.operations import MEAN

PRIMITIVE_PACKETS = (*convolutions.PACKETS, *primitives.PACKETS)
_INDEXED = ("gather", "nll", "nll_backward")
SUM_ELEMENTS_MAX = 32_767
SOFTMAX_COLUMNS_MAX = 7
"""PyTorch adds a row in order only while it is shorter than its shortest vector."""


def guesses(kernel: Kernel) -> list[Recipe]:
    """The best first. They may be wrong, or this may raise, if the kernel would refuse the call."""
    operation, written = kernel.operation, destinations(kernel)
    switches = kernel.signature.switches
    if switches and (switches.flushes_denormals or operation.packet in PRIMITIVE_PACKETS):
        return []
    # PyTorch then multiplies with another library, which a sample need not tell from MKL.
    if switches and switches.matmul not in ("none", "ieee"):
        return []
    if not written or any(item.is_out for item in operation.parameters):
        return []
    has_more = operation.packet in ("nll_loss_forward", *layers.PACKETS, *PRIMITIVE_PACKETS)
    if not has_more and (len(kernel.results or ()), kernel.written) not in ((1, ()), (0, (0,))):
        return []
    layouts, may_be_empty = (*kernel.operands, *written), operation.packet in copies.BLANKS
    if any(item.is_signed or not (item.elements or may_be_empty) for item in layouts):
        return []
    if not all(item.is_dense for item in written):
        return []
    return _own_guesses(Call(kernel))


def is_affordable(kernel: Kernel) -> bool:
    """Whether its proof may run at full size. An LSTM's workspace dwarfs its other tensors."""
    most_bytes = LARGE_BYTES_MAX * (4 if "rnn" in kernel.operation.packet else 1)
    return all(each.span_bytes <= most_bytes for each in (*kernel.operands, *destinations(kernel)))


def _own_guesses(call: Call) -> list[Recipe]:
    for family in (maps, convolutions, copies, draws, layers, primitives, products):
        if call.packet in family.PACKETS:
            may_try = family is maps or is_affordable(call.kernel)
            return list(family.guesses(call)) if may_try else []
    # Copying a bool may normalise its byte.
    if call.packet not in _SMALL_RULES or call.destination.dtype == "bool":
        return []
    if call.destination.span_bytes > SMALL_BYTES_MAX:
        return []
    if not (instructions := _SMALL_RULES[call.packet](call)):
        return []
    last = instructions[-1]
    # Their third place holds indices, which their last parameter bounds.
    indices = (last.places[2][0], last.parameters[-1]) if last.opcode in _INDEXED else None
    return [call.recipe(*instructions, indices=indices)]


def _are_contiguous(*layouts: Layout) -> bool:
    return all(layout.is_contiguous() for layout in layouts)


def _gather(call: Call) -> Sequence[Instruction]:
    table, indices = (
        call.arguments.get("weight") or call.arguments["self"],
        call.arguments.get("indices"),
    )
    if call.packet == "embedding":
        indices = [indices]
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


def _sum_rows(call: Call) -> Sequence[Instruction]:
    source = call.arguments["self"]
    layout = source.layout
    if call.arguments.get("dim") != [0] or layout.dtype != "float32" or len(layout.shape) != 2:
        return ()
    rows, columns = layout.shape
    # PyTorch adds in another order the columns left over from blocks of four vectors or numbers.
    if (rows > 1 and columns % 32 and columns != 4) or rows * columns > SUM_ELEMENTS_MAX:
        return ()
    if not layout.is_contiguous() or call.destination.dtype != "float32":
        return ()
    return [Instruction("sum_rows", (call.to, source.place), (rows, columns))]


def _nll(call: Call) -> Sequence[Instruction]:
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
    return [
        maps.fill_floats(call.second, call.source(shape[0])),
        Instruction("nll", (call.to, scores.place, targets.place), shape),
    ]


def _log_softmax(call: Call) -> Sequence[Instruction]:
    arguments, result = call.arguments, call.destination
    is_forward = "self" in arguments
    sources = [arguments[name] for name in (["self"] if is_forward else ["grad_output", "output"])]
    if call.dtypes != {"float32"} or len(result.shape) != 2 or arguments["dim"] not in (1, -1):
        return ()
    if not result.is_contiguous() or not all(item.layout.has_order_of(result) for item in sources):
        return ()
    routines = [tape.routine(f"Sleef_{name}f8_u10avx2") for name in ("exp", "log")]
    is_short = result.shape[1] <= SOFTMAX_COLUMNS_MAX and result.elements <= tape.TILE_ELEMENTS
    if not (is_short and all(routines) and "AVX" in torch.backends.cpu.get_cpu_capability()):
        return ()
    opcode = "log_softmax" if is_forward else "log_softmax_backward"
    places = (call.to, *(item.place for item in sources))
    return [Instruction(opcode, places, (*result.shape, *routines))]


_SMALL_RULES: dict[str, Callable[[Call], Sequence[Instruction]]] = {
    "_log_softmax": _log_softmax,
    "_log_softmax_backward_data": _log_softmax,
    "embedding": _gather,
    "index": _gather,
    "index_select": _gather,
    "nll_loss_backward": _nll,
    "nll_loss_forward": _nll,
    "sum": _sum_rows,
}
