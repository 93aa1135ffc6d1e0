"""Ways to replace functions of other packages, also under names that were imported earlier."""

import ctypes
import functools
import gc
import types
from collections.abc import Callable
from typing import Any


def replace_builtin(name: str, replacement: Callable[..., Any]) -> None:
    """Replace a function of `torch`. TorchScript goes on calling the operation of that name."""
    # Importing PyTorch runs `early_state.watch`, which needs this module whole.
    import torch

    setattr(torch, name, functools.wraps(getattr(torch, name))(replacement))
    torch.jit._builtins._register_builtin(replacement, f"aten::{name}")


def set_on_builtin(kind: type, name: str, value: object) -> None:
    """Set an attribute of a type that is written in C, which `setattr` refuses."""
    (table,) = gc.get_referents(vars(kind))
    table[name] = value
    ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyType_Modified", ctypes.pythonapi))(kind)


def redefine(function: Any, replacement: Callable[..., Any], *, is_compiled: bool = False) -> None:
    """Make a Python function call `replacement`, with its former self as the first argument.

    It stays the same object, so this also holds under names that were imported earlier.
    With `is_compiled` it gets a copy of the code, which is not hidden from `torch.compile`.
    """
    former = types.FunctionType(
        function.__code__, function.__globals__, None, function.__defaults__, function.__closure__
    )
    former.__kwdefaults__ = function.__kwdefaults__

    def redefined(*args: Any, _replacement: Any, **kwargs: Any) -> Any:
        return _replacement(*args, **kwargs)

    function.__kwdefaults__ = {"_replacement": functools.partial(replacement, former)}
    function.__code__ = redefined.__code__.replace() if is_compiled else redefined.__code__
