"""Compiles a block of calls into a runner that gives the bits of running them one by one.

`recipes` guesses native instructions for a step and `proof` compares them with its kernel.
`memory` places the intermediates, and `runner` lines up `stages`: tapes and kernel calls.
A long stretch of `tile_steps`, which `tile_phases` finds, goes to a `tiled_runner` and `tile_loop`.
"""

from farpoint.site.compiler.memory import arena
from farpoint.site.compiler.proof import sample_bytes, warm_up
from farpoint.site.compiler.runner import Runner
from farpoint.site.compiler.stages import StepFailed
from farpoint.site.compiler.tile_loop import Declined, sum_sample_bytes
from farpoint.site.compiler.tile_phases import stretches
from farpoint.site.compiler.tile_steps import tile_step
from farpoint.site.compiler.tiled_runner import TiledRunner
from farpoint.site.kernels.block import Block
from farpoint.wire.layout import Layout

__all__ = [
    "Declined",
    "Runner",
    "StepFailed",
    "TiledRunner",
    "compile_block",
    "compiling_bytes",
    "release_scratch",
    "stretches",
    "tile_step",
    "warm_up",
]


def compile_block(block: Block, layouts: tuple[Layout, ...], threads: int) -> Runner:
    """A runner for inputs that have `layouts`. PyTorch must be set to that many threads.

    The caller has checked that every operand lies inside its storage, since native steps do not.
    """
    return Runner(block, layouts, threads)


def compiling_bytes(block: Block) -> int:
    """The memory that `compile_block` may take for a while."""
    kernels = {step.kernel for step in block.steps}
    return max(*map(sample_bytes, kernels), *map(sum_sample_bytes, kernels))


def release_scratch() -> None:
    """Give back the memory that runners keep between runs."""
    arena.release()
