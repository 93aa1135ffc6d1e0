"""Whether a site has the memory for a replay that departs from the order of issue.

Sending ahead, uploading ahead and freeing late all keep values together that op by op never meet.
So a replay does those only if all that it makes fits well within what its site has to spare.
"""

import functools
import itertools
from collections import Counter
from collections.abc import Iterable

import numpy as np

from farpoint.client.plans.matching.trace import NO_DEFINITION, Integers, Other, Outline, Trace
from farpoint.client.transport.storage import Storage
from farpoint.client.transport.stream import Definition, Stream
from farpoint.wire import frames, limits
from farpoint.wire import instructions as ins
from farpoint.wire.signature import Signature

_SPARE_SHARE = 2
"""The rest is for kernels' workspace, and for what the site has not reported yet."""

_decode_signature: frames.Decoder[Signature] = frames.Decoder(Signature)


def fits(stream: Stream, size_bytes: int) -> bool:
    return size_bytes <= stream.spare_bytes // _SPARE_SHARE


def sizes_by_stream(storages: Iterable[Storage]) -> dict[Stream, int]:
    sizes: Counter[Stream] = Counter()
    for storage in storages:
        sizes[storage.place.stream] += storage.size_bytes
    return sizes


def may_keep(sizes: dict[Stream, int]) -> bool:
    """Whether new values would fit beside these, were they dropped and kept a little longer.

    A dataset is charged to no session, so no more counts than the session holds.
    """
    return all(
        it.quota_bytes <= 2 * it.spare_bytes or fits(it, size_bytes)
        for it, size_bytes in sizes.items()
    )


def ahead_bytes(trace: Trace) -> int:
    """An upload's first piece takes the room for all."""
    uploads = (held.instruction for held in trace.ahead)
    return sum(it.layout.span_bytes for it in uploads if type(it) is ins.Upload and not it.start)


def peak_bytes(trace: Trace, order: Integers) -> int:
    """The most that its own values take at once. An empty `order` is that of issue."""
    outline, count = trace.outline, len(trace.outline.rows)
    turns = np.argsort(order) if len(order) else np.arange(count)
    used_at = np.repeat(turns, outline.rows[:, 1] + outline.rows[:, 3])
    last_used_at = np.where(trace.is_output, count - 1, 0)
    np.maximum.at(last_used_at, outline.slots, used_at)
    sizes, made = _sizes(outline), outline.is_created
    changes = np.bincount(used_at[outline.firsts[made]], sizes, count + 1)
    changes -= np.bincount(last_used_at[made] + 1, sizes, count + 1)
    return int(np.cumsum(changes).max())


def _sizes(outline: Outline) -> list[float]:
    """Of the slots that it creates, in their order. Their sum may pass 64 bits."""
    of_calls = {number: _result_bytes(each) for number, each in outline.definitions.items()}
    others = map(_made_bytes, outline.others)
    keys = outline.rows[:, 0].tolist()
    sizes = (next(others) if key == NO_DEFINITION else of_calls[key] for key in keys)
    return list(map(float, itertools.chain.from_iterable(sizes)))


@functools.lru_cache(maxsize=4096)
def _result_bytes(definition: Definition) -> tuple[int, ...]:
    results = _decode_signature(definition.signature).results or ()
    return tuple(each.span_bytes for each in results if each is not None)


def _made_bytes(other: Other) -> tuple[int, ...]:
    if isinstance(other, ins.Upload | ins.Receive):
        return (other.layout.span_bytes,)
    return (limits.GENERATOR_STATE_BYTES,) if isinstance(other, ins.SaveGenerator) else ()
