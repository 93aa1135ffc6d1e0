"""Well-typed nonsense for an executor: a real session's instructions, mutated, beside a bystander.

Whatever comes, the site must answer with errors or end that one session, keep its books, and
show nothing of the bystander's.
"""

import collections
import functools
import math
import random
import typing

import msgspec
import torch

import farpoint as fp
from farpoint.client import generators
from farpoint.wire import frames
from farpoint.wire import instructions as ins
from farpoint.wire.layout import COUNT_MAX, ITEM_BYTES, Layout
from farpoint.wire.limits import MIB
from farpoint.wire.replies import Failure
from tests.simulation import checkers
from tests.simulation.raw import RawStream
from tests.simulation.world import World

_SECRET = 12345.678
_LAST_REQUEST = 1 << 40
_KINDS = [kind for kind in typing.get_args(ins.Instruction) if kind is not int]
_INTEGERS = (0, 1, 2, 3, 4, 8, 16, 63, 64, -1, -4, 2**31, 2**40, 2**62, 2**63 - 1, -(2**63))
_FLOATS = (0.0, -1.0, 0.5, 1e300, float("inf"), float("nan"))
_TEXTS = ("", "a", "b", "d", "../d", "\0", "é" * 200, "0" * 32)
_decode = frames.Decoder(list[ins.Instruction])


@functools.cache
def _honest_instructions():
    """What a session sends to site "a" for a program that uses every kind of instruction."""
    sent = []

    def send(message, send):
        command = frames.Decoder(ins.Command)(message)
        if isinstance(command, ins.Batch):
            sent.extend(_decode(command.instructions))
        send(message)

    with World() as world:
        world.patch(generators, "seed_for_a_session", lambda: 0)
        ada = world.connect("bob")
        stream = ada.stream("a")
        stream.caller.send = functools.partial(send, send=stream.caller.send)
        _use_everything(ada)
    return sent


def _use_everything(client):
    site, here, there = client.site("a"), client.device("a"), client.device("b")
    x = torch.arange(16.0).view(4, 4).to(here)
    state = torch.zeros(4, 4, device=here)

    @fp.plan
    def step(batch, row, factor):
        state.add_(batch.to(here) @ x * factor + torch.rand_like(x))
        return (state[row].relu() + 1).to(there).to(here) * 2

    for call in range(6):
        step(torch.full((4, 4), float(call)), call % 4, 0.5 + call).cpu()
    generator = torch.farpoint.get_rng_state(here)
    torch.farpoint.set_rng_state(generator, here)
    (x > 3).nonzero().cpu()
    site.save("d", {"x": x.t(), "y": x[1]}, overwrite=True)
    (site.dataset("d")["x"] + state).cpu()
    client.session.adopt(fp.share(x, lifetime_s=1))
    site.datasets()
    site.delete("d")
    client.session.synchronize()


def _mutated(value, rng, known):
    """A value of the same type, with one part changed. `known` has earlier values, by type."""
    if isinstance(value, Layout):
        return rng.choice(known[Layout]) if rng.random() < 0.3 else _layout(value, rng)
    if isinstance(value, msgspec.Struct) and value.__struct_fields__:
        name = rng.choice(value.__struct_fields__)
        changed = _mutated(getattr(value, name), rng, known)
        return msgspec.structs.replace(value, **{name: changed})
    if isinstance(value, dict) and value:
        key = rng.choice(list(value))
        return rng.choice([{}, {**value, key: _mutated(value[key], rng, known)}])
    if isinstance(value, list | tuple) and value:
        items, at = list(value), rng.randrange(len(value))
        changed = [_mutated(items[at], rng, known)]
        items[at : at + 1] = rng.choice([changed] * 4 + [[], [items[at]] * 2, [rng.choice(items)]])
        return type(value)(items)
    if isinstance(value, bytes):
        at = rng.randrange(len(value) + 1)
        return value[:at] + rng.choice([b"", rng.randbytes(1) + value[at + 1 :], value])
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        near = value + rng.choice((-4, -1, 1, 4))
        return rng.choice([near, near, rng.choice(known[int]), rng.choice(_INTEGERS), ins.Input(0)])
    return rng.choice(_FLOATS if isinstance(value, float) else _TEXTS)


