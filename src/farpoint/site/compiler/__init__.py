"""Compiles a block of calls into a runner that gives the bits of running them one by one."""

from farpoint.site.block import Block
from farpoint.site.compiler.runner import Runner, StepFailed
from farpoint.wire.layout import Layout

__all__ = ["Runner", "StepFailed", "compile_block", "release_scratch"]


def compile_block(block: Block, layouts: tuple[Layout, ...], threads: int) -> Runner:
    """A runner for inputs that have `layouts`, to be run with that many threads."""
    return Runner(block)


def release_scratch() -> None:
    """Give back the memory that runners keep between runs. These runners keep none."""
