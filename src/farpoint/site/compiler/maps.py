"""Recipes for elementwise calls."""

import ctypes
import functools
import hashlib
from collections.abc import Iterator, Sequence

import torch

from farpoint.site.compiler import tape
from farpoint.site.compiler.recipe import Call, Operand, Recipe, Source
from farpoint.site.compiler.tape import Form, Instruction, Map, Place
from farpoint.site.kernels.block import Step
from farpoint.wire.layout import Layout
from farpoint.wire.operations import MEAN
from farpoint.wire.tensors import memory

# For each operation: its opcode, its arguments for a, b and c, and its argument or value for s.
_FORMULAS: dict[str, tuple[str, tuple[str, ...], str | int]] = {
    "add": ("add", ("self", "other"), "alpha"),
    "sub": ("sub", ("self", "other"), "alpha"),
    "rsub": ("rsub", ("self", "other"), "alpha"),
    "mul": ("mul", ("self", "other"), 0),
    "div": ("div", ("self", "other"), 0),
    "neg": ("neg", ("self",), 0),
    "abs": ("abs", ("self",), 0),
    "relu": ("relu", ("self",), 0),
    "threshold_backward": ("threshold_backward", ("grad_output", "self"), "threshold"),
    "leaky_relu": ("leaky", ("self", "negative_slope"), 0),
    "_prelu_kernel": ("leaky", ("self", "weight"), 0),
    "leaky_relu_backward": ("leaky_backward", ("grad_output", "self"), "negative_slope"),
    "tanh_backward": ("tanh_backward", ("grad_output", "output"), 0),
    "sigmoid_backward": ("sigmoid_backward", ("grad_output", "output"), 0),
    "sigmoid": ("sigmoid", ("self",), 0),
    "silu": ("silu", ("self",), 0),
    "silu_backward": ("silu_backward", ("grad_output", "self"), 0),
    "sgn": ("sgn", ("self",), 0),
    "mse_loss_backward": ("mse_backward", ("self", "grad_output", "target"), "reduction"),
    "pow": ("pow", ("self",), "exponent"),
    "lerp": ("lerp", ("self", "end"), "weight"),
    "addcmul": ("addcmul", ("self", "tensor1", "tensor2"), "value"),
    "addcdiv": ("addcdiv", ("self", "tensor1", "tensor2"), "value"),
    "ones_like": ("fill", ("self",), 1),
    "zeros_like": ("fill", ("self",), 0),
    "zero": ("fill", ("self",), 0),
}
ARITHMETIC = ("add", "sub", "rsub", "mul", "div")
_EXACT = ("neg", "abs", "relu", "threshold_backward", "fill")
BY_EXP = ("sigmoid", "silu", "silu_backward")
"""PyTorch's vector loop and its scalar tail round these differently."""
EXPONENTS = (2, 3, 1)
_GRAIN_ELEMENTS, _TURN_ELEMENTS_MAX = 32_768, 64
_SLEEF_EXP = {"AVX512": ("Sleef_expf16_u10avx512f", 16), "AVX2": ("Sleef_expf8_u10avx2", 8)}
_VML_NAMES = {
    "acos": "Acos",
    "asin": "Asin",
    "atan": "Atan",
    "cos": "Cos",
    "erf": "Erf",
    "erfc": "Erfc",
    "erfinv": "ErfInv",
    "exp": "Exp",
    "log": "Ln",
    "log10": "Log10",
    "log2": "Log2",
    "sin": "Sin",
    "sqrt": "Sqrt",
    "tan": "Tan",
    "tanh": "Tanh",
}
_VML_PREFIXES = {"float32": "vms", "float64": "vmd"}
DTYPES = ("float32", "float64", "bfloat16")
PACKETS = (*_FORMULAS, *_VML_NAMES)

FINGERPRINTS = {"exp": {"622887ae588270fc"}, "tanh": {"c3e3ee42a0a3235f"}}
"""Where `python -m tests.compiler.every_float` found our routine equal to MKL's on all floats."""


def has_own(function: str) -> bool:
    if function not in FINGERPRINTS or (function == "exp" and not tape.HAS_OWN_EXP):
        return False
    return fingerprint(function) in FINGERPRINTS[function]


@functools.cache
def fingerprint(function: str) -> str:
    """Names MKL's code for a function on this processor, by its version and where it misrounds."""
    version = ctypes.create_string_buffer(256)
    if address := tape.routine("MKL_Get_Version_String"):
        ctypes.CFUNCTYPE(None, ctypes.c_char_p, ctypes.c_int)(address)(version, len(version))
    values = torch.arange(0x39000000, 0x41200000, 2039, dtype=torch.int32).view(torch.float32)
    results = getattr(values, f"{function}_")()
    return hashlib.sha256(version.value + bytes(memory(results))).hexdigest()[:16]


