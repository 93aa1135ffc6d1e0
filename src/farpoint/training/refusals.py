"""Tells a failed fetch that says something about its tensor from one that says nothing.

A tensor that may not leave, or has no value, stays so, and a checkpoint may record that. A
steward's stop or an audit log that cannot be written passes, and must leave no trace.
"""

import torch
from torch import Tensor

import farpoint as fp

_STOP = "has stopped all releases"
"""Sites of every release say this, and give the error no kind of its own."""


def is_stop(failure: BaseException | None) -> bool:
    return isinstance(failure, fp.FarpointError) and _STOP in str(failure)


def stays(failure: BaseException | None) -> bool:
    """Whether the value may not leave its site, even while others may."""
    return isinstance(failure, fp.ReleaseRefused) and not is_stop(failure)


def is_passing(failure: BaseException | None, tensor: Tensor) -> bool:
    """Whether a later fetch of the same tensor could succeed."""
    if is_stop(failure):
        return True
    if not isinstance(failure, fp.OperationFailed):
        return False
    # Zeros need no release, but share the failure of a tensor that has no value.
    return fp.fetch(torch.zeros_like(fp.Witness.bytes_of(tensor)[:1])).exception() is None


def raise_if_passing(failure: BaseException | None, tensor: Tensor) -> None:
    if failure and is_passing(failure, tensor):
        raise failure
