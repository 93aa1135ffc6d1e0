"""Each session's generator at a GPU site, where every draw is made on the GPU."""

import torch
from torch import Tensor

from farpoint.errors import OperationFailed
from farpoint.site.generator import Generator
from farpoint.site.gpu import device
from farpoint.wire.limits import GENERATOR_STATE_BYTES
from farpoint.wire.replies import Failure

_PHILOX_BYTES = 16
"""A seed and an offset. They follow zeros, which a CPU generator refuses as its state."""


class _PaddedStates:
    """The GPU's generator, with states of the size that clients expect."""

    def manual_seed(self, seed: int) -> None:
        device.generator().manual_seed(seed)

    def get_state(self) -> Tensor:
        state = torch.zeros(GENERATOR_STATE_BYTES, dtype=torch.uint8)
        state[-_PHILOX_BYTES:] = device.generator().get_state()
        return state

    def set_state(self, state: Tensor) -> None:
        if state[:-_PHILOX_BYTES].any():
            raise OperationFailed("this is not the state of a GPU's generator: seed the site")
        device.generator().set_state(state[-_PHILOX_BYTES:].clone())


class GpuGenerator(Generator):
    _shared = _PaddedStates()

    def __init__(self, unseeded: Failure) -> None:
        super().__init__(unseeded)
        self._state.zero_()