def guesses(call: Call) -> Iterator[Recipe]:
    whole = call.destination
    opcode, names, scalar = _FORMULAS.get(call.packet, ("vml", ("self",), 0))
    given = [call.arguments.get(name) for name in names]
    given.append(call.arguments.get(scalar) if isinstance(scalar, str) else scalar)
    if opcode == "mse_backward":
        given[-1] = 2 / whole.elements if given[-1] == MEAN else 2
    takes_more = opcode != "fill" and call.arguments.keys() - {*names, scalar, "self_is_result"}
    if takes_more or any(type(value) not in (Source, int, float) for value in given):
        return
    is_simple = rounds_once(call)
    if call.dtypes == {"int64"}:
        yield from _count(call)
    if call.dtypes != {whole.dtype} or whole.dtype not in DTYPES:
        return
    if whole.dtype == "bfloat16" and not (is_simple or opcode in _EXACT):
        return

    def is_full(source: Source) -> bool:
        return source.layout is not None and source.layout.has_order_of(whole)

    *sources, s = map(call.source, given)
    if opcode in ("add", "mul") and is_simple and not is_full(sources[0]):
        sources.reverse()
    a, b, c = (*sources, sources[0], sources[0])[:3]
    # A compiler may lift a product of numbers out of a loop, and so round it apart from the rest.
    may_broadcast = is_simple or opcode == "mse_backward"
    if not (is_full(a) and is_full(c) and (is_full(b) or may_broadcast)) or s.layout is not None:
        return
    address = 0
    if opcode == "vml":
        address = tape.routine(_VML_PREFIXES[whole.dtype] + _VML_NAMES[call.packet])
        if not address:
            return
        if whole.dtype == "float32" and (call.packet == "sqrt" or has_own(call.packet)):
            opcode = call.packet
    places = (call.to, a.place, b.place, c.place, s.place)
    if opcode in BY_EXP:
        yield from _by_exp(call, opcode, places)
        return
    for form, *spread in _forms(b.layout, whole):
        parameters = Map(whole.elements, form, whole.item_bytes, address, *spread)
        yield call.recipe(Instruction(opcode, places, parameters), elements=whole.elements)


def _by_exp(call: Call, opcode: str, places: tuple[Place, ...]) -> Iterator[Recipe]:
    whole, sleef = call.destination, _SLEEF_EXP.get(torch.backends.cpu.get_cpu_capability())
    if whole.dtype != "float32" or not (sleef and (address := tape.routine(sleef[0]))):
        return
    if turn := _turn_elements(opcode):
        share = thread_share(whole.elements, call.threads)
        share = share if share % turn and share < whole.elements else 0
        parameters = Map(whole.elements, Form.FULL, 4, address, 0, turn, sleef[1], share)
        yield call.recipe(Instruction(opcode, places, parameters), elements=whole.elements)


@functools.cache
def _turn_elements(packet: str) -> int:
    """How many elements the kernel's vector loop takes at a turn, or 0 if that does not show."""

    def run(values: torch.Tensor) -> torch.Tensor:
        results: torch.Tensor = getattr(torch.ops.aten, packet)(*[values] * packet_operands)
        return results

    packet_operands = len(_FORMULAS[packet][1])
    values = torch.linspace(-4, 4, 1024, dtype=torch.float32)
    telling = values[run(values) != run(values.repeat_interleave(2)[::2])]
    if not len(telling):
        return 0
    results = run(telling[:1].repeat(2 * _TURN_ELEMENTS_MAX - 1))
    turn = int((results != results[0]).sum()) + 1
    return 0 if turn == 1 or _TURN_ELEMENTS_MAX % turn else turn


def thread_share(elements: int, threads: int) -> int:
    """How many elements PyTorch gives each thread of an elementwise loop or a sum."""
    return -(-elements // min(threads, -(-elements // _GRAIN_ELEMENTS)))


def suits(step: Step) -> bool:
    """False if its formula might decline at every run."""
    is_power = step.kernel.operation.packet.removesuffix("_") == "pow"
    return not is_power or all(scalar in EXPONENTS for scalar in step.scalars)


def rounds_once(call: Call) -> bool:
    opcode = _FORMULAS.get(call.packet, ("vml",))[0]
    return opcode in (*ARITHMETIC, "leaky") and call.arguments.get("alpha", 1) == 1


def _count(call: Call) -> Iterator[Recipe]:
    """As a batch normalisation counts its batches."""
    kernel, arguments = call.kernel, call.arguments
    is_addition = (call.packet, kernel.written, kernel.scalar_kinds) == ("add", (0,), (int,))
    if is_addition and arguments["alpha"] == call.destination.elements == len(kernel.operands) == 1:
        places = call.to, arguments["other"].place
        yield call.recipe(tape.own("count", places, tape.Returns.STATUS))


def sum_of(
    call: Call, to: Operand, one: Place, other: Place, form: Form = Form.FULL
) -> Instruction:
    places = (to.place, one, other, one, call.source(1).place)
    return Instruction("add", places, Map(to.layout.elements, form, to.layout.item_bytes))


def plus_zero(call: Call, to: Operand, source: Place) -> Instruction:
    return sum_of(call, to, source, call.source(0).place, Form.NUMBER)


def fill_floats(to: Place, value: Source, count: int = 1) -> Instruction:
    return Instruction("fill", (to, to, to, to, value.place), Map(count, Form.FULL, 4))


def _forms(b: Layout | None, whole: Layout) -> Sequence[tuple[int, ...]]:
    """The ways in which PyTorch might read `b`, each with its run, period and step if spread."""
    if b is None:
        return [(Form.NUMBER,), (Form.ROUNDED_NUMBER,)][: 1 + (whole.dtype == "bfloat16")]
    if b.has_order_of(whole):
        return [(Form.FULL,)]
    missing = len(whole.shape) - len(b.shape)
    sizes, steps = (1,) * missing + b.shape, (0,) * missing + b.stride
    if missing < 0 or any(
        own not in (1, size) for own, size in zip(sizes, whole.shape, strict=True)
    ):
        return []
    if b.span_bytes == b.item_bytes:
        return [(Form.ELEMENT,)]
    axes = sorted(zip(whole.stride, sizes, steps, strict=True))
    varying = [(place, size, step) for place, size, step in axes if size > 1 and step]
    run, period, first_step = varying[0][0], 1, varying[0][2]
    for place, size, step in varying:
        if (place, step) != (run * period, first_step * period):
            return []
        period *= size
    return [(Form.SPREAD, run, period, first_step)]
