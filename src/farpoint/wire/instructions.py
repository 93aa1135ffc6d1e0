"""What a client asks of a site, in stream order. Batches and plans share these instructions.

A bare integer frees the object with that id. In a plan, ids are slot numbers.
"""

from collections.abc import Sequence
from typing import Annotated

import msgspec

from farpoint.wire.layout import Count, Layout
from farpoint.wire.limits import NAME_CHARACTERS_MAX
from farpoint.wire.replies import Failure

Name = Annotated[str, msgspec.Meta(max_length=NAME_CHARACTERS_MAX)]


class Input(msgspec.Struct, frozen=True, gc=False):
    """In a plan: the replay's value with this index, as a scalar or added to a byte offset."""

    index: Count
    plus: int = 0


class _Instruction(msgspec.Struct, array_like=True, gc=False):
    pass


class Define(_Instruction, tag=0):
    """Give an encoded `Signature` a number."""

    number: Count
    signature: bytes


class Forget(_Instruction, tag=1):
    """Empty the table of signatures. Registered plans keep theirs."""


class Call(_Instruction, tag=2):
    """Run an operation, with one result id for each layout among its signature's results."""

    definition: Count
    operands: list[int]
    offsets: list[int | Input]
    scalars: list[int | float | Input]
    results: list[int]


class Measure(_Instruction, tag=3):
    """Run a call whose shapes depend on values, and answer with its results' layouts."""

    request: Count
    call: Call


class Upload(_Instruction, tag=4):
    """Create a storage from the client's bytes. A large one comes in pieces, in order."""

    result: int
    layout: Layout
    data: bytes
    start: Count = 0


class Fetch(_Instruction, tag=5):
    request: Count
    operand: int
    offset: Count
    layout: Layout


class Send(_Instruction, tag=6):
    """Pass a value to the researcher's stream at another site."""

    operand: int
    offset: int | Input
    layout: Layout
    site: Name
    stream: Name
    ticket: Count
    """Pairs a send with its receive. In a plan it counts from the replay's first ticket."""


class Receive(_Instruction, tag=7):
    """Expect a value. Only reading it waits. Tickets rise along a stream."""

    result: int
    layout: Layout
    source: Name
    """The sending stream."""
    ticket: Count


class Seed(_Instruction, tag=8):
    """Seed the session's generator, which is poisoned until then."""

    seed: int | None
    """None poisons it again."""


class Mark(_Instruction, tag=9):
    """Answer once all earlier work is complete, receives included. It blocks nothing."""

    request: Count


class SaveGenerator(_Instruction, tag=18):
    """Create a storage that holds the generator's state."""

    result: int


class LoadGenerator(_Instruction, tag=19):
    operand: int


PlanInstruction = Call | Upload | Send | Receive | Seed | SaveGenerator | LoadGenerator


class Register(_Instruction, tag=10):
    """Store a plan, as an object with the id `result`.

    Slots count from 0: first the `held` ones, then the `passed` ones, then one for each of
    `uploads`. Higher slots are intermediates. A held or passed slot that the plan creates is an
    output; if its id exists already, the old value is replaced.
    """

    result: int
    held: Count
    passed: Count
    uploads: list[Layout]
    instructions: list[PlanInstruction]
    spent: list[int] = []
    """Passed slots whose ids are freed after each replay, so that their memory may go earlier."""


class Replay(_Instruction, tag=11):
    """Run a plan. All its ids differ from each other."""

    plan: int
    held: tuple[int, ...] | None
    """The ids that seldom change. None repeats those of the plan's last replay."""
    passed: list[int]
    uploads: list[bytes]
    values: list[int | float]
    first_ticket: Count
    replaced: list[int] = []
    """Ids that were dropped before it. Held outputs may take over their memory."""


class Field(msgspec.Struct, array_like=True):
    operand: int
    offset: Count
    layout: Layout


class Save(_Instruction, tag=12):
    request: Count
    name: Name
    fields: dict[Name, Field]
    overwrite: bool
    stamp: float = 0.0
    """The latest reading of the site's clock that the client had. It orders writes of a name."""
    began_at: float = 0.0
    """What that clock read, at the least, when the client's call began."""


class Open(_Instruction, tag=13):
    """Open a dataset. Its fields take the ids from `first_result` on."""

    request: Count
    name: Name
    first_result: int
    revision: Name | None = None


class Catalogue(_Instruction, tag=14):
    """List the datasets and grants that the researcher has, and the session's usage."""

    request: Count


class Delete(_Instruction, tag=15):
    request: Count
    name: Name
    stamp: float = 0.0
    began_at: float = 0.0


class Share(_Instruction, tag=16):
    request: Count
    field: Field
    to: Name | None
    lifetime_s: float


class Adopt(_Instruction, tag=17):
    request: Count
    token: Name
    result: int


class OpenPrivate(_Instruction, tag=25):
    """Open a dataset for sums alone. The id `result` holds it, and none of its values."""

    request: Count
    name: Name
    result: int
    revision: Name | None = None


class Sum(_Instruction, tag=26):
    """Sum a function of one record over rows. It is answered once charged, before it runs.

    The calls name slots: first the `fields`, then the `captured` ids, then intermediates.
    """

    request: Count
    dataset: int
    fields: list[Name]
    captured: list[int]
    copied: list[int]
    """The captured slots that the function may write, since each record gets a copy."""
    calls: list[Call]
    output: int
    """The slot of the vector that is summed."""
    rows: bytes
    """Little-endian, in 64 bits each."""
    clip: float | None
    noise: float
    result: int


DatasetRequest = Save | Open | OpenPrivate | Catalogue | Delete
Request = Measure | Fetch | Mark | DatasetRequest | Share | Adopt | Sum
Instruction = int | Define | Forget | Register | Replay | PlanInstruction | Request


class Batch(msgspec.Struct, array_like=True, tag=0):
    """Each instruction takes the next position in the stream; the first has position 1."""

    instructions: msgspec.Raw
    """An encoded `list[Instruction]`. A backlog stays encoded, which keeps it small."""


class Cancel(msgspec.Struct, array_like=True, tag=1):
    """Fail the receive with this ticket, or with None all from `source`, ahead of the stream."""

    source: Name
    ticket: int | None
    failure: Failure


Command = Batch | Cancel
CANCEL_PREFIX = msgspec.msgpack.encode(Cancel("", None, Failure("", "")))[:2]
"""The length and the tag, by which a door knows one without decoding every command."""


def ids_named(instruction: Instruction) -> Sequence[int]:
    """The ids that an instruction reads, writes or creates. A replay must have its `held`."""
    match instruction:
        case Call():
            return instruction.operands + instruction.results
        case Measure():
            return ids_named(instruction.call)
        case Replay():
            assert instruction.held is not None
            return [instruction.plan, *instruction.held, *instruction.passed]
        case Fetch() | Send() | LoadGenerator():
            return [instruction.operand]
        case Upload() | Receive() | SaveGenerator() | Register() | Adopt() | OpenPrivate():
            return [instruction.result]
        case Save():
            return [field.operand for field in instruction.fields.values()]
        case Sum():
            return [instruction.dataset, *instruction.captured, instruction.result]
        case Share():
            return [instruction.field.operand]
    # A client holds a dataset's ids only once the site has executed its `Open`.
    return []
