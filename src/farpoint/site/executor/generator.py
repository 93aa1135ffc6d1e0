"""Each session's random generator. Kernels draw from the process's, so sessions take turns."""

from typing import ClassVar

import torch

from farpoint.wire.replies import Failure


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
