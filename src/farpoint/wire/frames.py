"""Frames: a four-byte length, then one MessagePack value."""

import struct
from typing import Annotated, Generic, TypeVar

import msgspec

from farpoint.errors import ProtocolError
from farpoint.wire.activity import Activity
from farpoint.wire.layout import Count
from farpoint.wire.limits import FLOWS_MAX, NAME_CHARACTERS_MAX
from farpoint.wire.replies import Failure

T = TypeVar("T")
StreamId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$", max_length=32)]
_Name = Annotated[str, msgspec.Meta(max_length=NAME_CHARACTERS_MAX)]
NO_BYTES = memoryview(b"")
_HEADER = struct.Struct(">I")
_HEADER_BYTES = _HEADER.size
# MessagePack's "bin 8" of length 0, and its "bin 32".
_EMPTY_BINARY = b"\xc4\x00"
_BINARY_32, _BINARY_HEADER = 0xC6, struct.Struct(">BI")
_ARRAY_32 = 0xDD
_LAYOUT_BYTES_MAX = 2048
_SECONDS_MAX = 1e12
_PART_BYTES_MIN = 4096

encode = msgspec.msgpack.Encoder().encode
_encode_into = msgspec.msgpack.Encoder().encode_into


class _Frame(msgspec.Struct, array_like=True, gc=False):
    pass


class Hello(_Frame, tag=0):
    """The caller's first frame. Its form, like a refusal's, is the same in every version."""

    version: int
    request: msgspec.Raw
    """An encoded `Opening`."""


class Opening(msgspec.Struct, array_like=True):
    stream: StreamId
    attempt: Count
    """Rises with each connection, so that only the newest is served."""
    incarnation: str | None
    """None opens a stream. Otherwise it resumes one, at that run of the site only."""
    ack: Count
    threads: Count
    predecessor: StreamId | None = None
    """The stream that this one replaces. It ends first, so that no save of its lands later."""


class Refusal(_Frame, tag=1):
    """The stream is over for good. It also answers `Close`."""

    failure: Failure


class Beat(_Frame, tag=2):
    """From the site, on accepting a connection and then twice a second."""

    stamp: float
    ack: Count
    lease_left_s: float
    incarnation: str
    link_sharers: Annotated[float, msgspec.Meta(ge=1, le=1 << 32)] = 1
    """About how many sessions are sending to other sites at a time. A thin link counts more."""
    activity: Activity | None = None
    """The researcher's. A peer gets none."""
    allowance_bytes: Count | None = None
    """While the site's link is full: the longest message that may come without a grant."""
    is_link_scarce: bool = False
    """Whether parcels for the site are worth compressing."""
    held_flows: Annotated[tuple[Count, ...], msgspec.Meta(max_length=FLOWS_MAX)] = ()
    """A peer's flows whose receivers wait for room. They begin no further message."""


class Renew(_Frame, tag=3):
    """Echoes a beat. The lease runs from when this was written, so a delay extends nothing."""

    stamp: float
    ack: Count
    age_s: Annotated[float, msgspec.Meta(ge=0, le=_SECONDS_MAX)] = 0
    """At least this long had passed since the stamp."""


class Chunk(_Frame, tag=4):
    """A numbered piece of a message. Every `ack` counts the chunks received the other way."""

    number: Count
    ack: Count
    is_last: bool
    wants_ack: bool
    """Otherwise it is acknowledged by the next chunk, beat or renewal."""
    flow: Count
    """Each session that sends over a link between sites has its own. A client's stream has one."""
    payload: memoryview


class Ack(_Frame, tag=5):
    ack: Count


class Urgent(_Frame, tag=6):
    """Frees that pass waiting chunks, and are lost with their connection."""

    payload: bytes
    """An encoded `list[UrgentFree]`."""


UrgentFree = tuple[int, int]
"""An id, and the position of its last use, after which the site frees it."""


class Close(_Frame, tag=7):
    pass


class Stamp(_Frame, tag=8):
    """The sender's clock, from which the receiver learns how long the network's queue is."""

    sent_at: Annotated[float, msgspec.Meta(ge=-_SECONDS_MAX, le=_SECONDS_MAX)]
    wants_echo: bool


class Echo(_Frame, tag=9):
    """The last stamp's time in queues, and the bytes that have come since the last echo."""

    queue_s: Annotated[float, msgspec.Meta(ge=0, le=4 * _SECONDS_MAX)]
    size_bytes: Count


class Want(_Frame, tag=10):
    """Asks for grants of so many more bytes, sent or not. Zero withdraws all of the flow's."""

    flow: Count
    researcher: _Name
    """Read only from a site."""
    size_bytes: Count


