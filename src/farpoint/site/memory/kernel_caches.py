"""How many generated kernels an executor's libraries may keep.

oneDNN keeps the code of its latest kernels, and PyTorch their descriptions. Neither says how much
memory that takes, so the count is chosen to keep it a small part of the session's quota.
"""

from farpoint.wire.limits import KIB

_KERNEL_BYTES = 64 * KIB
_QUOTA_PARTS = 64
_KERNELS_MIN, _KERNELS_MAX = 256, 1024
"""The most is the libraries' own default."""
_VARIABLES = ("ONEDNN_PRIMITIVE_CACHE_CAPACITY", "LRU_CACHE_CAPACITY")


def environment(quota_bytes: int) -> dict[str, str]:
    """For a process that has not yet loaded PyTorch."""
    count = min(max(quota_bytes // _QUOTA_PARTS // _KERNEL_BYTES, _KERNELS_MIN), _KERNELS_MAX)
    return dict.fromkeys(_VARIABLES, str(count))
