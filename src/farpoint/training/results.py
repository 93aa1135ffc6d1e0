"""A metric gives a tensor or a dict of them. Inside the Trainer, it is always a dict."""

from collections.abc import Mapping
from typing import Any

from torch import Tensor

UNNAMED = ""


def named(result: Any, source: str) -> dict[str, Tensor]:
    values = dict(result) if isinstance(result, Mapping) else {UNNAMED: result}
    if not values or not all(isinstance(value, Tensor) for value in values.values()):
        raise TypeError(f"{source} must give a tensor or a dict of tensors")
    return values


def as_numbers(values: Mapping[str, Tensor]) -> Any:
    """The reverse of `named`, in Python's numbers and lists."""
    numbers = {key: value.tolist() for key, value in values.items()}
    return numbers.get(UNNAMED, numbers)
