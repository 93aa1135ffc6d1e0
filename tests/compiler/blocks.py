"""Makes blocks by tracing plain PyTorch, and runs them one call at a time as the reference."""

from dataclasses import dataclass

import msgspec
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from farpoint.site.compiler import StepFailed
from farpoint.site.kernels.block import Block, Step
from farpoint.site.kernels.kernels import prepare
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout
from farpoint.wire.operations import lookup
from farpoint.wire.signature import Constant, Operand, Scalar, Signature
from farpoint.wire.tensors import dtype_name, flatten, layout_of, view


@dataclass
class Traced:
    block: Block
    inputs: list
    """As they were before the first call."""
    values: list

    @property
    def layouts(self):
        return tuple(map(layout_of, self.inputs))

    def fresh_inputs(self):
        return [tensor.clone() for tensor in self.inputs]


class Tracer(TorchDispatchMode):
    """Scalars become the replay's values if `as_input` says so, and constants otherwise."""

    def __init__(self, as_input=lambda: False):
        super().__init__()
        self.as_input = as_input
        self.slots, self.inputs, self.written = {}, {}, set()
        self.steps, self.values, self.storages = [], [], []

    def slot(self, tensor, is_result=False):
        storage = tensor.untyped_storage()
        if storage._cdata not in self.slots:
            self.storages.append(storage)
            self.slots[storage._cdata] = len(self.slots)
            if not is_result:
                self.inputs[self.slots[storage._cdata]] = spanning(tensor).clone()
        return self.slots[storage._cdata]

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        kwargs = kwargs or {}
        if func.is_view or func.namespace != "aten" or func.__name__.startswith(NOT_CALLS):
            return func(*args, **kwargs)
        operation = lookup(func.__name__)
        tensors, scalars = [], []
        given = dict(zip((p.name for p in operation.parameters), args, strict=False)) | kwargs
        lifts = {p.name for p in operation.parameters if p.type in ("number", "Tensor")}
        arguments = {
            name: encode(value, tensors, scalars, name in lifts and not operation.fixed_scalars)
            for name, value in given.items()
        }
        operands, layouts = tuple(map(self.slot, tensors)), tuple(map(layout_of, tensors))
        returned = func(*args, **kwargs)
        new = [
            None if item is None or any(item is tensor for tensor in tensors) else item
            for item in flatten(returned)
        ]
        results = tuple(None if item is None else layout_of(item) for item in new)
        signature = Signature(operation.name, arguments, layouts, results)
        kernel = prepare(msgspec.msgpack.encode(signature))
        self.written.update(operands[index] for index in kernel.written)
        offsets = tuple(tensor.storage_offset() * tensor.element_size() for tensor in tensors)
        slots = tuple(self.slot(item, is_result=True) for item in new if item is not None)
        self.steps.append(Step(kernel, operands, offsets, tuple(map(self.scalar, scalars)), slots))
        return returned

    def scalar(self, value):
        if not self.as_input():
            return value
        self.values.append(value)
        return Input(len(self.values) - 1)

    def finish(self, outputs):
        slots = [self.slots.get(tensor.untyped_storage()._cdata) for tensor in outputs]
        kept = dict.fromkeys(s for s in slots if s is not None and s not in self.inputs)
        written = tuple(slot for slot in self.inputs if slot in self.written)
        block = Block(tuple(self.steps), tuple(self.inputs), written, tuple(kept))
        return Traced(block, list(self.inputs.values()), self.values)


NOT_CALLS = ("_local_scalar_dense.", "_unsafe_view.", "unsafe_split.", "transpose_.")


def encode(value, tensors, scalars, lifts):
    if isinstance(value, torch.Tensor):
        tensors.append(value)
        return Operand(len(tensors) - 1)
    if isinstance(value, list | tuple):
        return tuple(encode(item, tensors, scalars, False) for item in value)
    if lifts and type(value) in (int, float):
        scalars.append(value)
        return Scalar(len(scalars) - 1, type(value).__name__)
    if isinstance(value, torch.device):
        return Constant("device")
    if isinstance(value, torch.dtype | torch.layout | torch.memory_format):
        return Constant(str(value).removeprefix("torch."))
    return value


def spanning(tensor):
    """The tensor if it spans its storage, or else all of that storage."""
    size = tensor.untyped_storage().nbytes()
    if layout_of(tensor).is_dense and layout_of(tensor).span_bytes == size:
        return tensor.detach()
    flat = Layout.contiguous(dtype_name(tensor.dtype), (size // tensor.element_size(),))
    return view(tensor.detach(), flat)


def trace(function, as_input=lambda: False):
    """The block of `function`, whose outputs are the tensors that it returns."""
    with Tracer(as_input) as tracer:
        outputs = function()
    return tracer.finish(outputs)


def one_by_one(block, inputs, values):
    storages = dict(zip(block.inputs, inputs, strict=True))
    for index, step in enumerate(block.steps):
        places = zip(step.operands, step.kernel.operands, step.offsets, strict=True)
        tensors = [view(storages[slot], layout, offset) for slot, layout, offset in places]
        scalars = [values[s.index] if isinstance(s, Input) else s for s in step.scalars]
        try:
            storages.update(zip(step.results, step.kernel.run(tensors, scalars), strict=True))
        except Exception as error:
            failed = StepFailed(index)
            needed = {*block.outputs, *(s for later in block.steps[index:] for s in later.operands)}
            failed.live = {s: storages[s] for s in needed - {*block.inputs} if s in storages}
            raise failed from error
    return [storages[slot] for slot in block.outputs]


def bits(tensors):
    """Layouts and whole storages, so that a NaN's payload and a zero's sign count."""
    return [
        (
            layout_of(tensor),
            torch.empty(0, dtype=torch.uint8).set_(tensor.untyped_storage()).numpy().tobytes(),
        )
        for tensor in tensors
    ]


def filled(layout, byte):
    return view(torch.full((layout.span_bytes,), byte, dtype=torch.uint8), layout)
