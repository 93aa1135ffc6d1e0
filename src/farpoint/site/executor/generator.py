"""Each session's random generator. Kernels draw from the process's, so sessions take turns."""

import struct
from typing import ClassVar

import torch

from farpoint.errors import OperationFailed
from farpoint.wire.replies import Failure

_POSITION = struct.Struct("=8xi4xQ")
"""In a state: the draws left until its words are renewed, plus one, and the next word's index."""
_WORDS = 624


class Generator:
    _installed: ClassVar["Generator | None"] = None

    def __init__(self, unseeded: Failure | None) -> None:
        self.failure: Failure | None = unseeded
        self._state = torch.Generator().get_state()

    def install(self) -> torch.Generator:
        """Make this the generator that kernels draw from."""
        shared, installed = torch.default_generator, Generator._installed
        if installed is not self:
            if installed:
                installed._state = shared.get_state()
            shared.set_state(self._state)
            Generator._installed = self
        return shared

    def load(self, state: torch.Tensor) -> None:
        """PyTorch bounds both numbers but not their sum, and would draw from other memory."""
        left, index = _POSITION.unpack_from(state.numpy().data)
        if left - 1 + index > _WORDS:
            raise OperationFailed("this is no generator's state: use one from `get_rng_state`")
        self.install().set_state(state)
