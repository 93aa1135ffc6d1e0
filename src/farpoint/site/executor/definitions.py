"""A signature as a session has defined it: a kernel and its label rule, or why there is none."""

import contextlib
import functools
from dataclasses import dataclass

import msgspec

from farpoint import errors
from farpoint.site.executor.host import Host
from farpoint.site.executor.waiting import Waiting
from farpoint.site.executor.workspace import Workspace
from farpoint.site.kernels.kernels import Kernel, prepare
from farpoint.site.policy.labels import Rule, rule_for
from farpoint.wire import operations
from farpoint.wire.limits import DEFINITIONS_MAX, MIB
from farpoint.wire.signature import Signature

_TRIED_AHEAD_BYTES_MAX = 32 * MIB
"""A larger trial waits for its call, which shows that the session has the memory."""


@dataclass(frozen=True, slots=True)
class Runnable:
    kernel: Kernel
    rule: Rule
    name: str
    written: tuple[int, ...]
    random: bool
    workspace: Workspace | None = None


@dataclass(frozen=True, slots=True)
class Refused:
    reason: str
    name: str
    written: tuple[int, ...] | None
    """None if unknown: then a call poisons all its operands."""
    random: bool


Defined = Runnable | Refused


@functools.lru_cache(maxsize=DEFINITIONS_MAX)
def define(encoded: bytes) -> Defined:
    try:
        kernel = prepare(encoded)
    except Exception as error:
        return _refuse(encoded, str(error))
    operation, rule = kernel.operation, rule_for(kernel)
    workspace = Workspace.of(kernel)
    return Runnable(kernel, rule, operation.name, kernel.written, operation.random, workspace)


def try_ahead(defined: Defined, threads: int, host: Host) -> Waiting[None]:
    """Get a risky signature's verdict while the executor is free for other work."""
    if isinstance(defined, Refused) or not (kernel := defined.kernel).needs_trial:
        return
    size_bytes = kernel.result_bytes + sum(layout.span_bytes for layout in kernel.operands)

    def ask() -> None:
        with contextlib.suppress(errors.OperationFailed):  # The call will say so.
            kernel.stand_trial(threads)

    if size_bytes <= _TRIED_AHEAD_BYTES_MAX:
        yield host.offload(ask).done


def _refuse(encoded: bytes, reason: str) -> Refused:
    try:
        signature = msgspec.msgpack.decode(encoded, type=Signature)
        operation = operations.lookup(signature.operation)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, errors.FarpointError):
        return Refused(reason, "an operation", None, True)
    return Refused(reason, operation.name, operation.written(signature.arguments), operation.random)
