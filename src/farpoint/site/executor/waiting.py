"""How a session's generator gives up its executor."""

from collections.abc import Callable, Generator
from typing import TypeVar

T = TypeVar("T")
Wait = Callable[[], bool]
"""What a session yields when it cannot go on: it is resumed once this is true."""
Waiting = Generator[Wait, None, T]


def at_once() -> bool:
    """For a session whose turn is over, and that waits for nothing."""
    return True
