"""What clients and sites know about each allowed operation. `allow_list` has the names."""

import functools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import torch

from farpoint.errors import OperationFailed
from farpoint.wire import allow_list
from farpoint.wire.layout import Layout
from farpoint.wire.signature import Argument, Operand

QUOTED_CHARACTERS_MAX = 100
"""Of a name from a client, in an error message."""

NO_REDUCTION, MEAN, SUM = range(3)
"""ATen's numbers for the reductions of a loss."""
STATISTICS = ("running_mean", "running_var")
"""The arguments that batch normalisation writes in training."""
_DENSE_KERNEL_KEYS = ("CPU", "CompositeExplicitAutograd", "CompositeExplicitAutogradNonFunctional")


@dataclass(frozen=True, slots=True)
class Parameter:
    """One argument of an ATen schema."""

    name: str
    type: str
    """As PyTorch prints it, such as "Tensor", "number" or "Optional[List[int]]"."""
    keyword_only: bool
    has_default: bool
    default: object
    written: bool
    is_out: bool


@dataclass(frozen=True, slots=True, eq=False)
class Operation:
    name: str
    packet: str
    overload: Any
    parameters: tuple[Parameter, ...]
    random: bool
    """It may draw from the default generator."""
    draws_depend_on_values: bool
    fixed_scalars: bool
    """Its scalars decide the result's shape, so a signature holds them as plain numbers."""
    fills_results: bool
    """It writes every element of its results."""
    elementwise: bool
    """Each element of a result or written operand comes from the same place in the operands."""

    def shapes_depend_on_values(
        self, arguments: Mapping[str, Argument], operands: Sequence[Layout]
    ) -> bool:
        if self.packet in ("index", "_unsafe_index"):
            indices = _operand_indices(arguments.get("indices"))
            return any(operands[index].dtype in ("bool", "uint8") for index in indices)
        if self.packet == "repeat_interleave":
            return arguments.get("output_size") is None
        return self.packet in allow_list.VALUE_DEPENDENT_SHAPES or self.name == "_ctc_loss.Tensor"

    def written(self, arguments: Mapping[str, Argument]) -> tuple[int, ...]:
        """The indices of the operands that a call writes, whether or not the schema says so."""
        names = [parameter.name for parameter in self.parameters if parameter.written]
        if self.packet == "native_batch_norm" and arguments.get("training"):
            names.extend(STATISTICS)
        elif self.packet == "mkldnn_rnn_layer_backward":
            names.append("workspace")
        return tuple(index for name in names for index in _operand_indices(arguments.get(name)))


@functools.cache
def lookup(name: str) -> Operation:
    """The operation with a name such as "addmm.default", if sites run it."""
    packet, _, overload_name = name.partition(".")
    overload = _dense_overload(packet, overload_name) if packet in allow_list.ALLOWED else None
    if overload is None:
        raise OperationFailed(
            f"sites do not run the operation {name[:QUOTED_CHARACTERS_MAX]!r}: it is not on their "
            "allow list. Write it with other operations, or run it on a fetched tensor"
        )
    return Operation(
        name=name,
        packet=packet,
        overload=overload,
        parameters=tuple(_parameter(argument) for argument in overload._schema.arguments),
        random=packet in allow_list.RANDOM,
        draws_depend_on_values=packet in allow_list.VALUE_DEPENDENT_DRAWS
        or (packet == "randint_like" and overload_name.startswith("Tensor")),
        fixed_scalars=packet in allow_list.FIXED_SCALARS,
        fills_results=packet in allow_list.FILLS_RESULTS,
        elementwise=packet in allow_list.ELEMENTWISE | allow_list.FOREACH_ELEMENTWISE,
    )


def allowed_names() -> list[str]:
    """Every name that `lookup` accepts with the installed PyTorch."""
    return [
        f"{packet}.{overload}"
        for packet in sorted(allow_list.ALLOWED)
        for overload in _overload_names(packet)
        if _dense_overload(packet, overload) is not None
    ]


def _overload_names(packet: str) -> list[str]:
    found = getattr(torch.ops.aten, packet, None)
    return found.overloads() if found is not None else []


def _dense_overload(packet: str, name: str) -> Any:
    """None for an overload that eager PyTorch code never brings below autograd."""
    if name not in _overload_names(packet):
        return None
    overload = getattr(getattr(torch.ops.aten, packet), name)
    if not torch._C._dispatch_has_kernel(overload.name()):
        return None
    if torch.Tag.generated in overload.tags:
        return None
    takes_out = any(argument.is_out for argument in overload._schema.arguments)
    if takes_out and (packet in allow_list.WITHOUT_OUT or "_backward" in packet):
        return None
    if any(str(item.type) not in ("Tensor", "List[Tensor]") for item in overload._schema.returns):
        return None
    has_kernel = torch._C._dispatch_has_kernel_for_dispatch_key
    return overload if any(has_kernel(overload.name(), key) for key in _DENSE_KERNEL_KEYS) else None


def _parameter(argument: Any) -> Parameter:
    kind, default = str(argument.real_type), argument.default_value
    # Schemas give these two enumerations' defaults as numbers.
    if default is not None and "ScalarType" in kind:
        default = {4: torch.int64}[default]
    elif default is not None and "MemoryFormat" in kind:
        default = {0: torch.contiguous_format}[default]
    return Parameter(
        name=argument.name,
        type=kind,
        keyword_only=argument.kwarg_only,
        has_default=argument.has_default_value(),
        default=default,
        written=argument.alias_info is not None and argument.alias_info.is_write,
        is_out=argument.is_out,
    )


def _operand_indices(argument: Argument) -> list[int]:
    items = argument if isinstance(argument, tuple) else (argument,)
    return [item.index for item in items if isinstance(item, Operand)]
