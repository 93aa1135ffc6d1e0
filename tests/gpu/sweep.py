"""Runs harvested calls through the GPU's kernels, and prints a line of JSON for each outcome.

It is a process of its own, since a device-side assertion would end every later test.
"""

import contextlib
import ctypes
import json
import random
import re
import sys
import traceback
import warnings
from pathlib import Path

import torch

from farpoint.site.allocator import limit_growth
from farpoint.site.block import Block, Step
from farpoint.site.gpu import device, graphs
from farpoint.site.gpu.kernels import GpuKernel
from farpoint.site.gpu.scratch import Scratch
from farpoint.site.heap import Heap
from farpoint.site.ledger import Ledger
from farpoint.wire import allow_list
from farpoint.wire.operations import lookup
from farpoint.wire.tensors import layout_of, view
from tests.gpu import stand_in
from tests.gpu.machine import HAS_GPU
from tests.operations.calls import load_calls, raw_bytes, snapshot, tensors_in
from tests.operations.mutation_worker import build
from tests.operations.mutations import single_mutations

_JUNK = 0x7B
_MARGIN_BYTES = 16 * 1024
_HUGE = r"\d{3}|e\+|inf|nan|huge"
_THROUGH_CUDNN = ("native_batch_norm", "native_batch_norm_backward")
_ALWAYS_CONTIGUOUS = ("native_group_norm", "native_group_norm_backward")
_BAD_INTEGERS, _BAD_FLOATS = (-70, 1000), (-1.0, 9.0)


def _on_gpu(tensor):
    return device.to_gpu(tensor, layout_of(tensor))


def _on_host(values):
    return [device.to_host(item, layout_of(item)) for item in values if item is not None]


def _in_pytorch(call, move):
    """The new results, with None for operands given back, and the operands."""
    call = call.map_tensors(move)
    if move is _on_gpu and any(it.name == "device" for it in lookup(call.name).parameters):
        call = call.changed("", device=device.GPU)
    device.generator().manual_seed(5)
    with device.zeroed_allocations:
        returned = call.run_in_pytorch()
    given = tensors_in(call.arguments)
    writes = any(parameter.written for parameter in lookup(call.name).parameters)
    return [None if writes and any(it is x for x in given) else it for it in returned], given


def _prepared(call):
    """With the layouts that a client would expect: the CPU's."""
    kernel, operands, scalars = call.prepare()
    if not kernel.operation.shapes_depend_on_values(kernel.signature.arguments, kernel.operands):
        results, _ = _in_pytorch(call, snapshot)
        kernel = call.prepare(tuple(None if it is None else layout_of(it) for it in results))[0]
    return GpuKernel(kernel), operands, scalars


def _outcome(run, operands):
    """Results, operands as they were left, and the next draw."""
    operands = list(map(_on_gpu, operands))
    device.generator().manual_seed(5)
    return _on_host([*run(operands), *operands, torch.rand(1, device=device.GPU)])


def _plain_outcome(call, kernel):
    if kernel.operation.packet in _ALWAYS_CONTIGUOUS:
        call = call.map_tensors(torch.Tensor.contiguous)
    results, operands = _in_pytorch(call, _on_gpu)
    wanted = kernel.signature.results
    if wanted is not None:
        results = [it for it, layout in zip(results, wanted, strict=True) if layout is not None]
    return _on_host([*results, *operands, torch.rand(1, device=device.GPU)])


def _bits(values):
    return [(it.shape, raw_bytes(it.resolve_conj().resolve_neg().contiguous())) for it in values]


def _is_close(ours, theirs, tolerance=1e-3):
    """A result that only a gradient reads may be empty on one side."""
    return all(
        torch.allclose(one.cdouble(), other.cdouble(), tolerance, tolerance, equal_nan=True)
        for one, other in zip(ours, theirs, strict=True)
        if (0,) not in (one.shape, other.shape)
    )


@contextlib.contextmanager
def _junk_unless_zeroed(kernel, junk=_JUNK):
    if not (HAS_GPU and kernel._fills):
        yield
        return
    device.zeroed_allocations.byte = junk
    with device.zeroed_allocations:
        try:
            yield
        finally:
            device.zeroed_allocations.byte = 0


