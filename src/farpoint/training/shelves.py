"""Results that do not fit into a checkpoint, kept beside it under the digests of their contents.

Training does not need them, so they give way when room runs out.
"""

import contextlib
import os
import re
import shutil
from collections.abc import Mapping
from pathlib import Path

import torch
import xxhash

import farpoint as fp
from farpoint.training.roster import LOSSES

_FREE_SHARE_MIN = 0.05
_CHECKPOINTS_FREE = 8
"""A disk keeps room for this many times a result, which covers a checkpoint and its successor."""
_FIELD_BYTES = 64 << 20
_DIGEST = "[0-9a-f]{16}"


def _name_of(data: bytes) -> str:
    return xxhash.xxh3_64_hexdigest(data)


class Folder:
    def __init__(self, checkpoint: Path) -> None:
        self._path = checkpoint.with_name(f"{checkpoint.name}.models")

    def put(self, data: bytes) -> str | None:
        """Gives its name, or None if there is no room."""
        if self.take(name := _name_of(data)):
            return name
        try:
            total, _, free = shutil.disk_usage(self._path.parent)
            if free < min(_FREE_SHARE_MIN * total, 1 << 30) + _CHECKPOINTS_FREE * len(data):
                return None
            self._path.mkdir(exist_ok=True)
            with open(os.open(self._path / name, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
        except OSError:
            return None
        return name

    def take(self, name: str) -> bytes | None:
        with contextlib.suppress(OSError):
            return data if _name_of(data := (self._path / name).read_bytes()) == name else None
        return None


class Saves:
    """Each is a saved dataset at the first site that has room."""

    def __init__(self, checkpoint: str, sites: "Mapping[str, fp.Site]") -> None:
        self._prefix, self._sites = f"{checkpoint}@model-", sites

    def put(self, data: bytes) -> str | None:
        name = _name_of(data)
        pieces = torch.frombuffer(bytearray(data), dtype=torch.uint8).split(_FIELD_BYTES)
        fields = {str(at): each for at, each in enumerate(pieces)}
        for site in self._sites.values():
            with contextlib.suppress(fp.QuotaExceeded, *LOSSES):
                site.save(self._prefix + name, fields, overwrite=True)
                return name
        return None

    def take(self, name: str) -> bytes | None:
        for site in self._sites.values():
            with contextlib.suppress(*LOSSES):
                if name in self._names_at(site):
                    fields = site.dataset(self._prefix + name)
                    pieces = [fields[str(at)].cpu().numpy() for at in range(len(fields))]
                    return b"".join(each.tobytes() for each in pieces)
        return None

    def drop_one(self, site: "fp.Site") -> bool:
        """False if the site has none."""
        names = self._names_at(site)
        if names:
            site.delete(self._prefix + min(names))
        return bool(names)

    def _names_at(self, site: "fp.Site") -> set[str]:
        found, pattern = site.datasets(), re.escape(self._prefix) + _DIGEST
        own = (name for name in found if found[name].owner and re.fullmatch(pattern, name))
        return {name.removeprefix(self._prefix) for name in own}
