"""What a plan's program consists of: instructions, frees, fused runs and prepared transfers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from farpoint.site.compiler import Runner, TiledRunner
from farpoint.site.executor.definitions import Defined
from farpoint.site.executor.workspace import Workspace
from farpoint.site.kernels.block import Block
from farpoint.site.policy.labels import BlockRule
from farpoint.wire import instructions as ins
from farpoint.wire.frames import encode
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import interned, packed

_SPREAD_SENDS_MAX = 16
"""Credit is checked between pieces, so a session may pass it by this many of them."""


@dataclass(frozen=True, slots=True)
class Compiled:
    runner: Runner | TiledRunner
    rule: BlockRule


@dataclass(slots=True, eq=False)
class Fused:
    """A run of calls. Whenever it cannot run as one, its instructions run one by one."""

    block: Block
    calls: list[ins.Call]
    definitions: Mapping[int, Defined]
    one_by_one: list["Item"]
    held_count: int
    """The plan's. Lower slots name the same cells at most replays."""
    bound_count: int
    """Lower slots name the session's own objects, whose memory a block must not reuse."""
    written: frozenset[int]
    freed_inputs: list[int]
    output_layouts: list[Layout]
    random: bool
    workspaces: list[Workspace]
    is_tiled: bool = False
    """Whether it is a stretch for one loop over tiles."""
    input_layouts: list[Layout | None] | None = None
    compiled: Compiled | None = None
    """For inputs with `input_layouts`."""
    parts: list["Item"] | None = None
    """What runs in its place, once its labels have needed a value that it computes."""
    apart: dict[tuple[int, ...], list["Item"]] = field(default_factory=dict)
    """What runs in its place while these of its inputs are on disk."""


@dataclass(slots=True)
class Spread:
    """Consecutive sends of one value."""

    sends: list[ins.Send]
    layout: Layout
    description: bytes
    """The encoded layout in which it travels."""

    @classmethod
    def of(cls, send: ins.Send) -> "Spread":
        return cls([send], interned(send.layout), encode(packed(send.layout)))


@dataclass(slots=True)
class Intake:
    """A receive, with its layout encoded as its parcels must give it."""

    result: int
    layout: Layout
    description: bytes
    source: str
    ticket: int

    @classmethod
    def of(cls, receive: ins.Receive) -> "Intake":
        layout, source = interned(receive.layout), receive.source
        return cls(receive.result, layout, encode(layout), source, receive.ticket)


Item = ins.Instruction | Fused | Spread | Intake


def reads_and_results(item: Item) -> tuple[Sequence[int], Sequence[int]]:
    """The slots that it reads, writes or frees, and those that it creates."""
    if isinstance(item, ins.Call):
        return item.operands, item.results
    if isinstance(item, int):
        return [item], ()
    if isinstance(item, ins.Upload | ins.Receive | Intake | ins.SaveGenerator):
        return (), [item.result]
    assert not isinstance(item, Fused)
    return ins.ids_named(item.sends[0] if isinstance(item, Spread) else item), ()


def with_transfers(program: list[Item]) -> list[Item]:
    joined: list[Item] = []
    for item in program:
        last = joined[-1] if joined else None
        if isinstance(item, ins.Receive):
            joined.append(Intake.of(item))
        elif not isinstance(item, ins.Send):
            joined.append(item)
        elif isinstance(last, Spread) and _may_join(last.sends, item):
            last.sends.append(item)
        else:
            joined.append(Spread.of(item))
    return joined


def _may_join(sends: list[ins.Send], send: ins.Send) -> bool:
    """Only a value that is sent straight from its storage, since the gate is asked for each."""
    first = sends[0]
    is_same = (first.operand, first.offset, first.layout) == (
        send.operand,
        send.offset,
        send.layout,
    )
    return is_same and send.layout == packed(send.layout) and len(sends) < _SPREAD_SENDS_MAX
