"""Lossless compression of a parcel's bytes.

The elements' first bytes go together, then their second bytes, and so on. A float's exponent then
has a plane to itself, with few distinct values. Each parcel is compressed alone, so its length
depends on nothing but the value that the gate released.
"""

import numpy as np
import zstandard

from farpoint.errors import ProtocolError
from farpoint.wire.limits import KIB, VALUE_PIECE_BYTES

_BYTES_MIN = KIB
_KEPT_MAX = 0.97
# Repeats in numbers are mostly chance, so a tiny table of them is both faster and shorter.
_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6, window_log=17
)


def compress(data: memoryview, planes: int) -> bytes | None:
    """`planes` is the size of an element. Gives None if too little would be saved."""
    if len(data) < _BYTES_MIN or len(data) % planes:
        return None
    stream = zstandard.ZstdCompressor(compression_params=_PARAMETERS).compressobj(len(data))
    parts = []
    for plane in np.frombuffer(data, np.uint8).reshape(-1, planes).T:
        # A block for each plane, since a block has one code for all its bytes.
        parts += [stream.compress(plane.tobytes()), stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)]
    compressed = b"".join([*parts, stream.flush()])
    return compressed if len(compressed) <= _KEPT_MAX * len(data) else None


def decompress(data: memoryview, planes: int) -> memoryview:
    try:
        size_bytes = zstandard.frame_content_size(data)
        if not 0 < size_bytes <= VALUE_PIECE_BYTES or size_bytes % planes:
            raise ProtocolError(f"a compressed parcel claims {size_bytes} bytes")
        by_plane = np.frombuffer(zstandard.ZstdDecompressor().decompress(data), np.uint8)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"a compressed parcel is damaged: {error}") from None
    return np.stack(list(by_plane.reshape(planes, -1)), axis=1).reshape(-1).data