class Grant(_Frame, tag=11):
    flow: Count
    size_bytes: Count


class Parcel(msgspec.Struct, array_like=True, gc=False):
    """The message from site to site: a piece of a transfer's value, or why there is none."""

    researcher: _Name
    stream: _Name
    source: _Name
    ticket: int
    layout: Annotated[bytes, msgspec.Meta(max_length=_LAYOUT_BYTES_MAX)]
    """An encoded `Layout`. It is only compared with the one that the receiver expects."""
    failure: Failure | None
    start: int
    planes: Annotated[int, msgspec.Meta(ge=0, le=16)]
    """How many byte planes the data was compressed in. With none it is as it was."""
    data: memoryview


class Decoder(Generic[T]):
    """Decodes untrusted bytes to a type, or raises `ProtocolError`."""

    def __init__(self, kind: object) -> None:
        self._decode = msgspec.msgpack.Decoder(kind).decode

    def __call__(self, data: bytes | memoryview | msgspec.Raw) -> T:
        try:
            value: T = self._decode(data)
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError, OverflowError) as error:
            raise ProtocolError(f"malformed message: {error}") from None
        return value


CallerFrame = Hello | Renew | Chunk | Ack | Urgent | Close | Stamp | Echo | Want
SiteFrame = Refusal | Beat | Chunk | Ack | Stamp | Echo | Grant
decode_caller_frame: Decoder[CallerFrame] = Decoder(CallerFrame)
decode_site_frame: Decoder[SiteFrame] = Decoder(SiteFrame)
decode_opening: Decoder[Opening] = Decoder(Opening)
decode_parcel: Decoder[Parcel] = Decoder(Parcel)


def raw(value: object) -> msgspec.Raw:
    return msgspec.Raw(encode(value))


def array_of(count: int, items: bytes | bytearray) -> bytes:
    """An encoded list, from its encoded items."""
    return _BINARY_HEADER.pack(_ARRAY_32, count) + items


def framed(value: object) -> bytearray:
    data = bytearray(_HEADER_BYTES)
    _encode_into(value, data, _HEADER_BYTES)
    _HEADER.pack_into(data, 0, len(data) - _HEADER_BYTES)
    return data


def lead(value: object, size_bytes: int) -> bytes:
    """What goes before so many bytes to make them the last field of `value`, which is `NO_BYTES`.

    So bulk data can be addressed and passed on without being copied.
    """
    encoded = encode(value)
    assert encoded.endswith(_EMPTY_BINARY)
    return encoded[: -len(_EMPTY_BINARY)] + _BINARY_HEADER.pack(_BINARY_32, size_bytes)


def framed_lead(value: object, size_bytes: int) -> bytes:
    encoded = lead(value, size_bytes)
    return _HEADER.pack(len(encoded) + size_bytes) + encoded


class FrameReader(Generic[T]):
    """Turns bytes, split anywhere, into frames. Only a frame that was split is copied, once."""

    def __init__(self, decode: Decoder[T], frame_bytes_max: int) -> None:
        self._decode = decode
        self._frame_bytes_max = frame_bytes_max
        self._cut_header = b""
        self._parts: list[memoryview] = []
        self._missing_bytes = 0

    @property
    def is_inside_frame(self) -> bool:
        return bool(self._missing_bytes or self._cut_header)

    def feed(self, data: bytes) -> list[T]:
        if self._cut_header:
            data, self._cut_header = self._cut_header + data, b""
        view, total, frames = memoryview(data), len(data), []
        if start := self._missing_bytes:
            self._parts.append(view[:start])
            if start > total:
                self._missing_bytes -= total
                if len(self._parts[-2]) + total < _PART_BYTES_MIN:
                    # Or a frame that trickles in would take far more memory than it has bytes.
                    self._parts[-2:] = [memoryview(b"".join(self._parts[-2:]))]
                return []
            parts, self._parts, self._missing_bytes = self._parts, [], 0
            frames.append(self._decode(b"".join(parts)))
        while start < total:
            body = start + _HEADER_BYTES
            if body > total:
                self._cut_header = data[start:]
                break
            (size,) = _HEADER.unpack_from(data, start)
            if size > self._frame_bytes_max:
                raise ProtocolError(
                    f"a frame of {size} bytes passes the limit of {self._frame_bytes_max}"
                )
            start = body + size
            if start > total:
                self._parts, self._missing_bytes = [view[body:]], start - total
                break
            frames.append(self._decode(view[body:start]))
        return frames
