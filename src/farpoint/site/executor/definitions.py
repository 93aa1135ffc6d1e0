"""A signature as a session has defined it: a kernel and its label rule, or why there is none."""

import contextlib
import functools
import weakref
from dataclasses import dataclass

import msgspec

from farpoint import errors
from farpoint.site.executor.heap import Heap
from farpoint.site.executor.host import Host
from farpoint.site.executor.waiting import Waiting
from farpoint.site.executor.workspace import Workspace
from farpoint.site.kernels.kernels import SMALL_SIGNATURE_BYTES_MAX, Kernel, prepare
from farpoint.site.policy.labels import Rule, rule_for
from farpoint.wire import operations
from farpoint.wire.limits import (
    DEFINITIONS_MAX,
    KIB,
    MESSAGE_CHARACTERS_MAX,
    MIB,
    SIGNATURE_BYTES_MAX,
)
from farpoint.wire.signature import Signature

_TRIED_AHEAD_BYTES_MAX = 32 * MIB
"""A larger trial waits for its call, which shows that the session has the memory."""
_KEPT_BYTES, _KEPT_BYTES_A_BYTE = 2 * KIB, 24
"""About what is kept for a signature: so much, and so much more for each of its bytes."""
_UNCHARGED_BYTES = 128 * MIB
"""It counts as the executor's own, and holds a full table of ordinary signatures."""


@dataclass(frozen=True, slots=True)
class Runnable:
    kernel: Kernel
    rule: Rule
    name: str
    written: tuple[int, ...]
    random: bool
    workspace: Workspace | None = None


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Refused:
    reason: str
    name: str
    written: tuple[int, ...] | None
    """None if unknown: then a call poisons all its operands."""
    random: bool


Defined = Runnable | Refused


class Signatures:
    """Charges a session for its signatures as long as anything keeps them: its table, a plan or a
    cache."""

    def __init__(self, heap: Heap) -> None:
        self._heap = heap
        self._kept: dict[int, weakref.ref[object]] = {}
        self._kept_bytes = self._charged_bytes = 0

    def define(self, encoded: bytes) -> Defined:
        defined = define(encoded)
        owner = defined.kernel if isinstance(defined, Runnable) else defined
        if (key := id(owner)) not in self._kept:
            size_bytes = _KEPT_BYTES + _KEPT_BYTES_A_BYTE * len(encoded)
            if isinstance(defined, Refused) and defined.written is None:
                size_bytes = _KEPT_BYTES + len(defined.reason)
            self._kept_bytes += size_bytes
            self._kept[key] = weakref.ref(owner, lambda _: self._release(key, size_bytes))
        due_bytes = max(self._kept_bytes - _UNCHARGED_BYTES, 0)
        self._heap.other_bytes += due_bytes - self._charged_bytes
        self._charged_bytes = due_bytes
        if due_bytes > self._heap.quota_bytes:
            raise errors.QuotaExceeded("the session's signatures pass its memory quota")
        return defined

    def _release(self, key: int, size_bytes: int) -> None:
        """Any thread may call it, so the heap hears at the next definition."""
        del self._kept[key]
        self._kept_bytes -= size_bytes


def define(encoded: bytes) -> Defined:
    if len(encoded) > SIGNATURE_BYTES_MAX:
        reason = f"its signature passes {SIGNATURE_BYTES_MAX} bytes: use fewer tensors in one call"
        return Refused(reason, "an operation", None, True)
    is_small = len(encoded) <= SMALL_SIGNATURE_BYTES_MAX
    return (_define_small if is_small else _define)(encoded)


def _define(encoded: bytes) -> Defined:
    try:
        kernel = prepare(encoded)
    except Exception as error:
        return _refuse(encoded, str(error)[:MESSAGE_CHARACTERS_MAX])
    operation, rule = kernel.operation, rule_for(kernel)
    workspace = Workspace.of(kernel)
    return Runnable(kernel, rule, operation.name, kernel.written, operation.random, workspace)


_define_small = functools.lru_cache(DEFINITIONS_MAX)(_define)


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
