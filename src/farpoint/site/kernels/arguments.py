"""Reads a signature's arguments against the operation's schema, trusting nothing in them."""

import torch

from farpoint.errors import OperationFailed
from farpoint.site.kernels import internals as kernel_internals
from farpoint.wire.operations import QUOTED_CHARACTERS_MAX, Operation, Parameter
from farpoint.wire.signature import Argument, Complex, Constant, Operand, Scalar, Signature
from farpoint.wire.tensors import DTYPES

_CONSTANTS: dict[str, dict[str, object]] = {
    "ScalarType": dict(DTYPES),
    "Layout": {"strided": torch.strided},
    "Device": {"device": torch.device("cpu")},
    "MemoryFormat": {
        name: getattr(torch, name)
        for name in ("contiguous_format", "preserve_format", "channels_last", "channels_last_3d")
    },
}
_PLAIN_TYPES: dict[str, tuple[type, ...]] = {
    "int": (int, bool),
    "float": (float, int),
    "bool": (bool,),
    "str": (str,),
    "number": (bool, int, float),
}


def bind(operation: Operation, signature: Signature) -> dict[str, object]:
    """Every argument by name, as PyTorch takes it, but with `Operand` and `Scalar` left in."""
    unknown = signature.arguments.keys() - {parameter.name for parameter in operation.parameters}
    if unknown:
        name = min(unknown)[:QUOTED_CHARACTERS_MAX]
        raise OperationFailed(f"{operation.name} has no argument named {name!r}")
    bound = {}
    for parameter in operation.parameters:
        if parameter.name in signature.arguments:
            given = signature.arguments[parameter.name]
            bound[parameter.name] = _convert(operation, parameter, parameter.type, given)
        elif parameter.has_default:
            bound[parameter.name] = parameter.default
        else:
            raise OperationFailed(f"{operation.name} needs the argument {parameter.name!r}")
    if bound.get("pin_memory"):
        raise OperationFailed(f"{operation.name}: sites have no pinned memory")
    return bound


def scalar_kinds(signature: Signature) -> tuple[type, ...]:
    """The types of a call's scalars. Refuses placeholders that are not numbered 0, 1, 2..."""
    atoms = [
        atom
        for argument in signature.arguments.values()
        for atom in (argument if isinstance(argument, tuple) else (argument,))
    ]
    operands = sorted(atom.index for atom in atoms if isinstance(atom, Operand))
    scalars = sorted((atom.index, atom.kind) for atom in atoms if isinstance(atom, Scalar))
    if operands != list(range(len(signature.operands))):
        raise OperationFailed(f"{signature.operation}: each operand must be used exactly once")
    if [index for index, _ in scalars] != list(range(len(scalars))):
        raise OperationFailed(f"{signature.operation}: each scalar must be used exactly once")
    return tuple(int if kind == "int" else float for _, kind in scalars)


def _convert(operation: Operation, parameter: Parameter, kind: str, value: Argument) -> object:
    wrapper, _, inner = kind.removesuffix("]").partition("[")
    if wrapper == "Optional":
        return None if value is None else _convert(operation, parameter, inner, value)
    if wrapper == "List" and isinstance(value, tuple):
        return [_convert(operation, parameter, inner, item) for item in value]
    if kind == "Tensor" and isinstance(value, Operand):
        return value
    if (
        kind == "Tensor"
        and not parameter.written
        and kernel_internals.wraps_numbers(operation.packet)
    ):
        kind = "number"
    if kind == "number" and isinstance(value, Complex):
        return complex(value.real, value.imaginary)
    if kind == "number" and isinstance(value, Scalar) and not operation.fixed_scalars:
        return value
    if type(value) in _PLAIN_TYPES.get(kind, ()):
        return value
    if isinstance(value, Constant) and value.name in _CONSTANTS.get(kind, ()):
        return _CONSTANTS[kind][value.name]
    if kind == "Generator":
        raise OperationFailed(
            f"{operation.name}: a site draws from its own generator only. "
            "Leave out `generator=`, and seed the site with `site.manual_seed`"
        )
    raise OperationFailed(
        f"{operation.name}: the argument {parameter.name!r} must be a {parameter.type} "
        f"that sites support, and this {type(value).__name__} is not"
    )
