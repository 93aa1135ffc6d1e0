"""Integer division, linear algebra, distances and Fourier transforms."""

import itertools
import math

import torch

from farpoint.site.kernels.argument_checks.arguments import Arguments, ValueCheck, rule
from farpoint.wire import allow_list
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES

_DEGREE_MAX = 1 << 16
_FOURIER_LENGTH_MAX = 1 << 31


@rule("""
    div div_ floor_divide floor_divide_ fmod fmod_ gcd gcd_ lcm lcm_ remainder remainder_
""")
def _integer_division(a: Arguments) -> ValueCheck | None:
    """PyTorch checks for a zero divisor, but the least integer over -1 also stops the process."""
    if a.operation.startswith("div") and a.rounding_mode is None:
        return None
    for side in (a.self, a.other):
        if side is float or (isinstance(side, Layout) and DTYPES[side.dtype].is_floating_point):
            return None
    is_euclid = a.operation.startswith(("gcd", "lcm"))

    def check(call: Arguments) -> None:
        dtype = torch.result_type(call.self, call.other)
        if dtype not in (torch.int32, torch.int64):
            return
        left, right = (torch.as_tensor(side).to(dtype) for side in (call.self, call.other))
        least = torch.iinfo(dtype).min
        overflows = (
            (left == least) | (right == least) if is_euclid else (left == least) & (right == -1)
        )
        a.require(not overflows.any(), "the result overflows its integer type")

    return check


@rule("linalg_lu_solve lu_unpack")
def _lu_pivots(a: Arguments) -> ValueCheck | None:
    factors = a.LU or a.LU_data
    a.require(len(factors.shape) >= 2, "the factors must be matrices")
    if a.unpack_pivots is False:
        return None
    a.shaped("pivots LU_pivots", (*factors.shape[:-2], min(factors.shape[-2:])))
    return lambda call: call.values_between("pivots LU_pivots", 1, factors.shape[-2])


@rule("linalg_ldl_solve")
def _ldl_pivots(a: Arguments) -> ValueCheck:
    a.require(len(a.LD.shape) >= 2, "the factors must be matrices")
    a.shaped("pivots", a.LD.shape[:-1])
    batches = itertools.zip_longest(a.B.shape[-3::-1], a.LD.shape[-3::-1], fillvalue=1)
    # The kernel would broadcast the factors, but not their pivots.
    a.require(all(own in (1, other) for own, other in batches), "B has more batches than LD")
    size = a.LD.shape[-1]

    def check(call: Arguments) -> None:
        call.values_between("pivots", -size, size)
        # LAPACK takes a negative pivot to start a block of two rows.
        in_block = call.pivots < 0
        ends_odd = in_block.cumsum(-1) % 2 == 1
        unpaired = (ends_odd & ~in_block).any() or ends_odd[..., -1:].any()
        a.require(call.pivots.all() and not unpaired, "pivots are not those of a factorisation")

    return check


@rule("_cdist_backward")
def _cdist_backward(a: Arguments) -> None:
    a.require(min(len(a.x1.shape), len(a.x2.shape)) >= 2, "x1 and x2 must be matrices")
    a.require(a.x1.shape[-1] == a.x2.shape[-1], "x1 and x2 must have equally long rows")
    pairs = list(itertools.zip_longest(a.x1.shape[-3::-1], a.x2.shape[-3::-1], fillvalue=1))
    a.require(all(1 in pair or pair[0] == pair[1] for pair in pairs), "x1 and x2 must broadcast")
    batch = [other if one == 1 else one for one, other in reversed(pairs)]
    # PyTorch 2.14 renamed grad to grad_output, here and below.
    a.shaped("grad grad_output cdist", (*batch, a.x1.shape[-2], a.x2.shape[-2]))


@rule("_pdist_forward _pdist_backward")
def _pdist(a: Arguments) -> None:
    a.ranked("self", 2)
    a.require(a.self.shape[0] or a.pdist is None, "self must have a row")
    a.shaped("grad grad_output pdist", (math.comb(a.self.shape[0], 2),))


@rule("_fft_c2c _fft_c2r _fft_r2c")
def _fourier(a: Arguments) -> None:
    a.between("dim", 0, len(a.self.shape) - 1)
    a.require(len(set(a.dim)) == len(a.dim), "dim must not repeat an axis")
    a.require(a.dim or "c2c" in a.operation, "dim must name an axis")
    a.between("last_dim_size", 1, _FOURIER_LENGTH_MAX)
    if a.last_dim_size is not None:
        is_half = a.self.shape[a.dim[-1]] == a.last_dim_size // 2 + 1
        a.require(is_half, "the input must be the half spectrum of last_dim_size")


@rule("linalg_lstsq")
def _least_squares(a: Arguments) -> None:
    a.require(a.b.elements or not a.self.elements, "b must not be empty")


@rule("arange range")
def _range(a: Arguments) -> None:
    """The length is found by a division that can overflow."""
    for name, bound in a.present("start end"):
        a.require(type(bound) is not int or abs(bound) < 2**62, f"{name} is too large")
    dtype = a.dtype if a.out is None else DTYPES[a.out.dtype]
    if dtype is None or dtype.is_floating_point or dtype.is_complex:
        return
    # These kernels round the step to a whole number, and then divide by it.
    if (dtype == torch.int64 or a.operation.startswith("range")) and a.step is not None:
        a.require(abs(a.step.real) >= 1, "step must be nonzero as an integer")


@rule("linalg__powsum _foreach_powsum")
def _sum_of_powers(a: Arguments) -> None:
    if a.dtype is not None and not a.dtype.is_complex:
        is_real = not any(DTYPES[layout.dtype].is_complex for _, layout in a.present("self"))
        a.require(is_real, "dtype must be complex for a complex input")


@rule("_linalg_eigvals")
def _eigenvalues(a: Arguments) -> ValueCheck:
    return lambda call: a.require(call.self.isfinite().all(), "the matrix must be finite")


@rule("_logcumsumexp")
def _log_cumulative_sum(a: Arguments) -> None:
    a.typed("out", a.self.dtype)


@rule(" ".join(name for name in allow_list.ELEMENTWISE if "polynomial" in name))
def _polynomial(a: Arguments) -> ValueCheck:
    """For NaN these kernels skip their loop and return a variable that they never set."""

    def check(call: Arguments) -> None:
        a.require(not torch.as_tensor(call.x).isnan().any(), "x must not be NaN")
        too_high = (torch.as_tensor(call.n).double() > _DEGREE_MAX).any()
        a.require(not too_high, f"n must be at most {_DEGREE_MAX}")

    return check


@rule("binomial")
def _binomial(a: Arguments) -> ValueCheck:
    """The sampler never ends for NaN."""
    return lambda call: a.require(call.count.isfinite().all(), "count must be finite")
