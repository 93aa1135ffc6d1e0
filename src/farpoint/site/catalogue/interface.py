"""What every catalogue offers. It asks no more than a consensus store such as etcd can give."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol, TypeVar

from farpoint.errors import OperationFailed

T = TypeVar("T")
Changes = dict[str, bytes | None]
"""None deletes its key."""


class Unread(OperationFailed):
    """A change was not made, since a copy that does not answer may be the newest."""


class View(Protocol):
    @property
    def generation(self) -> int:
        """It rises with every commit."""

    def get(self, key: str) -> bytes | None: ...

    def scan(self, prefix: str) -> dict[str, bytes]:
        """The items whose keys start with `prefix`, in the order of their keys."""


class Transaction:
    """One state of the catalogue, with the changes made to it so far."""

    def __init__(self, base: View) -> None:
        self._base = base
        self.changes: Changes = {}

    @property
    def generation(self) -> int:
        """The one that the catalogue will have once this is committed."""
        return self._base.generation + 1

    def get(self, key: str) -> bytes | None:
        return self.changes[key] if key in self.changes else self._base.get(key)

    def scan(self, prefix: str) -> dict[str, bytes]:
        own = {key: value for key, value in self.changes.items() if key.startswith(prefix)}
        merged = sorted({**self._base.scan(prefix), **own}.items())
        return {key: value for key, value in merged if value is not None}

    def put(self, key: str, value: bytes) -> None:
        self.changes[key] = value

    def delete(self, key: str) -> None:
        if self.get(key) is not None:
            self.changes[key] = None


class Catalogue(View, Protocol):
    """Safe for any number of threads and processes. A read never waits for a writer.

    A read sees every change that was acknowledged before it, and may see one that is not yet on
    disk. Values should be small, since every process keeps them all in memory.
    """

    signature: str
    """What the site signs its changes to the stores with."""

    def update(
        self,
        change: Callable[[Transaction], T],
        *,
        any_copy: bool = False,
        urgent: bool = False,
        overtakes: bool = False,
    ) -> T:
        """Apply `change` atomically, and return its result once every copy has it on disk.

        `change` may be run more than once, so it must act through its transaction alone. If it
        raises, nothing changes. If a disk fails, this raises `OperationFailed` and takes the
        change back as far as the disks allow: only `settle` then makes the outcome certain.

        With `any_copy` it succeeds if one copy takes it. So does an `urgent` change, such as a
        revocation, which may also use the room that is kept for full disks. If such a change
        `overtakes`, a copy that does not answer counts as failed, for the writers ahead of it too.
        It also passes a writer that does not run, and then counts as coming after that one. So what
        it writes must not depend on what that one may change.
        """

    def make_room(self, size_bytes: int) -> None:
        """Raise `OperationFailed` now, if a change of that size and the next few would."""

    def settle(self) -> None:
        """Return once every copy has on disk all that has been read so far.

        It refuses if a copy cannot tell its age, since that one may be the newest.
        """

    def spread(self) -> None:
        """Give every copy the changes that overtook some, and all to one that has stayed behind
        since the last call. While there is neither, it only reads."""

    def stopping(self) -> AbstractContextManager[None]:
        """Makes `is_stopping` true in every process, until the block or its own process ends.

        It waits for no writer, so it works while one is frozen.
        """

    def is_stopping(self) -> bool: ...

    def vouches_for(self, change: bytes, signature: str, attests: Callable[[], bool]) -> bool:
        """Whether a change that a store has, and this does not, is the site's own."""

    def is_claimed(self, change: bytes) -> bool:
        """Whether the steward has claimed a store while it held that change."""

    def went_on_without(self, change: bytes) -> bool:
        """Whether a store brought that change back after an absence, and nobody has claimed it."""

    def vouch_for_unsigned(self, changes: Callable[[], list[bytes]]) -> None:
        """Earlier releases signed nothing, so until the first call it goes by `attests`.

        Afterwards it vouches only for these, which that start could not take in.
        """

    def admit(self, folder: Path) -> None:
        """Raise `OSError` unless the site may keep its data in that one of its folders."""
