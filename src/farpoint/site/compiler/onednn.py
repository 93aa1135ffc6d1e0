"""The oneDNN inside PyTorch, through its C interface.

PyTorch describes, looks up and allocates for a primitive at every call. Here that is done once,
and a tape only hands the primitive its addresses. It is the same code, so it gives the same bits.
"""

import ctypes
import enum
import functools
import weakref
from array import array
from collections.abc import Collection, Mapping, Sequence
from typing import Any

from farpoint.site.compiler import copies, symbols, tape
from farpoint.site.compiler.recipe import Call, Operand
from farpoint.site.compiler.tape import Instruction, Place, Returns
from farpoint.wire.layout import Layout

_DIRECTIONS = ("forward", "backward_data", "backward_weights")
_OPERATIONS = (
    *(f"{kind}_{way}" for kind in ("convolution", "deconvolution") for way in _DIRECTIONS),
    *(f"{kind}_{way}" for kind in ("eltwise", "lstm") for way in ("forward", "backward")),
    "reorder",
)
_RETURN_TYPES: dict[str, Any] = {
    "memory_desc_get_size": ctypes.c_size_t,
    "primitive_desc_query_md": ctypes.c_void_p,
    "version": ctypes.POINTER(ctypes.c_int),
}
_FUNCTIONS = (
    *(f"{operation}_primitive_desc_create" for operation in _OPERATIONS),
    *(f"{kind}_create" for kind in ("engine", "stream", "primitive_attr", "memory", "primitive")),
    *(f"{kind}_destroy" for kind in ("memory", "memory_desc", "primitive", "primitive_desc")),
    *(f"memory_desc_{verb}" for verb in ("create_with_strides", "create_with_tag", "equal")),
    *("memory_set_data_handle", "primitive_attr_set_scratchpad_mode", "primitive_execute"),
    *_RETURN_TYPES,
)
_MAJOR_VERSION = 3
_CPU = _IN_ORDER = _USERS_SCRATCHPAD = _ANY_FORMAT = 1
_FLOAT32, _ARGUMENT_QUERY, _AXES_MAX = 3, 255, 12
TRAINING = 64
PRIMITIVES_MAX = 4096
"""In one process. Each holds about 30 KB of generated code, which no quota counts."""


class Argument(enum.IntEnum):
    """As in `dnnl_types.h`. An LSTM's further operands of a kind have the next numbers."""

    SOURCE = 1
    RESULT = 17
    WEIGHTS = 33
    BIAS = 41
    WORKSPACE = 64
    SCRATCHPAD = 80
    GRADIENT = 128
    """Added to one of the others."""


class Unsupported(Exception):
    pass


@functools.cache
def _addresses() -> dict[str, int]:
    found = symbols.addresses([f"dnnl_{name}" for name in _FUNCTIONS])
    return {name.removeprefix("dnnl_"): address for name, address in found.items()}


@functools.cache
def is_available() -> bool:
    return bool(_addresses()) and _call("version")[0] == _MAJOR_VERSION


@functools.cache
def _function(name: str) -> Any:
    return ctypes.CFUNCTYPE(_RETURN_TYPES.get(name, ctypes.c_int))(_addresses()[name])


def _call(name: str, *arguments: object) -> Any:
    def converted(item: Any) -> object:
        if isinstance(item, list | tuple):
            return (ctypes.c_int64 * _AXES_MAX)(*item)
        return ctypes.c_float(item) if isinstance(item, float) else item

    return _function(name)(*map(converted, arguments))


class Handle:
    """One of oneDNN's objects, which ends with this one."""

    def __init__(self, kind: str, creator: str, *arguments: object) -> None:
        self._as_parameter_ = ctypes.c_void_p()
        if status := _call(creator, ctypes.byref(self._as_parameter_), *arguments):
            raise Unsupported(f"{creator} gave status {status}")
        self.address = self._as_parameter_.value or 0
        if f"{kind}_destroy" in _FUNCTIONS:
            weakref.finalize(self, _call, f"{kind}_destroy", self._as_parameter_).atexit = False


_primitives: "weakref.WeakSet[Handle]" = weakref.WeakSet()


def _new(kind: str, *arguments: object) -> Handle:
    return Handle(kind, f"{kind}_create", *arguments)


@functools.cache
def _context() -> tuple[Handle, Handle, Handle]:
    """An engine, its stream, and the attributes that PyTorch gives to every primitive."""
    engine, attributes = _new("engine", _CPU, ctypes.c_size_t(0)), _new("primitive_attr")
    _call("primitive_attr_set_scratchpad_mode", attributes, _USERS_SCRATCHPAD)
    return engine, _new("stream", engine, _IN_ORDER), attributes


