"""A call of an ATen operation as plain data, and its way through `farpoint.site.kernels`."""

import ctypes
import itertools
from dataclasses import dataclass, replace

import msgspec
import torch

from farpoint.site.kernels.kernels import prepare
from farpoint.wire.layout import Layout
from farpoint.wire.operations import lookup
from farpoint.wire.signature import Complex, Constant, Operand, Scalar, Signature
from farpoint.wire.tensors import allocate, flatten, layout_of


def tensors_in(arguments):
    values = (value if isinstance(value, list) else [value] for value in arguments.values())
    return [item for item in itertools.chain(*values) if isinstance(item, torch.Tensor)]


def snapshot(tensor):
    """A copy with the same strides."""
    layout = layout_of(tensor)
    span = layout.span_bytes // layout.item_bytes
    return tensor.detach().as_strided((span,), (1,)).clone().as_strided(layout.shape, layout.stride)


@dataclass(frozen=True)
class Call:
    name: str
    arguments: dict
    note: str = ""

    def map_tensors(self, function):
        def convert(value):
            if isinstance(value, list | tuple):
                return [convert(item) for item in value]
            return function(value) if isinstance(value, torch.Tensor) else value

        return replace(self, arguments={key: convert(v) for key, v in self.arguments.items()})

    def changed(self, note, /, **arguments):
        return Call(self.name, self.arguments | arguments, f"{self.note} {note}".strip())

    def run_in_pytorch(self):
        return flatten(lookup(self.name).overload(**self.arguments))

    def prepare(self, results=None):
        """The kernel, its operands and its scalars, encoded as a client would."""
        operation = lookup(self.name)
        tensors, scalars = [], []

        def encode(value, kind):
            if isinstance(value, list):
                return tuple(encode(item, kind) for item in value)
            if isinstance(value, torch.Tensor):
                tensors.append(value)
                return Operand(len(tensors) - 1)
            varies = ("number" in kind or "Tensor" in kind) and not operation.fixed_scalars
            if type(value) in (int, float) and varies:
                scalars.append(value)
                return Scalar(len(scalars) - 1, type(value).__name__)
            if isinstance(value, torch.dtype | torch.layout | torch.memory_format):
                return Constant(str(value).removeprefix("torch."))
            if isinstance(value, torch.device):
                return Constant("device")
            return Complex(value.real, value.imag) if isinstance(value, complex) else value

        kinds = {parameter.name: parameter.type for parameter in operation.parameters}
        arguments = {key: encode(value, kinds[key]) for key, value in self.arguments.items()}
        encode = None  # It calls itself, and that cycle would keep the tensors alive.
        signature = Signature(self.name, arguments, tuple(map(layout_of, tensors)), results)
        return prepare(msgspec.msgpack.encode(signature)), tensors, scalars

    def run(self, results=None):
        kernel, tensors, scalars = self.prepare(results)
        return kernel.run(tensors, scalars)

    def __str__(self):
        shown = self.map_tensors(lambda t: f"{str(t.dtype)[6:]}{list(t.shape)}").arguments
        listed = ", ".join(f"{key}={value}" for key, value in shown.items()).replace("'", "")
        return f"{self.name}({listed}) [{self.note}]"


def raw_bytes(tensor):
    return ctypes.string_at(tensor.data_ptr(), layout_of(tensor).span_bytes)


def save_calls(calls, path):
    def extension(value):
        if isinstance(value, torch.Tensor):
            content = ("tensor", layout_of(value), raw_bytes(value))
        elif isinstance(value, complex):
            content = ("complex", value.real, value.imag)
        else:
            content = ("constant", str(value).removeprefix("torch."), None)
        return msgspec.msgpack.Ext(0, msgspec.msgpack.encode(content))

    arguments = {name: [call.arguments for call in found] for name, found in calls.items()}
    path.write_bytes(msgspec.msgpack.encode(arguments, enc_hook=extension))


def load_calls(path):
    def extension(code, data):
        kind, first, second = msgspec.msgpack.decode(data)
        if kind == "complex":
            return complex(first, second)
        if kind == "constant":
            return torch.device(first) if first == "cpu" else getattr(torch, first)
        tensor = allocate(msgspec.convert(first, Layout))
        ctypes.memmove(tensor.data_ptr(), second, len(second))
        return tensor

    loaded = msgspec.msgpack.decode(path.read_bytes(), ext_hook=extension)
    return {name: [Call(name, arguments) for arguments in found] for name, found in loaded.items()}
