"""Lets a site's executors share the outcomes of checks that depend on a signature alone.

The table is in memory that a forked process shares with its parent. It holds digests of a question
and its answer together, so it needs no lock: a torn or overwritten entry matches nothing.
"""

import functools
import hashlib
import mmap
from collections.abc import Callable
from typing import Concatenate, ParamSpec

import msgspec

from farpoint.site.kernels.kernels import Kernel

P = ParamSpec("P")
_ENTRIES, _DIGEST_BYTES = 1 << 16, 16

_table: mmap.mmap | None = None


def share_with_children() -> None:
    """Until this is called, nothing is remembered."""
    global _table
    _table = mmap.mmap(-1, _ENTRIES * _DIGEST_BYTES)


def remembered(
    check: Callable[Concatenate[Kernel, P], bool],
) -> Callable[Concatenate[Kernel, P], bool]:
    """For a function of a kernel and of plain values, with no effect that its callers need."""

    @functools.wraps(check)
    def look_up(kernel: Kernel, /, *args: P.args, **kwargs: P.kwargs) -> bool:
        if _table is None:
            return check(kernel, *args, **kwargs)
        question = msgspec.msgpack.encode((check.__qualname__, kernel.signature, args, kwargs))
        digest = hashlib.blake2b(question).digest()
        no, yes = digest[:_DIGEST_BYTES], digest[_DIGEST_BYTES : 2 * _DIGEST_BYTES]
        start = int.from_bytes(digest[-4:]) % _ENTRIES * _DIGEST_BYTES
        if (found := _table[start : start + _DIGEST_BYTES]) in (no, yes):
            return found == yes
        verdict = check(kernel, *args, **kwargs)
        _table[start : start + _DIGEST_BYTES] = yes if verdict else no
        return verdict

    return look_up
