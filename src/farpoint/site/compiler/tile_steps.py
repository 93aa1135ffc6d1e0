"""Which calls a tile loop can take, and the tape's instruction for each."""

import functools
import math
from typing import NamedTuple

from farpoint.site.compiler import maps, proof, recipes, tape
from farpoint.site.compiler.recipe import LARGE_BYTES_MAX, Call, Recipe, destinations
from farpoint.site.kernels.kernels import KERNELS_CACHED_MAX, Kernel
from farpoint.wire.layout import Layout

ELEMENTS_MIN = 1 << 14
SUMS = ("sum", "mean")


class TileMap(NamedTuple):
    """An elementwise call."""

    whole: Layout
    dense: Kernel
    """The call itself, or the one that results once its first operand is spread over a tile."""

    def recipe(self, offsets: tuple[int, ...], threads: int) -> Recipe | None:
        recipe = proof.proven(self.dense, offsets, threads)
        return recipe if recipe and recipe.elements else None


class TileSum(NamedTuple):
    """A sum or a mean over all axes, or over all but the channels. PyTorch adds up each run of
    elements in a cascade, and then the runs."""

    whole: Layout
    batches: int
    channels: int
    is_mean: bool

    def run_elements(self, threads: int) -> int:
        if self.channels == 1:
            return maps.thread_share(self.whole.elements, threads)
        return self.whole.elements // (self.batches * self.channels)

    def fits(self, threads: int) -> bool:
        """Whether no tile and no thread's share has parts of two runs."""
        run, share = self.run_elements(threads), maps.thread_share(self.whole.elements, threads)
        return run == share or not (share % run or run % tape.TILE_ELEMENTS)


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def tile_step(kernel: Kernel, threads: int) -> TileMap | TileSum | None:
    """A guess, which is cheap. It has yet to be compared with the kernel."""
    packet = kernel.operation.packet.removesuffix("_")
    if not tape.supports(threads) or not kernel.operands or kernel.signature.switches:
        return None
    try:
        if packet in SUMS:
            found = _sum(kernel)
            return found if found and found.fits(threads) else None
        return _map(kernel, packet) if packet in maps.PACKETS else None
    except Exception:  # The kernel refuses this call, and will say why when it runs.
        return None


def _map(kernel: Kernel, packet: str) -> TileMap | None:
    whole, first = destinations(kernel)[0], kernel.operands[0]
    if whole.elements < ELEMENTS_MIN:
        return None
    # Only the dense call is proven, so this call must add no product that could be rounded apart.
    may_spread = packet.endswith("_backward") or (
        packet in maps.ARITHMETIC and maps.rounds_once(Call(kernel))
    )
    if not recipes.guesses(kernel) and may_spread and first.span_bytes == first.item_bytes:
        if kernel.written or first.dtype != whole.dtype or packet in maps.BY_EXP:
            return None
        kernel = proof.reshaped(kernel, [whole, *kernel.operands[1:]], whole)
    guesses = recipes.guesses(kernel)
    return TileMap(whole, kernel) if guesses and guesses[0].elements else None


def _sum(kernel: Kernel) -> TileSum | None:
    (whole,), call = kernel.operands, Call(kernel)
    if call.dtypes != {"float32"} or not kernel.results or whole.is_signed or not whole.is_dense:
        return None
    if whole.elements < ELEMENTS_MIN or whole.span_bytes > LARGE_BYTES_MAX:
        return None
    is_mean = call.packet == "mean"
    if call.destination.elements == 1:
        return TileSum(whole, 1, 1, is_mean)
    summed = {axis % len(whole.shape) for axis in call.arguments["dim"]}
    kept = [axis for axis, size in enumerate(whole.shape) if axis not in summed and size > 1]
    batches, channels = math.prod(whole.shape[: kept[0]]), call.destination.elements
    is_together = math.prod(whole.shape[kept[0] : kept[-1] + 1]) == channels
    if not (is_together and whole.is_contiguous() and call.destination.is_contiguous()):
        return None
    return TileSum(whole, batches, channels, is_mean)
