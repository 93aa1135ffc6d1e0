"""Shows whether steps have changed a model's Python, which a checkpoint's tensors do not hold."""

from typing import Any

import numpy as np
import xxhash
from torch import Tensor, nn

from farpoint.training.fingerprint import of_tensor
from farpoint.training.kept_local import named_tensors
from farpoint.training.owned_generators import states_of
from farpoint.training.reachable import PLAIN
from farpoint.training.untouched import found_from


def python_of(model: nn.Module) -> list[Any]:
    """All that it reaches, besides its mode and the values of parameters and buffers."""
    weights = {id(each) for _, each in named_tensors(model)}
    modes = (".training", "['training']")
    found = [each for each in found_from({"model": model}) if not each.path.endswith(modes)]
    return [states_of(found), *(_outline(x.value) for x in found if id(x.value) not in weights)]


def _outline(value: Any) -> Any:
    if isinstance(value, Tensor) and value.is_cpu:
        return of_tensor(value)
    if isinstance(value, np.ndarray | bytearray):
        return xxhash.xxh3_64_digest(np.asarray(value).tobytes())
    return repr(value) if isinstance(value, PLAIN) else type(value)
