"""Keeps a save or delete that was held up from undoing one that the site received after it.

The notes need no syncing: no request outlives the site's run.
"""

from pathlib import Path

from farpoint.errors import OperationFailed
from farpoint.site.store._copies import key_of


class WriteOrder:
    """Its callers hold the dataset's head lock. A steward's writes have no time, and pass."""

    def __init__(self, run_dir: Path) -> None:
        self._folder = run_dir / "written"

    def check(self, name: str, received_at: float | None) -> None:
        path = self._folder / key_of(name)
        if received_at is not None and path.exists() and float(path.read_text()) > received_at:
            raise OperationFailed(
                f"another session saved or deleted {name!r} while this request waited, so it "
                "changed nothing: repeat it to replace that work, or use a name of its own"
            )

    def note(self, name: str, received_at: float | None) -> None:
        if received_at is not None:
            self._folder.mkdir(0o700, parents=True, exist_ok=True)
            staged = self._folder / f"{key_of(name)}.new"
            staged.write_text(repr(received_at))
            staged.replace(self._folder / key_of(name))
