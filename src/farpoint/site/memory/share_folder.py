"""The files behind share tokens, and their charge to the site's memory quota.

A token starts with the time at which it expires and the size of its value, so the folder's names
are the books. They hold whatever becomes of the session or the executor that shared.
"""

import contextlib
import fcntl
import os
import re
import secrets
from collections.abc import Iterator
from pathlib import Path

from farpoint.site.durable import opened
from farpoint.wire.limits import KIB

_TOKEN = re.compile(r"(\d{1,15})-(\d{1,15})-[0-9a-f]{32}")
_OVERHEAD_BYTES = 8 * KIB
_SLOT = -1
"""In the ledger. Executors take theirs from the other end."""


def charge_of(size_bytes: int) -> int:
    return size_bytes + _OVERHEAD_BYTES


class ShareFolder:
    def __init__(self, run_dir: Path, ledger_entries: memoryview) -> None:
        self._folder = run_dir / "shares"
        self._folder.mkdir(mode=0o700, exist_ok=True)
        self._entries = ledger_entries

    def new_token(self, expires_at: float, size_bytes: int) -> str:
        """Make an empty value file and charge for it. The caller has reserved that much."""
        token = f"{int(expires_at * 1000)}-{size_bytes}-{secrets.token_hex(16)}"
        with self._locked(fcntl.LOCK_EX):
            self.paths(token)[0].touch(0o600)
            self._entries[_SLOT] += charge_of(size_bytes)
        return token

    def paths(self, token: str) -> tuple[Path, Path]:
        """Of the value and of its description."""
        return self._folder / f"{token}.value", self._folder / f"{token}.about"

    def is_live(self, token: str, now: float) -> bool:
        match = _TOKEN.fullmatch(token)
        return match is not None and int(match[1]) > now * 1000

    def sweep(self, now: float) -> None:
        """Adopters keep their mappings, which their own sessions pay for."""
        for path in self._folder.iterdir():
            if not self.is_live(path.stem, now):
                path.unlink(missing_ok=True)
        # A paused executor may hold the lock. The charge then stands until a later sweep.
        with contextlib.suppress(BlockingIOError), self._locked(fcntl.LOCK_EX | fcntl.LOCK_NB):
            names = (name for name in os.listdir(self._folder) if name.endswith(".value"))
            self._entries[_SLOT] = sum(charge_of(int(name.split("-")[1])) for name in names)

    @contextlib.contextmanager
    def _locked(self, operation: int) -> Iterator[None]:
        with opened(self._folder) as descriptor:
            fcntl.flock(descriptor, operation)
            yield
