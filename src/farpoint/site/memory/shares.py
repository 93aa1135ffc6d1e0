"""Shared objects: immutable snapshots of which any executor of the site can take a checked copy."""

import contextlib
from collections.abc import Callable
from pathlib import Path

import msgspec
import torch
import xxhash

from farpoint import errors
from farpoint.site.memory.share_folder import ShareFolder, shares_in
from farpoint.wire import tensors
from farpoint.wire.layout import Layout

_GONE = "the token has expired, is from before a restart, or held records since withdrawn"
_DAMAGED = "the shared value was damaged on the site's disk: share it again"
_DIGEST_BYTES = 16


class Snapshot(msgspec.Struct, frozen=True):
    to: str
    layout: Layout
    label: bytes


class Shares:
    def __init__(self, folder: ShareFolder) -> None:
        self._folder = folder

    def put(self, snapshot: Snapshot, value: memoryview, expires_at: float, owner: str) -> str:
        token = self._folder.new_token(expires_at, value.nbytes, owner)
        value_path, about_path = self._folder.paths(token)
        about = msgspec.msgpack.encode((snapshot, xxhash.xxh3_128_digest(value)))
        try:
            # First, so that no value is ever on disk without the label that says what it holds.
            draft = about_path.with_suffix(".draft")
            draft.write_bytes(_digest(token, about) + about)
            draft.replace(about_path)
            with value_path.open("r+b") as file:
                file.write(value)
        except OSError:
            self.remove(token)
            raise
        return token

    def remove(self, token: str) -> None:
        for path in self._folder.paths(token):
            path.unlink(missing_ok=True)

    def take(self, token: str, researcher: str, now: float) -> tuple[Snapshot, torch.Tensor]:
        if not self._folder.is_live(token, now):
            raise errors.ObjectLost(_GONE)
        value_path, about_path = self._folder.paths(token)
        try:
            snapshot, checksum = _read_about(about_path)
            if snapshot.to != researcher:
                raise errors.AccessDenied("the token is for another researcher")
            tensor = tensors.allocate(snapshot.layout)
            memory = tensors.memory(tensor)
            with value_path.open("rb") as file:
                is_whole = file.readinto(memory) == len(memory)
        except FileNotFoundError:
            raise errors.ObjectLost(_GONE) from None
        if not is_whole or xxhash.xxh3_128_digest(memory) != checksum:
            raise errors.ObjectLost(_DAMAGED)
        return snapshot, tensor


def remove_shares(run_dir: Path, must_go: Callable[[bytes], bool]) -> None:
    """Those for whose label that is true, and those whose label is damaged."""
    for about_path in shares_in(run_dir).glob("*.about"):
        with contextlib.suppress(FileNotFoundError):
            with contextlib.suppress(errors.ObjectLost):
                if not must_go(_read_about(about_path)[0].label):
                    continue
            about_path.with_suffix(".value").unlink(missing_ok=True)
            about_path.unlink()


def _read_about(path: Path) -> tuple[Snapshot, bytes]:
    """With the checksum of the value."""
    content = path.read_bytes()
    if content[:_DIGEST_BYTES] != _digest(path.stem, about := content[_DIGEST_BYTES:]):
        raise errors.ObjectLost(_DAMAGED)
    return msgspec.msgpack.decode(about, type=tuple[Snapshot, bytes])


def _digest(token: str, about: bytes) -> bytes:
    return xxhash.xxh3_128_digest(token.encode() + about)
