"""Turns a valid call into calls with bad indices, sizes, strides, types and options."""

import math

import torch

from farpoint.wire.operations import lookup
from tests.operations.calls import snapshot, tensors_in

INTEGERS = (0, 1, -1, 2, -7, 100, 2**31 - 1, 2**32 + 1, 2**62, 2**63 - 1, -(2**63))
FLOATS = (0.0, -1.0, 0.01, 7.5, 1e30, math.inf, math.nan)
_ELEMENTS_MAX = 1 << 15
_TYPES = (
    *(torch.float64, torch.float16, torch.bfloat16, torch.bfloat16, torch.complex64),
    *(torch.int64, torch.int64, torch.int32, torch.int8, torch.uint8, torch.bool),
)
_EDGES = {
    "int": (0, 1, -1, -1, 2**32 - 1),
    "float": (0.0, 0.5, 1.0, -1.0),
    "number": (0, 0, 0.0, 1, -1, 0.5),
    "ScalarType": _TYPES,
}
"""Options at which kernels take a short cut, or divide."""


def single_mutations(call):
    """Functions that each give one changed call, so that only those wanted are built."""
    mutations = []
    for parameter in lookup(call.name).parameters:
        value = call.arguments.get(parameter.name, parameter.default)
        for note, make in _changes(value, parameter.type):
            mutations.append(
                lambda key=parameter.name, note=note, make=make: call.changed(
                    f"{key}:{note}", **{key: make()}
                )
            )
    sizes = {size for tensor in tensors_in(call.arguments) for size in tensor.shape}
    for old in sorted(sizes):
        for new in (0, 1, old + 1):
            mutations.append(lambda old=old, new=new: _resize_everywhere(call, old, new))
    for dtype in (torch.float64, torch.float16, torch.int64, torch.int8, torch.bool):
        mutations.append(lambda dtype=dtype: _retype_everywhere(call, dtype))
    for dtype in (torch.int32, torch.int64):
        for swap in (False, True):
            mutations.append(
                lambda dtype=dtype, swap=swap: _overflowing_division(call, dtype, swap)
            )
    return mutations


def with_odd_values(call, chance):
    """The call with odd values strewn over its operands, as a function of a record can do."""
    if dtype := chance.choice([None, None, torch.float64, torch.float16]):
        call = _retype_everywhere(call, dtype)
    return _strewn(call, chance)


def _strewn(call, chance):
    def strew(tensor):
        tensor = snapshot(tensor)
        span = tensor.untyped_storage().nbytes() // tensor.element_size()
        flat = tensor.as_strided((span,), (1,))
        flat = flat.view(torch.uint8) if flat.dtype == torch.bool else flat
        if flat.is_floating_point() or flat.is_complex():
            limits = torch.finfo(flat.dtype)
            odd = [*FLOATS, -math.inf, 1.0, 2.0, limits.max, limits.min, limits.tiny / 4, 2.0**63]
        else:
            limits = torch.iinfo(flat.dtype)
            odd = [each for each in (*INTEGERS, 3, limits.min) if limits.min <= each <= limits.max]
        odd, share = chance.sample(odd, chance.randint(1, 3)), chance.choice([0, 0.1, 0.5, 1])
        places = [at for at in range(span) if chance.random() < share]
        wide = torch.float64 if type(odd[0]) is float else torch.int64
        flat[places] = torch.tensor(chance.choices(odd, k=len(places)), dtype=wide).to(flat.dtype)
        return tensor

    return call.map_tensors(strew).changed("all:odd values")


def with_all_changed(call, chance):
    """The call with other types, sizes, options and values at once, and mostly still valid."""
    if dtype := chance.choice([None, *_TYPES]):
        call = _retype_everywhere(call, dtype)
    sizes = sorted({size for tensor in tensors_in(call.arguments) for size in tensor.shape})
    if chance.random() < 0.5 and len(sizes) <= 4:
        # Libraries take over from PyTorch's own loops at some size.
        for old in sizes[::-1]:
            new = old + chance.choice([16, 32])
            shapes = (tensor.shape for tensor in tensors_in(call.arguments))
            counts = (math.prod(new if size == old else size for size in each) for each in shapes)
            if old > 1 and chance.random() < 0.7 and max(counts) <= _ELEMENTS_MAX:
                call = _resize_everywhere(call, old, new)
    share = chance.choice([0.2, 0.5, 1])
    for parameter in lookup(call.name).parameters:
        value = call.arguments.get(parameter.name, parameter.default)
        kind = parameter.type.removeprefix("Optional[").removesuffix("]")
        options = (not value,) if kind == "bool" else _EDGES.get(kind)
        if options and not isinstance(value, torch.Tensor) and chance.random() < share:
            option = chance.choice(options)
            call = call.changed(f"{parameter.name}:{option}", **{parameter.name: option})
    if chance.random() < 0.3:
        call = call.map_tensors(_least).changed("all:least")
    elif chance.random() < 0.5:
        call = _strewn(call, chance)
    return call


def _least(tensor):
    if tensor.is_floating_point() or tensor.is_complex() or tensor.dtype == torch.bool:
        return tensor
    return torch.full_like(tensor, torch.iinfo(tensor.dtype).min)


def _overflowing_division(call, dtype, swap):
    """The least integer and -1, whose quotient stops the processor as a zero divisor does."""
    pair = [torch.iinfo(dtype).min, -1][:: -1 if swap else 1]
    numbers = {"self": pair[0], "other": pair[1]}
    arguments = {
        key: torch.full(value.shape, numbers.get(key, 0), dtype=dtype)
        if isinstance(value, torch.Tensor)
        else numbers.get(key, value)
        for key, value in call.arguments.items()
    }
    return call.changed(f"all:{pair}", **arguments)


