"""Recipes for matrix products: our own loop where it is the faster, and else a call of MKL."""

import functools
from collections.abc import Iterator

import torch
from numpy.random import default_rng

from farpoint.site.compiler import copies, tape
from farpoint.site.compiler.recipe import Call, Operand, Recipe
from farpoint.site.compiler.tape import Instruction, Place, Returns
from farpoint.wire.layout import Layout

PACKETS = ("addmm", "bmm", "mm")
MULTIPLICATIONS_MAX = 1 << 33
ZERO_SUMS = ((-0.0, 0.0, -1.0), (-0.0, 1e-30, -1e-30), (0.0, 1e-30, -1e-30))
"""For a bias and two factors. Each sum is a zero, whose sign shows how it began."""
_SHORT_MULTIPLICATIONS_MAX = 1 << 22
_RUN_MAX = 192
# MKL has other code for a result with fewer rows or columns.
_ROWS_MIN, _COLUMNS_MIN = 4, 12
_EDGE_UNIT, _EDGE_TRIALS = 16, 32


def guesses(call: Call) -> Iterator[Recipe]:
    arguments, result = call.arguments, call.destination
    left, right = arguments.get("mat1", arguments["self"]).located, arguments["mat2"].located
    rank = 3 if call.packet == "bmm" else 2
    if call.dtypes != {"float32"} or call.to[0] == 0 or not result.is_contiguous():
        return
    if any(
        len(item.layout.shape) != rank or not _blas_order(item.layout) for item in (left, right)
    ):
        return
    *batch, rows, inner = left.layout.shape
    columns = right.layout.shape[-1]
    if (right.layout.shape, result.shape) != ((*batch, inner, columns), (*batch, rows, columns)):
        return
    # PyTorch may take one column for a transposed result, which changes the order of sums.
    if columns == 1 or result.elements * inner > MULTIPLICATIONS_MAX:
        return
    bias = arguments["self"].located if call.packet == "addmm" else None
    if bias and (
        bias.layout != Layout.contiguous("float32", (columns,))
        or (arguments["alpha"], arguments["beta"]) != (1, 1)
    ):
        return
    if is_ours(rows, inner, columns):
        product = by_our_loop(call, call.to, left, right, bias=bias.place if bias else 0)
        yield call.recipe(product, constants=ZERO_SUMS[: 2 + bool(bias)], is_product=True)
    if not batch and tape.routine("sgemm_"):
        start = [copies.strided(call, Operand(call.to, result), bias)] if bias else []
        product = by_mkl(call.to, left, right, adds=bool(bias))
        # Denormal samples would make a long product's trial very slow on some processors.
        is_long = result.elements * inner > _SHORT_MULTIPLICATIONS_MAX
        yield call.recipe(*start, product, is_primitive=is_long)


def is_ours(*sides: int) -> bool:
    rows, inner, columns = sides
    is_large = rows >= _ROWS_MIN and columns >= _COLUMNS_MIN and inner > 1
    return (
        tape.HAS_OWN_PRODUCT and is_large and _edges_agree(rows % _EDGE_UNIT, columns % _EDGE_UNIT)
    )


@functools.cache
def _edges_agree(rows: int, columns: int) -> bool:
    """Whether MKL adds at an edge of this size as it does inside.

    A corner may be one element, in which two orders could agree in all of a proof's few trials.
    """
    shape = (2, _EDGE_TRIALS, 2 * _EDGE_UNIT, 2 * _EDGE_UNIT - 1)
    left, right = torch.from_numpy(default_rng(0).standard_normal(shape, "float32"))
    rows, columns = rows + _EDGE_UNIT, columns + _EDGE_UNIT
    whole = (left @ right.mT)[:, :rows, :columns]
    return torch.equal(left[:, :rows] @ right[:, :columns].mT, whole)


def by_our_loop(
    call: Call,
    to: Place,
    left: Operand,
    right: Operand,
    *,
    bias: Place | int = 0,
    adds: bool = False,
) -> Instruction:
    """MKL cuts the inner axis into runs, and into halves if it is shorter than two."""
    *batch, rows, inner = left.layout.shape
    run = inner if inner <= _RUN_MAX else min(inner // 2, _RUN_MAX)
    shape = (batch[0] if batch else 1, rows, right.layout.shape[-1], inner, run, adds)
    steps = (0, *left.layout.stride)[-3:] + (0, *right.layout.stride)[-3:]
    arguments = call.table((*shape, *steps)), to, left.place, right.place, bias, call.pool
    return tape.own("multiply", arguments, Returns.HAS_NAN)


def _blas_order(matrix: Layout) -> tuple[int, bool] | None:
    """The leading dimension, and whether BLAS must transpose it, for a row-major product."""
    (rows, columns), (row_step, column_step) = matrix.shape[-2:], matrix.stride[-2:]
    if column_step == 1 and row_step >= columns:
        return row_step, False
    return (column_step, True) if row_step == 1 and column_step >= rows else None


def by_mkl(to: Place, left: Operand, right: Operand, *, adds: bool) -> Instruction:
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
    return Instruction(
        "gemm", (to, right.place, left.place), (tape.routine("sgemm_"), *shape, adds)
    )