def _layout(layout, rng):
    rank = rng.choice((len(layout.shape), rng.randrange(4)))
    extents = (0, 1, 1, 2, 4, 4, 5, 2**20, 2**31, 2**62)
    shape, stride = (tuple(rng.choices(extents, k=rank)) for _ in range(2))
    if 0 in shape and math.prod(filter(None, shape)) > COUNT_MAX:
        # That would not decode, so it becomes the largest that does.
        shape = tuple(COUNT_MAX if at == shape.index(max(shape)) else 0 for at in range(rank))
    dtype = rng.choice([layout.dtype, rng.choice(list(ITEM_BYTES))])
    return rng.choice(
        [
            Layout(dtype, shape, stride),
            Layout(dtype, shape, (0,) * rank),
            _contiguous(dtype, shape),
            Layout(dtype, layout.shape, layout.stride, rng.random() < 0.5, rng.random() < 0.5),
        ]
    )


def _contiguous(dtype, shape):
    """Strides past the wire's limit cannot be built, so they stop at it."""
    strides = (math.prod(max(size, 1) for size in shape[axis + 1 :]) for axis in range(len(shape)))
    return Layout(dtype, shape, tuple(min(stride, COUNT_MAX) for stride in strides))


def _is_well_typed(instruction):
    try:
        _decode(frames.encode([instruction]))
    except (fp.FarpointError, OverflowError):
        return False
    return True


def _nonsense(rng):
    honest = _honest_instructions()
    known = {
        int: [item.result for item in honest if hasattr(item, "result")] + list(range(40)),
        Layout: [item.layout for item in honest if hasattr(item, "layout")],
    }
    instructions = list(honest)
    for _ in range(rng.choice((1, 2, 4, 12))):
        # By kind first, so that a plan's one registration is hit as often as the many calls.
        kind = rng.choice(_KINDS)
        places = [at for at, item in enumerate(instructions) if type(item) is kind]
        at = rng.choice(places or range(len(instructions)))
        way = rng.random()
        if way < 0.7 and _is_well_typed(changed := _mutated(instructions[at], rng, known)):
            if isinstance(changed, ins.Upload) and changed.layout.span_bytes < MIB and way < 0.4:
                changed.data = rng.randbytes(changed.layout.span_bytes)
            instructions[at] = changed
        elif way < 0.85:
            instructions.insert(rng.randrange(len(instructions)), instructions[at])
        else:
            del instructions[at]
    return instructions


def run_seed(seed):
    rng = random.Random(seed)
    instructions = _nonsense(rng)
    with World(seed, sessions_per_executor=64, session_memory_bytes=4 * MIB) as world:
        ada, raw = world.connect("ada"), RawStream(world, "a")
        secrets = [torch.full((4, 4), _SECRET, device=ada.device("a")) for _ in range(20)]
        ada.session.synchronize()
        del secrets[::2]
        raw.send(*instructions, ins.Mark(_LAST_REQUEST))
        _answer_receives(world, raw, instructions, rng)
        world.wait(lambda: raw.failure or _LAST_REQUEST in raw.answers)
        _check_books(world.sites["a"])
        if torch.tensor(_SECRET).numpy().tobytes() in frames.encode(raw.replies):
            raise checkers.WrongData("a session was shown another's memory")
        checkers.check_result(secrets[0].cpu(), torch.full((4, 4), _SECRET), False)
        outcome = "ended" if raw.failure else "survived"
        raw.caller.close()
    return collections.Counter({outcome: 1, "answers": len(raw.answers)})


def _answer_receives(world, raw, instructions, rng):
    """Nobody sends to this stream, so its receives are cancelled, before or while it waits."""
    world.run(rng.choice((0, 0.3)))
    bodies = (item.instructions for item in instructions if isinstance(item, ins.Register))
    everything = [*instructions, *(item for body in bodies for item in body)]
    for source in sorted({item.source for item in everything if isinstance(item, ins.Receive)}):
        cancel = ins.Cancel(source, None, Failure("ObjectLost", "nobody sends"))
        raw.caller.send(frames.encode(cancel))


def _check_books(site):
    for session in site.sessions.values():
        heap = session.heap
        charged_bytes = sum(cell.charged_bytes for cell in heap.cells.values())
        if charged_bytes != heap.size_bytes or not 0 <= heap.size_bytes <= heap.quota_bytes:
            raise checkers.WrongBooks(f"{heap.size_bytes} in the books, {charged_bytes} in cells")
        for cell in heap.cells.values():
            held_bytes = cell.tensor.untyped_storage().nbytes()
            if cell.writable and not cell.size_bytes <= held_bytes <= cell.charged_bytes:
                raise checkers.WrongBooks(f"{held_bytes} are held and {cell.charged_bytes} charged")
