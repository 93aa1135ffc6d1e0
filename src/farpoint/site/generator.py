"""Each session's random generator. Kernels draw from the process's, so sessions take turns."""

from typing import ClassVar, Protocol

import torch

from farpoint.wire.replies import Failure


class Shared(Protocol):
    def manual_seed(self, seed: int, /) -> object: ...

    def get_state(self) -> torch.Tensor: ...

    def set_state(self, state: torch.Tensor, /) -> object: ...


class Generator:
    _shared: ClassVar[Shared] = torch.default_generator
    _installed: ClassVar["Generator | None"] = None

    def __init__(self, unseeded: Failure) -> None:
        self.failure: Failure | None = unseeded
        self._state = torch.Generator().get_state()

    def install(self) -> Shared:
        """Make this the generator that kernels draw from."""
        shared, installed = self._shared, Generator._installed
        if installed is not self:
            if installed:
                installed._state = shared.get_state()
            shared.set_state(self._state)
            Generator._installed = self
        return shared
