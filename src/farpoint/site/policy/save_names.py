"""Lets a researcher save under the name of an import that they must not know of.

The store then keeps the save under that name with `BESIDE` after it, which is what the steward
sees. The researcher sees neither that, nor anything else that differs from an unused name. Should
they get a grant on the import later, the name means their save until they delete it.
"""

import contextlib
from collections.abc import Iterator

from farpoint.errors import FarpointError, ObjectLost, OperationFailed
from farpoint.site.policy.grants import Grants
from farpoint.site.store import BESIDE, Entry, Store


def as_asked(stored_name: str) -> str:
    return stored_name.removesuffix(BESIDE)


class SaveNames:
    """One researcher's."""

    def __init__(self, researcher: str, grants: Grants, store: Store) -> None:
        self._researcher = researcher
        self._grants = grants
        self._store = store

    @contextlib.contextmanager
    def finding(self, name: str) -> Iterator[str]:
        """The store's name for what the researcher means by this one."""
        if name.endswith(BESIDE):
            raise Store.unavailable(name)
        stored = name + BESIDE if self._owns(name + BESIDE) else name
        try:
            with _errors_as_asked(stored):
                yield stored
        except ObjectLost:
            if self._owns(stored) or self._has_grant(stored):
                raise
            if (waiting := self._store.unbelieved(stored)) and waiting.owner == self._researcher:
                raise
            raise Store.unavailable(name) from None

    @contextlib.contextmanager
    def placing(self, name: str) -> Iterator[str]:
        """The store's name for a new save. Call `check_place` as it commits."""
        if name.endswith(BESIDE):
            raise OperationFailed(f"names that end in {BESIDE!r} are reserved: choose another")
        with _errors_as_asked(stored := self._place(name)):
            yield stored

    def check_place(self, stored: str) -> None:
        """Both names have one lock, so no two saves can end up under what looks like one."""
        if self._place(as_asked(stored)) != stored:
            raise OperationFailed(f"{stored!r} was saved or deleted meanwhile: save it again")

    def _place(self, name: str) -> str:
        entry = self._live(name)
        is_hidden = entry is not None and entry.owner is None and not self._has_grant(name)
        return name + BESIDE if is_hidden or self._live(name + BESIDE) else name

    def _live(self, name: str) -> Entry | None:
        entry = self._store.entry(name)
        return entry if entry and entry.version else None

    def _owns(self, name: str) -> bool:
        return (entry := self._live(name)) is not None and entry.owner == self._researcher

    def _has_grant(self, name: str) -> bool:
        return self._grants.find(name, self._researcher, fresh=True) is not None


@contextlib.contextmanager
def _errors_as_asked(stored: str) -> Iterator[None]:
    try:
        yield
    except FarpointError as error:
        if stored.endswith(BESIDE):
            error.args = (str(error).replace(repr(stored), repr(as_asked(stored))),)
        raise
