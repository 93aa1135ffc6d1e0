"""What one site's door sends another's."""

import msgspec

from farpoint.errors import ProtocolError, QuotaExceeded
from farpoint.wire import frames
from farpoint.wire.instructions import Name
from farpoint.wire.limits import KIB, VALUE_PIECE_BYTES
from farpoint.wire.replies import Failure

_HEADER_BYTES_MAX = 48 * KIB
"""Of a parcel: its names, its layout and any failure."""
BYTES_MAX = VALUE_PIECE_BYTES + _HEADER_BYTES_MAX


class Posted(msgspec.Struct, array_like=True, gc=False, tag=0):
    expires_at: float
    """When the lease of the session that sent it ends, by the sending door's clock."""
    parcel: memoryview


class Recall(msgspec.Struct, array_like=True, gc=False, tag=1):
    """Nobody will read the parcels of this source that wait for their session."""

    researcher: Name
    stream: Name
    source: Name


decode: frames.Decoder[Posted | Recall] = frames.Decoder(Posted | Recall)


def lead(parcel: frames.Parcel, size_bytes: int, expires_at: float) -> bytes:
    """What goes before so many bytes to post them as the parcel's data."""
    header = frames.lead(parcel, size_bytes)
    return frames.lead(Posted(expires_at, frames.NO_BYTES), len(header) + size_bytes) + header


def refused(parcel: frames.Parcel, message: str) -> bytes:
    """An encoded parcel that fails this one's transfer for want of room."""
    failure = Failure.of(QuotaExceeded, message)
    return frames.encode(msgspec.structs.replace(parcel, data=frames.NO_BYTES, failure=failure))


def unpack(posted: Posted) -> frames.Parcel:
    parcel = frames.decode_parcel(posted.parcel)
    if len(posted.parcel) - len(parcel.data) > _HEADER_BYTES_MAX:
        raise ProtocolError(f"a parcel's header passes the limit of {_HEADER_BYTES_MAX} bytes")
    return parcel
