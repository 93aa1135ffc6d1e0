"""Recipes for matrix products: our own loop where it is the faster, and else a call of MKL."""

from collections.abc import Iterator

from farpoint.site.compiler import tape
from farpoint.site.compiler.recipe import (
    LARGE_BYTES_MAX,
    SMALL_BYTES_MAX,
    Call,
    Recipe,
    Source,
    copy_rows,
)
from farpoint.site.compiler.tape import Instruction
from farpoint.wire.layout import Layout

PACKETS = ("addmm", "bmm", "mm")
SMALL_MULTIPLICATIONS_MAX = 1 << 22
MULTIPLICATIONS_MAX = 1 << 33
_RUN_MAX = 192
# MKL treats the edges of a result apart. With these sides no edge is too small for a proof to see.
_SIDE_UNIT = 4


def guesses(call: Call) -> Iterator[Recipe]:
    arguments, result = call.arguments, call.destination
    left, right = arguments.get("mat1", arguments["self"]), arguments["mat2"]
    rank = 3 if call.packet == "bmm" else 2
    if call.dtypes != {"float32"} or call.to[0] == 0 or not result.is_contiguous():
        return
    if any(
        len(item.shape) != rank or not _blas_order(item) for item in (left.layout, right.layout)
    ):
        return
    *batch, rows, inner = left.layout.shape
    columns = right.layout.shape[-1]
    if (right.layout.shape, result.shape) != ((*batch, inner, columns), (*batch, rows, columns)):
        return
    # PyTorch may take one column for a transposed result, which changes the order of sums.
    if columns == 1:
        return
    bias = arguments["self"] if call.packet == "addmm" else None
    if bias and (
        bias.layout != Layout.contiguous("float32", (columns,))
        or (arguments["alpha"], arguments["beta"]) != (1, 1)
    ):
        return
    multiplications = result.elements * inner
    largest_bytes = call.largest_bytes
    is_small = multiplications <= SMALL_MULTIPLICATIONS_MAX and largest_bytes <= SMALL_BYTES_MAX
    fits = multiplications <= MULTIPLICATIONS_MAX and largest_bytes <= LARGE_BYTES_MAX
    is_even = inner > 1 and rows % _SIDE_UNIT == columns % _SIDE_UNIT == 0
    if tape.HAS_OWN_PRODUCT and fits and is_even:
        places = (call.to, left.place, right.place, (bias or left).place)
        shape = (batch[0] if batch else 1, rows, columns, inner)
        steps = (0, *left.layout.stride)[-3:] + (0, *right.layout.stride)[-3:]
        for run in _runs(inner):
            product = Instruction("product", places, (*shape, run, *steps, bool(bias)))
            yield call.recipe(product, stands_alone=not is_small)
    if is_small and not batch and tape.routine("sgemm_"):
        yield _through_blas(call, left, right, bias)


def _runs(inner: int) -> list[int]:
    """The lengths into which MKL might cut the inner axis."""
    if inner <= _RUN_MAX:
        return [inner]
    half = -(-inner // 2)
    return [half, _RUN_MAX] if half < _RUN_MAX else [_RUN_MAX]


def _blas_order(matrix: Layout) -> tuple[int, bool] | None:
    """The leading dimension, and whether BLAS must transpose it, for a row-major product."""
    (rows, columns), (row_step, column_step) = matrix.shape[-2:], matrix.stride[-2:]
    if column_step == 1 and row_step >= columns:
        return row_step, False
    return (column_step, True) if row_step == 1 and column_step >= rows else None


def _through_blas(call: Call, left: Source, right: Source, bias: Source | None) -> Recipe:
    assert left.layout and right.layout
    orders = _blas_order(right.layout), _blas_order(left.layout)
    assert orders[0] and orders[1]
    (lda, transpose_a), (ldb, transpose_b) = orders[0], orders[1]
    (rows, inner), columns = left.layout.shape, right.layout.shape[1]
    # A matrix of one line has no leading dimension. PyTorch passes these, and MKL heeds them.
    if inner == 1 and not transpose_a:
        lda = columns
    if (inner if transpose_b else rows) == 1:
        ldb = rows if transpose_b else inner
    shape = (columns, rows, inner, lda, ldb, transpose_a, transpose_b)
    parameters = (tape.routine("sgemm_"), *shape, bool(bias))
    product = Instruction("gemm", (call.to, right.place, left.place), parameters)
    if bias is None:
        return call.recipe(product)
    size = columns * call.destination.item_bytes
    return call.recipe(copy_rows(call.to, bias, rows, size, (size, 0)), product)
