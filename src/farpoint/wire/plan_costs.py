"""What a site charges for a registered plan. A client keeps its plans within the allowance."""

from collections.abc import Iterable

from farpoint.wire.limits import KIB, MIB

KEPT_UPLOAD_BYTES_MAX = 4 * KIB
"""A site may keep the tensor of an upload of this size for the next replay."""
_INSTRUCTION_BYTES = 512
_NUMBER_BYTES, _NUMBERS_AN_INSTRUCTION = 128, 16
"""A call's slots and scalars beyond that many are charged apart, as are the held slots."""
_QUOTA_SHARE, _ALLOWANCE_BYTES_MIN = 4, 4 * MIB


def allowance_bytes(quota_bytes: int) -> int:
    """What a session's plans may take on top of its quota, so that they crowd out nothing."""
    return max(quota_bytes // _QUOTA_SHARE, _ALLOWANCE_BYTES_MIN)


def charge_bytes(instructions: int, held: int, lengths: Iterable[int]) -> int:
    """Without uploaded bytes. `lengths` count each call's slots, offsets and scalars."""
    numbers = held + sum(max(each - _NUMBERS_AN_INSTRUCTION, 0) for each in lengths)
    return _INSTRUCTION_BYTES * (instructions + 1) + _NUMBER_BYTES * numbers
