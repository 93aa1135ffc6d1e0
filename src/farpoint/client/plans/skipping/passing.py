"""Shows that a call did nothing with its CPU tensors but pass them on to a site.

For one observed call each has a class whose `__torch_function__` sees its uses. The class is put
back before any code runs that has not been checked, so no code can tell.
"""

import sys
import threading
from collections.abc import Callable
from typing import Any

import torch

from farpoint.client.plans.skipping import pytorch
from farpoint.client.plans.skipping.exact import LOCAL_CLASSES
from farpoint.client.pointer import Pointer
from farpoint.client.transport.storage import Storage

_FORM = frozenset({"shape", "size", "dim", "ndim", "numel", "__len__", "dtype", "device"})
_UPLOADING = frozenset({"to", "__getitem__", "copy_"})

_watchers: dict[int, "Passing"] = {}
"""By the id of the thread."""
_owners: dict[int, "Passing"] = {}
"""By the `id` of each watched tensor."""


class _Watched(torch.Tensor):
    @classmethod
    def __torch_function__(
        cls, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        passing = _watchers.get(threading.get_ident())
        is_ours = sys._getframe(1).f_globals.get("__name__", "").startswith(_CLIENT)
        with pytorch.without_overrides():
            if passing is None or is_ours:
                return func(*args, **kwargs or {})
            return passing.use(func, args, kwargs or {})


LOCAL_CLASSES.add(_Watched)
_CLIENT = ("farpoint.client.dispatch.", "farpoint.client.transport.", "farpoint.wire.")


class Passing:
    def __init__(self, local_tensors: list[torch.Tensor], refuse: Callable[[str], None]) -> None:
        self.uploads: dict[int, int] = {}
        """By the id of a storage: the position of the tensor whose value it got."""
        self._tensors, self._refuse = local_tensors, refuse
        self._memories = {each.untyped_storage().data_ptr() for each in local_tensors}
        self._recent: list[int | None] = []
        self._thread = threading.get_ident()

    def begin(self) -> None:
        _watchers[self._thread] = self
        for tensor in self._tensors:
            if _owners.setdefault(id(tensor), self) is not self:
                return self._refuse("another thread is observing a call with its CPU argument")
            tensor.__class__ = _Watched

    def end(self) -> None:
        for tensor in self._tensors:
            if _owners.get(id(tensor)) is self:
                tensor.__class__ = torch.Tensor
                del _owners[id(tensor)]
        _watchers.pop(self._thread, None)

    def use(self, func: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        name = getattr(func, "__name__", "")
        name = func.__self__.__name__ if name == "__get__" else name
        if name in _FORM:
            return func(*args, **kwargs)
        given = [*args, *kwargs.values()]
        given += [item for each in given if type(each) in (tuple, list) for item in each]
        watched = [id(each) for each in given if type(each) is _Watched]
        self._recent, is_passed_on = [], False
        try:
            result = func(*args, **kwargs)
            uploaded = [None if at is None else id(self._tensors[at]) for at in self._recent]
            is_passed_on = name in _UPLOADING and type(result) is Pointer and uploaded == watched
            return result
        finally:
            if not (is_passed_on and watched):
                self._refuse(f"it uses a CPU argument in {name}")

    def uploaded(self, tensor: torch.Tensor, storage: Storage) -> None:
        position = next((at for at, each in enumerate(self._tensors) if each is tensor), None)
        self._recent.append(position)
        if position is not None:
            self.uploads[storage.id] = position
        elif self._memories:
            with pytorch.plain_access():
                if tensor.untyped_storage().data_ptr() in self._memories:
                    self._refuse("it uploads another view of a CPU argument's memory")
