"""The steward's acts that are under way, kept in the catalogue so that no crash can hide one."""

import contextlib
import fcntl
import os
import secrets
import time
from collections.abc import Generator, Iterator
from pathlib import Path

import msgspec

from farpoint.errors import OperationFailed
from farpoint.site.byte_locks import set_lock
from farpoint.site.catalogue import Catalogue
from farpoint.site.durable import opened

_PREFIX = "acts/"


def signed(what: str = "") -> str:
    """An audit entry's detail. Stewards run as the site's user, through sudo, which names them."""
    who = os.environ.get("SUDO_USER") or f"user {os.getuid()}"
    return f"{what}; by {who}" if what else f"by {who}"


class Act(msgspec.Struct, frozen=True, omit_defaults=True):
    """Its entry in the audit log, and what tells whether it took effect."""

    event: str
    researcher: str = ""
    dataset: str = ""
    detail: str = msgspec.field(default_factory=signed)
    size_bytes: int = 0
    version: str = ""
    """Of the dataset that it takes from, or the token of the batch that it adds."""
    record: int = 0
    """One of a withdrawal's ids. It takes all of them or none."""
    field: str = ""
    """Likewise, one of the fields that it erases from a save."""
    overwrites: bool = False
    began: float = msgspec.field(default_factory=time.time)
    number: int = msgspec.field(default_factory=lambda: secrets.randbits(60))

    @property
    def datasets(self) -> tuple[str, ...]:
        return (self.dataset,) if self.dataset else ()

    @property
    def adds_records(self) -> bool:
        return self.event in ("import", "append")


class Intents:
    """Whoever works on an act holds a lock on it, for which nobody waits."""

    def __init__(self, state: Path, catalogue: Catalogue) -> None:
        self._lock_path = state / "acts.lock"
        self._catalogue = catalogue

    @contextlib.contextmanager
    def begun(self, act: Act) -> Iterator[None]:
        """Only an act that adds records is refused if it cannot be noted."""
        with self._claim(act):
            encoded, narrows = msgspec.json.encode(act), not act.adds_records
            try:
                self._catalogue.update(
                    lambda changes: changes.put(_key(act), encoded),
                    urgent=narrows,
                    overtakes=narrows,
                )
            except OperationFailed:
                if not narrows:
                    raise
            yield

    def abandoned(self) -> Generator[Act, None, None]:
        """Oldest first. Each is the caller's until it asks for the next, or closes this."""
        stored = self._catalogue.scan(_PREFIX).values()
        acts = [msgspec.json.decode(each, type=Act) for each in stored]
        for act in sorted(acts, key=lambda each: each.began):
            with self._claim(act) as is_claimed:
                if is_claimed and self._catalogue.get(_key(act)):
                    yield act

    def end(self, act: Act) -> None:
        # One that stays is finished once more, which changes nothing.
        with contextlib.suppress(OperationFailed):
            self._catalogue.update(
                lambda changes: changes.delete(_key(act)), urgent=True, overtakes=True
            )

    @contextlib.contextmanager
    def _claim(self, act: Act) -> Iterator[bool]:
        with contextlib.ExitStack() as stack:
            try:
                self._catalogue.admit(self._lock_path.parent.resolve())
                descriptor = stack.enter_context(opened(self._lock_path, os.O_RDWR | os.O_CREAT))
                set_lock(descriptor, fcntl.F_WRLCK, act.number)
                is_claimed = True
            except OSError:
                is_claimed = False
            yield is_claimed


def _key(act: Act) -> str:
    return f"{_PREFIX}{act.number}"
