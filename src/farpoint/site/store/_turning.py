"""Puts a view whose rows lie among each other, as a transposed field's do, in row-major order.

Each part of the result needs some of every part of the source. So the source is read once, and what
each of its parts gives to each part of the result waits as a tile in a scratch file.
"""

import math
from collections.abc import Callable, Iterator, Sequence

import torch
import xxhash
from msgspec.structs import replace

from farpoint.errors import OperationFailed
from farpoint.site.store._folder import Incoming
from farpoint.wire import tensors
from farpoint.wire.layout import Layout

_Box = tuple[range, ...]
"""Positions along each axis."""


def turned_pieces(
    layout: Layout, read: Callable[[Layout, int], torch.Tensor], scratch: Incoming, bytes_max: int
) -> Iterator[torch.Tensor]:
    """`read` gives the view with that layout, at that many bytes from the start of this one."""

    def part(box: _Box) -> Layout:
        return replace(layout, shape=tuple(map(len, box)))

    whole, axes = tuple(map(range, layout.shape)), range(len(layout.shape))
    items_max = bytes_max // layout.item_bytes
    results = list(_cut(whole, axes, lambda box: math.prod(map(len, box)) <= items_max))
    tiles: dict[_Box, list[tuple[_Box, int, int]]] = {each: [] for each in results}
    by_stride, end = sorted(axes, key=lambda axis: -layout.stride[axis]), 0
    for source in _cut(whole, by_stride, lambda box: part(box).span_bytes <= bytes_max):
        first = sum(each.start * step for each, step in zip(source, layout.stride, strict=True))
        values = read(part(source), first * layout.item_bytes)
        for result in results:
            if all(tile := tuple(map(_overlap, source, result))):
                copy = values[_inside(source, tile)].clone(memory_format=torch.contiguous_format)
                scratch.write(end, content := tensors.memory(copy))
                tiles[result].append((tile, end, xxhash.xxh3_64_intdigest(content)))
                end += len(content)
    for result, found in tiles.items():
        piece = tensors.allocate(Layout.contiguous(layout.dtype, part(result).shape))
        for tile, offset, checksum in found:
            copy = tensors.allocate(Layout.contiguous(layout.dtype, part(tile).shape))
            scratch.read(offset, content := tensors.memory(copy))
            if xxhash.xxh3_64_intdigest(content) != checksum:
                raise OperationFailed(
                    "a withdrawal cancelled the save, or a disk damaged it: try again"
                )
            piece[_inside(result, tile)] = copy
        yield piece


def _cut(box: _Box, axes: Sequence[int], fits: Callable[[_Box], bool]) -> Iterator[_Box]:
    """Halve the first of these axes that can be, until the parts fit. They come in order."""
    if fits(box):
        yield box
        return
    axis = next(each for each in axes if len(box[each]) > 1)
    middle = len(box[axis]) // 2
    for half in (box[axis][:middle], box[axis][middle:]):
        yield from _cut((*box[:axis], half, *box[axis + 1 :]), axes, fits)


def _overlap(one: range, other: range) -> range:
    return range(max(one.start, other.start), min(one.stop, other.stop))


def _inside(outer: _Box, inner: _Box) -> tuple[slice, ...]:
    pairs = zip(outer, inner, strict=True)
    return tuple(slice(each.start - whole.start, each.stop - whole.start) for whole, each in pairs)
