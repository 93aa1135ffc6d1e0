"""Borrows the inner loops of PyTorch's elementwise kernels, so that a chain runs them on its tiles.

A kernel is called on small stand-ins and stopped where it would run its loop. The tape runs at that
point, inside the call, while the loop and the numbers that it captured are alive. It is the
kernel's own code, and it starts anew only where a thread would, or after whole vectors. So each
element goes through the vector loop or through its tail just as it does in the kernel.
"""

import contextlib
import ctypes
import functools
from array import array
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence

import torch
from torch import Tensor

from farpoint.site.compiler import tape
from farpoint.site.compiler.recipe import LENT_OPCODES, Call, Recipe, destinations
from farpoint.site.compiler.tape import Form, Instruction, Map
from farpoint.site.kernels.block import exactly
from farpoint.site.kernels.kernels import Kernel
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES, allocate, layout_of, memory

ELEMENTS_MIN = 1 << 16
"""For fewer, borrowing costs more than it saves."""
# A loop over integers may throw, for a division by zero, and nothing in the tape could catch that.
_DTYPES = {"bool", "bfloat16", "float16", "float32", "float64"}
_STAND_IN_ELEMENTS = 16
_WHOLE_VECTORS_ELEMENTS = 256
_TERMS_CACHED_MAX = 64
_LENDERS_CACHED_MAX = 1024

# The words of a `Loan` in `_tape.h`. Those before its data are its terms.
_OPERANDS_MAX, _ARGUMENTS_MAX = 3, 6
_LOOP, _GRAIN, _ARGUMENTS, _SOURCES = range(4)
_STRIDES = _SOURCES + _ARGUMENTS_MAX
_DATA = _STRIDES + 2 * _ARGUMENTS_MAX
_SHARE = _DATA + _ARGUMENTS_MAX + 1

Numbers = Sequence[int | float]


def is_eligible(kernel: Kernel) -> bool:
    """Whether it is a long elementwise call whose operands each lie as its result, or are one."""
    whole = destinations(kernel)[0]
    return (
        kernel.operation.elementwise
        and not (kernel.checks_values or kernel.signature.switches)
        and not kernel.operation.packet.startswith("_foreach")
        and whole.elements >= ELEMENTS_MIN
        and 0 < len(kernel.operands) <= _OPERANDS_MAX
        and all(item.dtype in _DTYPES for item in (whole, *kernel.operands))
        and all(item.has_order_of(whole) or is_single(item) for item in kernel.operands)
    )


def is_single(layout: Layout) -> bool:
    return layout.span_bytes == layout.item_bytes


def guesses(kernel: Kernel, call: Call) -> Iterator[Recipe]:
    if tape.can_borrow() and (lender := _lender(kernel, torch.get_num_threads())).share:
        whole = call.destination
        places = (call.to, *((index, 0) for index in range(len(kernel.operands))))
        parameters = Map(whole.elements, Form.FULL, whole.item_bytes, share=lender.share)
        instruction = Instruction(LENT_OPCODES[bool(kernel.written)], places, parameters)
        yield call.recipe(instruction, elements=whole.elements)


def _blank(operands: Sequence[Tensor]) -> "array[int]":
    addresses = [tensor.data_ptr() for tensor in operands]
    return array("q", [0] * (_SHARE + 1) + addresses + [0] * (_OPERANDS_MAX - len(operands)))


def _stand_in(layout: Layout) -> Tensor:
    """An operand with no axes counts for less in the choice of a result's type."""
    dtype = DTYPES[layout.dtype]
    if not is_single(layout):
        return torch.ones(_STAND_IN_ELEMENTS, dtype=dtype, device="cpu")
    single = torch.ones((), dtype=dtype, device="cpu")
    return single.expand(_STAND_IN_ELEMENTS) if layout.shape else single


