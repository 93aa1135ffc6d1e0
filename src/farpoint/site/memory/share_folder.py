"""The files behind share tokens, and their charge to the site's and the researcher's quotas.

A token gives its expiry, the size of its value and a digest of who shared, so the folder's names
are the books. They hold whatever becomes of the session or the executor that shared.
"""

import contextlib
import fcntl
import hashlib
import os
import re
import secrets
from collections import Counter
from pathlib import Path

from farpoint.errors import QuotaExceeded
from farpoint.site.durable import opened
from farpoint.site.locks import file_lock
from farpoint.site.memory.ledger import Ledger
from farpoint.wire.limits import KIB

_TOKEN = re.compile(r"(\d{1,15})-(\d{1,15})-[0-9a-f]{16}-[0-9a-f]{32}")
_OVERHEAD_BYTES = 8 * KIB
_SLOT = -1
"""In the ledger. Executors take theirs from the other end."""


def charge_of(size_bytes: int) -> int:
    return size_bytes + _OVERHEAD_BYTES


def shares_in(run_dir: Path) -> Path:
    return run_dir / "shares"


class ShareFolder:
    def __init__(self, run_dir: Path, ledger: Ledger, owner_quota_bytes: int) -> None:
        self._folder, self._totals = shares_in(run_dir), run_dir / "shared-bytes"
        for folder in (self._folder, self._totals):
            folder.mkdir(mode=0o700, exist_ok=True)
        self._entries = ledger.reserved
        self._owner_quota_bytes = owner_quota_bytes

    def new_token(self, expires_at: float, size_bytes: int, owner: str) -> str:
        """Make an empty value file and charge for it. The caller has reserved that much."""
        digest = hashlib.sha256(owner.encode()).hexdigest()[:16]
        token = f"{int(expires_at * 1000)}-{size_bytes}-{digest}-{secrets.token_hex(16)}"
        total = self._totals / digest
        with opened(self._folder) as folder, file_lock(folder):
            total_bytes = charge_of(size_bytes) + (total.stat().st_size if total.exists() else 0)
            if total_bytes > self._owner_quota_bytes:
                raise QuotaExceeded(
                    "your unexpired shares, those of closed sessions included, would pass one "
                    f"session's quota of {self._owner_quota_bytes}: give them shorter lifetimes"
                )
            self.paths(token)[0].touch(0o600)
            total.touch(0o600)
            # The size of a sparse file is a number that changes in one step.
            os.truncate(total, total_bytes)
            self._entries[_SLOT] += charge_of(size_bytes)
        return token

    def paths(self, token: str) -> tuple[Path, Path]:
        """Of the value and of its description."""
        return self._folder / f"{token}.value", self._folder / f"{token}.about"

    def is_live(self, token: str, now: float) -> bool:
        match = _TOKEN.fullmatch(token)
        return match is not None and int(match[1]) > now * 1000

    def sweep(self, now: float) -> None:
        """Adopters keep their copies, which their own sessions pay for."""
        for path in self._folder.iterdir():
            if not self.is_live(path.stem, now):
                path.unlink(missing_ok=True)
        # A paused executor may hold the lock. The charge then stands until a later sweep.
        with contextlib.suppress(BlockingIOError), opened(self._folder) as folder:
            fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            totals: Counter[str] = Counter()
            for name in os.listdir(self._folder):
                if name.endswith(".value"):
                    _, size_bytes, digest, _ = name.split("-")
                    totals[digest] += charge_of(int(size_bytes))
            self._entries[_SLOT] = totals.total()
            for total in self._totals.iterdir():
                os.truncate(total, totals[total.name]) if total.name in totals else total.unlink()
