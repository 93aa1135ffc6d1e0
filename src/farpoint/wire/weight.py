"""Bounds the memory that a message takes once it is decoded, without decoding it.

An empty list is one byte of MessagePack and 56 of Python, and the types bound each list but not
how many there are. So a long message's values are counted first.
"""

from farpoint.errors import QuotaExceeded

_SLOT_BYTES, _OBJECT_BYTES, _CONTAINER_BYTES = 8, 32, 56
_GROWTH_MAX = _SLOT_BYTES + _CONTAINER_BYTES
"""The most that one byte can weigh."""

# By a value's first byte: how many more it has, or how many give its length or its count.
_FIXED = {0xCA: 4, 0xCB: 8, 0xCC: 1, 0xCD: 2, 0xCE: 4, 0xCF: 8, 0xD0: 1, 0xD1: 2, 0xD2: 4, 0xD3: 8}
_FIXED |= {0xD4: 2, 0xD5: 3, 0xD6: 5, 0xD7: 9, 0xD8: 17}
_FIXED |= {0xA0 + length: length for length in range(32)}
_STRINGS = {0xC4: 1, 0xC5: 2, 0xC6: 4, 0xD9: 1, 0xDA: 2, 0xDB: 4}
_EXTENSIONS = {0xC7: 1, 0xC8: 2, 0xC9: 4}
_CONTAINERS = {0xDC: 2, 0xDD: 4, 0xDE: 2, 0xDF: 4}
_SHORT_CONTAINERS = range(0x80, 0xA0)


def check_weight(encoded: bytes | memoryview, bytes_max: int) -> None:
    """Raises unless its objects fit in that much. Strings' and binaries' own bytes are extra."""
    end = len(encoded)
    if end * _GROWTH_MAX <= bytes_max:
        return
    at = weight_bytes = 0
    while at < end and weight_bytes <= bytes_max:
        first = encoded[at]
        at += 1
        weight_bytes += _SLOT_BYTES
        if first < _SHORT_CONTAINERS.start:
            continue
        if first in _SHORT_CONTAINERS or first in _CONTAINERS:
            at += _CONTAINERS.get(first, 0)
            weight_bytes += _CONTAINER_BYTES
            continue
        weight_bytes += _OBJECT_BYTES
        if width := _STRINGS.get(first) or _EXTENSIONS.get(first):
            at += width + (first in _EXTENSIONS) + int.from_bytes(encoded[at : at + width])
        else:
            at += _FIXED.get(first, 0)
    if weight_bytes > bytes_max:
        raise QuotaExceeded(f"a message of {end} bytes would take over {bytes_max} once decoded")