class _Lender:
    def __init__(self, kernel: Kernel) -> None:
        self._kernel = kernel
        self.stand_ins = [_stand_in(layout) for layout in kernel.operands]
        self.offer = functools.lru_cache(_TERMS_CACHED_MAX)(self._offer)
        self._shape: Sequence[int] | None = None
        """The terms but for the loop itself, which may differ with the numbers."""
        self.share = 0
        """Zero if the kernel does not lend."""
        numbers = tuple(kind(3.3) for kind in kernel.scalar_kinds)
        if offer := self._offer(numbers, None):
            self._shape = offer[1][_GRAIN:]
            self.share = self._measure(numbers, offer[1])

    def _call(self, operands: Sequence[Tensor], numbers: Numbers) -> Callable[[], Tensor]:
        kernel = self._kernel
        return functools.partial(kernel.operation.overload, **kernel.arguments(operands, numbers))

    def _offer(
        self, numbers: Numbers, _: Hashable
    ) -> "tuple[Callable[[], Tensor], array[int]] | None":
        """The call and its terms, if one loop does all its work, straight from operands to result.

        A mark written in that loop's place must come back as the result, at the same address.
        """
        whole, operands = destinations(self._kernel)[0], self.stand_ins
        call, words = self._call(operands, numbers), _blank(operands)
        mark = bytes(range(2, 2 + _STAND_IN_ELEMENTS * whole.item_bytes))
        loops: list[array[int]] = []

        def meanwhile() -> None:
            loops.append(words[:])
            if self._is_direct(words):
                ctypes.memmove(words[_DATA], mark, len(mark))

        try:
            result = tape.borrow(words, _STAND_IN_ELEMENTS, call, meanwhile)
        except Exception:  # The kernel refuses these numbers, and will say why when the step runs.
            return None
        if len(loops) != 1 or not self._is_direct(words) or result.data_ptr() != words[_DATA]:
            return None
        expected = Layout.contiguous(whole.dtype, (_STAND_IN_ELEMENTS,))
        if layout_of(result) != expected or memory(result) != mark:
            return None
        terms = loops[0][:_DATA]
        return (call, terms) if self._shape in (None, terms[_GRAIN:]) else None

    def _is_direct(self, words: "array[int]") -> bool:
        """Whether the loop reads each operand where it lies, and else only constants."""
        kernel, count = self._kernel, words[_ARGUMENTS]
        sources, strides = words[_SOURCES:][:count], words[_STRIDES:][:count]
        expected = {
            place: 0 if is_single(layout) else layout.item_bytes
            for place, layout in enumerate(kernel.operands, 1)
        }
        first = (1 if kernel.written else -1, destinations(kernel)[0].item_bytes)
        arguments = list(zip(sources, strides, strict=True))
        return (
            arguments[:1] == [first]
            and expected.keys() <= set(sources)
            and all(stride == expected.get(source, 0) for source, stride in arguments[1:])
        )

    def _measure(self, numbers: Numbers, terms: "array[int]") -> int:
        """Asks how threads share the loop at its true layouts. It touches none of that memory."""
        whole = destinations(self._kernel)[0]
        operands = [allocate(layout) for layout in self._kernel.operands]
        call, words = self._call(operands, numbers), _blank(operands)
        seen: list[array[int]] = []
        result = tape.borrow(
            words, whole.elements, call, lambda: seen.append(words[:_DATA]), measures=True
        )
        if seen != [terms] or not layout_of(result).has_order_of(whole):
            return 0
        share = words[_SHARE]
        return share if share % _WHOLE_VECTORS_ELEMENTS or not share else whole.elements


@functools.lru_cache(maxsize=_LENDERS_CACHED_MAX)
def _lender(kernel: Kernel, threads: int) -> _Lender:
    return _Lender(kernel)


class Loan:
    """One kernel's loop for some scalars. Instructions that name it decline unless it is held."""

    def __init__(self, kernel: Kernel, scalars: Sequence[int | float | Input]) -> None:
        self._lender, self._scalars = _lender(kernel, torch.get_num_threads()), scalars
        self._words = _blank(self._lender.stand_ins)

    def named_in(self, instruction: Instruction) -> Instruction:
        parameters = Map(*instruction.parameters)._replace(routine=tape.address(self._words))
        return instruction._replace(parameters=parameters)

    def hold(self, values: Numbers, work: Callable[[], int]) -> int:
        """Does the work exactly once: with the loop, if the kernel lends it for these values."""
        numbers = tuple(values[s.index] if isinstance(s, Input) else s for s in self._scalars)
        offer, words = self._lender.offer(numbers, exactly(numbers)), self._words
        outcomes: list[int | BaseException] = []

        def meanwhile() -> None:
            if offer and not outcomes and words[:_DATA] == offer[1]:
                try:
                    outcomes.append(work())
                except BaseException as error:
                    outcomes.append(error)

        if offer:
            with contextlib.suppress(RuntimeError):
                tape.borrow(words, _STAND_IN_ELEMENTS, offer[0], meanwhile)
        if not outcomes:
            return work()
        outcome = outcomes.pop()
        if isinstance(outcome, BaseException):
            raise outcome
        return outcome


def holding(loans: Iterable[Loan], values: Numbers, work: Callable[[], int]) -> int:
    for loan in loans:
        work = functools.partial(loan.hold, values, work)
    return work()
