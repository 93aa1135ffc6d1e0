"""The datasets that a session has mapped, watched for damage.

Nothing says which of its values owe something to the damaged bytes, so damage ends the session.
"""

from collections.abc import Iterable
from typing import NamedTuple, NoReturn

from farpoint.errors import ObjectLost
from farpoint.site.executor.heap import Cell
from farpoint.site.store import Watch


class _Opened(NamedTuple):
    name: str
    cells: list[Cell]


class OpenedDatasets:
    def __init__(self) -> None:
        self._opened: dict[Watch, _Opened] = {}

    def add(self, name: str, watch: Watch, cells: Iterable[Cell]) -> None:
        self._opened.setdefault(watch, _Opened(name, [])).cells.extend(cells)

    def check(self) -> None:
        """Call it after reading a value and before it leaves the executor. Any thread may."""
        for watch, opened in self._opened.copy().items():
            if watch.was_written():
                _lose(opened.name)

    def tick(self) -> None:
        """Look for rot too, and let go of datasets that nothing can read any more."""
        self.check()
        for watch, (name, cells) in list(self._opened.items()):
            if watch.is_condemned():
                _lose(name)
            while cells and cells[-1].layout is None:
                cells.pop()
            if not cells:
                del self._opened[watch]


def _lose(name: str) -> NoReturn:
    raise ObjectLost(
        f"its copy of dataset {name!r} was damaged while it was open. Reopen the site and the "
        "dataset, which is then repaired from another copy"
    )