def fixed(layout: Layout) -> Handle:
    arguments = len(layout.shape), layout.shape, _FLOAT32, layout.stride
    return Handle("memory_desc", "memory_desc_create_with_strides", *arguments)


def any_format(layout: Layout) -> Handle:
    """The primitive chooses how a tensor of this shape lies."""
    arguments = len(layout.shape), layout.shape, _FLOAT32, _ANY_FORMAT
    return Handle("memory_desc", "memory_desc_create_with_tag", *arguments)


def describe(operation: str, *arguments: object) -> Handle:
    """A primitive's descriptor. The arguments are those between the engine and the attributes."""
    engine, _, attributes = _context()
    creator = f"{operation}_primitive_desc_create"
    return Handle("primitive_desc", creator, engine, *arguments, attributes)


def format_of(description: Handle, argument: int) -> ctypes.c_void_p:
    """It lasts as long as the description."""
    return ctypes.c_void_p(_call("primitive_desc_query_md", description, _ARGUMENT_QUERY, argument))


def size_bytes(form: object) -> int:
    return int(_call("memory_desc_get_size", form))


class Sequencer:
    """Lists the instructions that run some primitives, and convert their operands."""

    def __init__(self, call: Call) -> None:
        self._call = call
        self.instructions: list[Instruction] = []
        self._converted: list[tuple[Operand, object, Place]] = []

    def run(
        self,
        description: Handle,
        reads: Mapping[int, Operand],
        writes: Mapping[int, Operand],
        opaque: Mapping[int, Place] | None = None,
        accumulated: Collection[int] = (),
    ) -> None:
        """The primitive adds to those of its results that are `accumulated`."""
        places, exports = dict(opaque or {}), []
        for argument, operand in reads.items():
            places[argument] = self._imported(operand, format_of(description, argument))
        with self._call.temporary_scratch():
            for argument, operand in writes.items():
                form, own = format_of(description, argument), fixed(operand.layout)
                places[argument] = operand.place
                if not _call("memory_desc_equal", form, own):
                    places[argument] = self._call.scratch(size_bytes(form))
                    exports.append((places[argument], form, operand.place, own))
                if argument in accumulated:
                    whole = Layout.contiguous("uint8", (size_bytes(form),))
                    self.instructions.append(
                        copies.clear(self._call, Operand(places[argument], whole))
                    )
            self._execute(description, places)
            for export in exports:
                self._reorder(*export)

    def _imported(self, operand: Operand, form: object) -> Place:
        """A gradient that two primitives read in one format is converted once."""
        for earlier, its_form, place in self._converted:
            if earlier == operand and _call("memory_desc_equal", form, its_form):
                return place
        place, layout = operand
        if not layout.is_dense:
            packed = Layout.contiguous(layout.dtype, layout.shape)
            place = self._call.scratch(packed.span_bytes)
            self.instructions.append(copies.strided(self._call, Operand(place, packed), operand))
            layout = packed
        if not _call("memory_desc_equal", form, own := fixed(layout)):
            self._reorder(place, own, place := self._call.scratch(size_bytes(form)), form)
        self._converted.append((operand, form, place))
        return place

    def _reorder(self, source: Place, source_form: object, to: Place, form: object) -> None:
        engine, _, attributes = _context()
        arguments = source_form, engine, form, engine, attributes
        description = Handle("primitive_desc", "reorder_primitive_desc_create", *arguments)
        self._execute(description, {Argument.SOURCE: source, Argument.RESULT: to})

    def _execute(self, description: Handle, places: Mapping[int, Place]) -> None:
        if len(_primitives) >= PRIMITIVES_MAX:
            raise Unsupported("too many primitives are prepared")
        (engine, stream, _), primitive = _context(), _new("primitive", description)
        _primitives.add(primitive)
        with self._call.temporary_scratch():
            if scratch_bytes := size_bytes(format_of(description, Argument.SCRATCHPAD)):
                places = {**places, Argument.SCRATCHPAD: self._call.scratch(scratch_bytes)}
        table = array("q")
        for argument, place in places.items():
            memory = _new("memory", format_of(description, argument), engine, None)
            table.extend((argument, memory.address))
            self._add("memory_set_data_handle", (memory.address, place))
            self._call.keep(memory)
        arguments = primitive.address, stream.address, len(places), tape.address(table)
        self._add("primitive_execute", arguments)
        self._call.keep(description, primitive, table)

    def _add(self, name: str, arguments: Sequence[int | Place]) -> None:
        self.instructions.append(tape.call(name, _addresses()[name], arguments, Returns.STATUS))
