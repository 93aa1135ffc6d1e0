"""What a witness knows: what each call issued and read, and the storages that outlived it."""

import weakref

import msgspec
import torch
from torch import Tensor

from farpoint.client.pointer import point_at
from farpoint.client.transport.storage import Storage
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Failure


class Reading(msgspec.Struct, array_like=True, gc=False):
    failure: Failure | None
    data: bytes
    layouts: list[Layout | None]
    digest: int | None = None
    """Of all that its call had issued by then."""


class Account(msgspec.Struct, array_like=True, gc=False):
    """What one call's Python issued and read."""

    digest: int = 0
    events: int = 0
    """Its instructions, and the beginnings and ends of its sections."""
    readings: list[Reading | None] = []
    is_whole: bool = False
    """Otherwise an exception ended it."""
    writes: bool = False
    """Whether an aside wrote to a tensor from before it."""
    pauses: int = 0
    """Those that an aside has come back from."""
    folds_seeds: bool = False
    """Whether a seed counts once, however many sites it goes to. Release 0.2.0 counted each, and
    left out of an aside's digest where the script's own operands came from."""


class CutShort(BaseException):
    """Ends a dry call where the recorded one ended, or where a read has no answer."""


class Kept:
    """A storage that a watched call has used, and that has outlived it."""

    __slots__ = (
        *("_home", "_storage", "call", "name", "role"),
        *("is_hollow", "is_made", "is_of_aside", "is_written"),
    )

    def __init__(self, storage: Storage, call: int, section: int, label: str, number: int) -> None:
        self._storage, self._home = weakref.ref(storage), storage.place
        self.call, self.name = call, f"{call}.{section}.{number}"
        """The name is the same in every run of the same program."""
        self.role = label, number, storage.size_bytes
        """That is the same for what a section makes at each call, and at each site."""
        self.is_made = self.is_written = self.is_hollow = False
        self.is_of_aside = False
        """Whether only asides have made or written it."""

    @property
    def device(self) -> torch.device:
        return self._home.device

    @property
    def is_missing(self) -> bool:
        return self.is_hollow or self._home.stream.failure is not None

    def whole(self) -> Tensor | None:
        """All its bytes, unless it has been dropped."""
        return None if (storage := self._storage()) is None else bytes_in(storage)


def bytes_in(storage: Storage) -> Tensor:
    layout = Layout.contiguous("uint8", (max(storage.size_bytes, 0),))
    return point_at(storage, tensors.interned(layout))