def _resize_everywhere(call, old, new):
    def resized(value):
        if isinstance(value, torch.Tensor):
            return _reshaped(value, [new if size == old else size for size in value.shape])
        if isinstance(value, list):
            return [resized(item) for item in value]
        return new if type(value) is int and value == old else value

    arguments = {key: resized(value) for key, value in call.arguments.items()}
    return call.changed(f"all:size {old}->{new}", **arguments)


def _retype_everywhere(call, dtype):
    retyped = call.map_tensors(lambda t: t.to(dtype) if t.is_floating_point() else t)
    return retyped.changed(f"all:{dtype}")


def _changes(value, kind):
    if kind.startswith("Optional["):
        if value is not None:
            yield "None", lambda: None
        kind = kind[9:-1]
    if isinstance(value, torch.Tensor):
        yield from _tensor_changes(value)
    elif isinstance(value, list):
        yield from _list_changes(value, kind[5:-1])
    else:
        for other in _other_values(value, kind):
            yield str(other)[:20], lambda other=other: other


def _other_values(value, kind):
    near = (value - 1, value + 1) if type(value) is int else ()
    if kind == "Tensor" and value is None:
        return (torch.ones(1), torch.ones(3), torch.ones(0), torch.tensor([100]))
    return {
        "int": INTEGERS + near,
        "float": FLOATS,
        "number": (0, -1, -(2**63), 2**40, -0.5, math.nan, math.inf),
        "Tensor": (0, -1, math.nan),
        "bool": (not value,),
        "str": ("", "sum", "mean", "floor", "trunc", "U", "complete", "gelsd"),
        "ScalarType": (torch.bool, torch.int8, torch.float64, torch.complex64),
        "MemoryFormat": (torch.channels_last,),
        "List[int]": ([], [0], [-1], [100]),
    }.get(kind, ())


def _list_changes(items, kind):
    yield "empty", list
    yield "shorter", lambda: items[:-1]
    yield "longer", lambda: items + (items[-1:] or [1])
    yield "reversed", lambda: items[::-1]
    if kind == "int":
        for number in INTEGERS:
            yield f"all {number}", lambda number=number: [number] * len(items)
    for position in sorted({0, 1, len(items) - 1} & set(range(len(items)))):
        for note, make in _changes(items[position], kind):
            yield (
                f"[{position}] {note}",
                lambda at=position, make=make: [*items[:at], make(), *items[at + 1 :]],
            )


def _reshaped(tensor, shape):
    """Its values, repeated as needed, so that indices stay plausible."""
    values = tensor.flatten() if tensor.numel() else tensor.new_zeros(1)
    return values[torch.arange(math.prod(shape)) % len(values)].reshape(shape)


def _tensor_changes(tensor):
    shape = list(tensor.shape)
    shapes = [[], [0], [1], shape[1:], shape[:-1], [1, *shape], [*shape, 2], [tensor.numel()]]
    for axis, size in enumerate(shape):
        sizes = {0, 1, max(size - 1, 0), size + 1, size * 5 + 16}
        shapes += [[*shape[:axis], other, *shape[axis + 1 :]] for other in sorted(sizes)]
    for other in dict.fromkeys(map(tuple, shapes)):
        if other != tensor.shape:
            yield f"shape {other}", lambda other=other: _reshaped(tensor, other)
    for note, change in _STRIDE_CHANGES.items():
        yield note, lambda change=change: change(tensor)
    for dtype in (torch.float64, torch.bfloat16, torch.int64, torch.int32, torch.uint8):
        yield str(dtype), lambda dtype=dtype: tensor.real.to(dtype)
    for number in _bad_values(tensor):
        for place in ("first", "last", "every"):
            yield f"value {place} {number}", lambda n=number, p=place: _with_value(tensor, p, n)


def _channels_last(tensor):
    return tensor.movedim(1, -1).contiguous().movedim(-1, 1) if tensor.dim() > 2 else tensor


def _column_major(tensor):
    axes = list(reversed(range(tensor.dim())))
    return tensor.permute(axes).contiguous().permute(axes)


_STRIDE_CHANGES = {
    "strides 0": lambda t: t.as_strided(t.shape, [0] * t.dim()),
    "strides 1": lambda t: _reshaped(t, [sum(t.shape) + 1]).as_strided(t.shape, [1] * t.dim()),
    "strides gapped": lambda t: torch.stack([t, t], -1)[..., 0],
    "strides row-major": lambda t: t.contiguous(),
    "strides column-major": _column_major,
    "strides channels-last": _channels_last,
    "strides huge on axes of 1": lambda t: t.as_strided(
        t.shape,
        [2**31 if size == 1 else step for size, step in zip(t.shape, t.stride(), strict=True)],
    ),
}


def _bad_values(tensor):
    if not tensor.numel():
        return ()
    if tensor.dtype == torch.bool:
        return (0, 1, 2, 255)
    if tensor.is_floating_point() or tensor.is_complex():
        return (math.nan, math.inf, -1e30)
    limits = torch.iinfo(tensor.dtype)
    numbers = (-1, 0, int(tensor.long().max()) + 1, 5000, -5000, 2**32 + 1, limits.min, limits.max)
    return [number for number in numbers if limits.min <= number <= limits.max]


def _with_value(tensor, place, number):
    changed = snapshot(tensor)
    span = changed.untyped_storage().nbytes() // changed.element_size()
    flat = changed.as_strided((span,), (1,))
    flat = flat.view(torch.uint8) if flat.dtype == torch.bool else flat
    part = {"first": flat[:1], "last": flat[-1:], "every": flat}[place]
    part.copy_(torch.tensor(number, dtype=flat.dtype if flat.dtype == torch.uint64 else None))
    return changed
