"""The messages between a site's door and its executors.

`Deliver` and `Arrive` keep their order. The other orders may pass those that wait at the door.
"""

import msgspec

from farpoint.wire.activity import Activity
from farpoint.wire.frames import Decoder
from farpoint.wire.limits import COMMAND_BYTES_MAX, MESSAGE_BYTES_MAX, MIB
from farpoint.wire.replies import Failure, Usage

PIPE_FRAME_BYTES_MAX = MESSAGE_BYTES_MAX + COMMAND_BYTES_MAX
FORK_MESSAGE_BYTES_MAX = 64
DOOR_PRIORITY = 10
"""Leases and all traffic pass the one door, so it runs this far ahead of the executors."""
PULSE_S = 1.0
DRAINED_EVERY_BYTES = 8 * MIB
_NOTHING = Usage()


class _Message(msgspec.Struct, array_like=True, gc=False):
    pass


class Fork(_Message, tag=40):
    """To the fork server, with the new executor's end of its pipe. The answer is its process id."""

    slot: int | None
    """None asks for the keeper."""
    recovers: bool = False
    """For the site's first keeper."""


class ForkSum(_Message, tag=41):
    """Like `Fork`, for the process of one sum, whose pipe leads to the executor that asked."""


class Begin(_Message, tag=0):
    stream: str
    researcher: str
    threads: int
    other_sessions: Usage = _NOTHING
    """What the researcher's other sessions at the site hold."""


class Deliver(_Message, tag=1):
    """An encoded `Command` from the session's client."""

    stream: str
    command: memoryview
    received_at: float
    """By the door's clock, which orders the saves and deletes of all sessions."""


class Free(_Message, tag=21):
    """The payload of an `Urgent` frame."""

    stream: str
    frees: memoryview


class Arrive(_Message, tag=2):
    """An encoded `Parcel` from another site."""

    stream: str
    parcel: memoryview


class Drained(_Message, tag=3):
    """This much more of the session's output has left the door."""

    stream: str
    size_bytes: int


class Credit(_Message, tag=22):
    """The session's part of what its researcher may have waiting, in each direction."""

    stream: str
    size_bytes: int


class Compress(_Message, tag=20):
    """A link bounds the session's transfers, so it should compress them for a while."""

    stream: str
    until: float


class End(_Message, tag=4):
    stream: str


class Stop(_Message, tag=5):
    """Finish the saves that are under way, and exit."""


class Ready(_Message, tag=6):
    refusal: str | None = None
    """Why the executor cannot serve, in which case it exits."""


class Output(_Message, tag=7):
    stream: str
    replies: memoryview | None
    """An encoded `list[Reply]` for the client."""
    consumed_bytes: int
    """The size of all the commands that no longer wait in the executor."""
    position: int
    objects: int
    size_bytes: int


class Destination(_Message):
    site: str
    stream: str
    ticket: int


class Transfer(_Message, tag=8):
    """An encoded `Parcel` for the door to carry to other sites. It is addressed to the first."""

    stream: str
    destinations: list[Destination]
    parcel: memoryview


class Overflowing(_Message, tag=31):
    """So many bytes of the session's parcels wait for room, and these senders should pause."""

    stream: str
    size_bytes: int
    sources: list[str]


class Ended(_Message, tag=9):
    """The session's objects are free, and its executor will exit. It has a failure if the
    executor ended it."""

    stream: str
    failure: Failure | None


class Pulse(_Message, tag=30):
    """The executor is alive, whether or not it is in a kernel."""

    slot: int
    activity: dict[str, Activity] = {}
    """What each researcher has added since the last pulse."""


SessionOrder = Deliver | Free | Arrive | Drained | Credit | Compress | End
Order = Begin | SessionOrder | Stop
Report = Ready | Pulse | Output | Transfer | Overflowing | Ended
decode_order: Decoder[Order] = Decoder(Order)
decode_report: Decoder[Report] = Decoder(Report)
