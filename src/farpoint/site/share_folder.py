"""The files behind share tokens. A token starts with the time at which it expires."""

import re
import secrets
from pathlib import Path

_TOKEN = re.compile(r"(\d{1,15})-[0-9a-f]{32}")


class ShareFolder:
    def __init__(self, run_dir: Path) -> None:
        self._folder = run_dir / "shares"
        self._folder.mkdir(mode=0o700, exist_ok=True)

    def new_token(self, expires_at: float) -> str:
        return f"{int(expires_at * 1000)}-{secrets.token_hex(16)}"

    def paths(self, token: str) -> tuple[Path, Path]:
        """Of the value and of its description."""
        return self._folder / f"{token}.value", self._folder / f"{token}.about"

    def is_live(self, token: str, now: float) -> bool:
        match = _TOKEN.fullmatch(token)
        return match is not None and int(match[1]) > now * 1000

    def sweep(self, now: float) -> None:
        """Adopters keep their mappings: the kernel counts those."""
        for path in self._folder.iterdir():
            if not self.is_live(path.stem, now):
                path.unlink(missing_ok=True)