def _compared(call, kernel, operands, scalars):
    try:
        expected = _plain_outcome(call, kernel)
    except Exception as error:
        return "no kernel", str(error)
    try:
        for _ in range(2):
            with _junk_unless_zeroed(kernel):
                ours = _outcome(lambda tensors: kernel.run(tensors, scalars), operands)
    except Exception as error:
        return "refused", str(error)
    if len(ours) != len(expected):
        return "wrong", "in the number of results"
    if kernel.results and tuple(map(layout_of, ours[: len(kernel.results)])) != kernel.results:
        return "wrong", "in its layouts"
    used = [i for i, pair in enumerate(zip(ours, expected, strict=True)) if _is_used(*pair)]
    if _bits([ours[at] for at in used]) == _bits([expected[at] for at in used]):
        return "equal", ""
    varies = kernel.operation.packet in _THROUGH_CUDNN or any(
        _bits(_plain_outcome(call, kernel)) != _bits(expected) for _ in range(20)
    )
    return ("close" if varies and _is_close(ours, expected) else "wrong"), f"varies: {varies}"


def _is_used(one, other):
    return one.shape == other.shape or (0,) not in (one.shape, other.shape)


def _replayed(kernel, operands, scalars):
    inputs = tuple(range(len(operands)))
    outputs = tuple(range(len(inputs), len(inputs) + len(kernel.results)))
    step = Step(kernel, inputs, (0,) * len(inputs), tuple(scalars), outputs)
    runner = graphs.GraphRunner(Block((step,), inputs, kernel.written, outputs), kernel.operands, 1)
    if not runner._graphed:
        return "not docked", ""

    def run(tensors):
        return [tensor for _, tensor in runner.bind(tensors, [None] * len(outputs), ())(())]

    direct, *replays = (_outcome(run, operands) for _ in range(3))
    if runner._graphed[0] not in Scratch.current.graphs:
        return "not captured", ""
    if all(_bits(direct) == _bits(replay) for replay in replays):
        return "replayed", ""
    return ("replayed closely" if _is_close(direct, replays[1]) else "wrong"), "as a graph"


def _with_bad_values(call, kernel, operands, scalars):
    """What the CPU refuses for its values, the GPU must refuse too, and survive."""
    packet = kernel.operation.packet
    has_parameters = packet in allow_list.RANDOM | allow_list.LOSSES
    for at, operand in enumerate(() if kernel.operation.elementwise else operands):
        is_index = operand.dtype in (torch.int32, torch.int64)
        is_parameter = has_parameters and operand.is_floating_point()
        for value in _BAD_INTEGERS if is_index else _BAD_FLOATS if is_parameter else ():
            changed = list(map(snapshot, operands))
            changed[at] = torch.empty_strided(operand.shape, operand.stride(), dtype=operand.dtype)
            changed[at].fill_(value)
            refusals = []
            for run, move in ((kernel._on_host.run, snapshot), (kernel.run, _on_gpu)):
                try:
                    run(list(map(move, changed)), scalars)
                except Exception as error:
                    refusals.append((move, str(error)))
            device.wait()
            if len(refusals) == 1 and refusals[0][0] is snapshot:
                yield "accepted", f"{value} in operand {at}: {refusals[0][1]}"
            elif refusals:
                yield "bad value refused", ""


def _is_like_the_cpu(kernel, operands, scalars):
    """The client prepares calls for the CPU's kernels, which accept more layouts than CUDA's."""
    copies = list(map(snapshot, operands))
    results = [it for it in kernel._on_host.run(copies, scalars) if it is not None]
    ours = _outcome(lambda tensors: kernel.run(tensors, scalars), operands)[:-1]
    theirs = [*results, *copies]
    is_shaped = [it.shape for it in ours] == [it.shape for it in theirs]
    return is_shaped and _is_close(ours, theirs, 3e-2)


def _reordered(tensor):
    """Channels last, or transposed in memory."""
    if tensor.dim() < 2:
        return tensor
    axis = 1 if tensor.dim() > 2 else 0
    return tensor.movedim(axis, -1).contiguous().movedim(-1, axis)


def _with_reordered(calls):
    for call in calls:
        yield call
        operands = tensors_in(call.arguments)
        operation = lookup(call.name)
        # The CPU's group normalisation misreads any order but channels last, and is given no other.
        rank_min = 4 if operation.packet in _ALWAYS_CONTIGUOUS else 2
        if not operation.elementwise and any(it.dim() >= rank_min for it in operands):
            reordered = call.map_tensors(_reordered).changed("reordered")
            try:
                reordered.map_tensors(snapshot).run()
            except Exception:
                continue
            yield reordered


def _amid_junk(tensor, junk):
    layout = layout_of(tensor)
    whole = torch.full((2 * _MARGIN_BYTES + layout.span_bytes,), junk, dtype=torch.uint8)
    ctypes.memmove(whole.data_ptr() + _MARGIN_BYTES, tensor.data_ptr(), layout.span_bytes)
    return _on_gpu(whole)


def _changed(calls, count):
    """Calls with wrong shapes, strides, types and values, but no sizes that would take long."""
    makers = [make for call in calls for make in single_mutations(call)]
    for make in random.Random(0).sample(makers, min(count, len(makers))):
        call = build(make)
        if call is not None and ("value" in call.note or not re.search(_HUGE, call.note)):
            yield call


def _when_malformed(call):
    """Errors are fine. But the kernel must not touch, or depend on, what lies around operands."""
    try:
        kernel, operands, scalars = call.prepare()
        kernel = GpuKernel(kernel)
    except Exception:
        return
    outcomes = []
    for junk in (_JUNK, 0xFF):
        wholes = [_amid_junk(operand, junk) for operand in operands]
        placed = [view(*pair, _MARGIN_BYTES) for pair in zip(wholes, kernel.operands, strict=True)]
        device.generator().manual_seed(5)
        try:
            with _junk_unless_zeroed(kernel, junk):
                outcomes.append(_on_host([*kernel.run(placed, scalars), *placed]))
        except Exception:
            outcomes.append(None)
        for whole in _on_host(wholes):
            if (whole[:_MARGIN_BYTES] != junk).any() or (whole[-_MARGIN_BYTES:] != junk).any():
                yield "wrong", "it wrote beside an operand"
        if outcomes[0] is None:
            return
    first, second = outcomes
    is_alike = second is not None and (_bits(first) == _bits(second) or _is_close(first, second))
    yield ("malformed, harmless", "") if is_alike else ("wrong", "it showed junk")


def _findings(call):
    kernel, operands, scalars = _prepared(call)
    kind, detail = _compared(call, kernel, operands, scalars)
    yield kind, detail
    if kind in ("equal", "close"):
        if not kernel.operation.random and not _is_like_the_cpu(kernel, operands, scalars):
            yield "unlike the CPU", ""
        if kernel.is_capturable and kernel.results is not None:
            yield _replayed(kernel, operands, scalars)
        yield from _with_bad_values(call, kernel, operands, scalars)


def main(path, start, stride, mutations):
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    if not HAS_GPU:
        stand_in.install()
    device.start()
    device.limit(4 << 30)
    limit_growth(0)
    graphs.STEPS_MIN = 1
    ledger = Ledger(memoryview(bytearray(8)).cast("q"), 0, 1 << 40)
    Scratch(Heap("site", ledger, 1 << 40), lambda: False).enter()
    found = sorted(load_calls(Path(path)).items())
    for number in range(int(start), len(found), int(stride)):
        name, calls = found[number]
        _say("began", calls[0], number)
        for call in _with_reordered(calls):
            _examine(_findings, "tried", call, number)
        for call in _changed(calls, 0 if lookup(name).elementwise else int(mutations)):
            _examine(_when_malformed, "mutated", call, number)


def _examine(findings, stage, call, number):
    _say(stage, call, number)
    with torch.inference_mode():
        try:
            for kind, detail in findings(call):
                device.wait()
                _say(kind, call, detail[:200])
        except Exception:
            _say("failed", call, traceback.format_exc()[-600:])
    device.wait()


def _say(kind, call, detail):
    print("\n" + json.dumps([kind, call.name, str(call)[:400], detail]), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
