"""Shared objects: immutable snapshots that any executor of the site can map copy-on-write."""

import msgspec
import torch

from farpoint import errors
from farpoint.site.memory.share_folder import ShareFolder
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB

_MAP_BYTES_MIN = MIB
"""Smaller values are copied, since a process may have only so many mappings."""
_EXPIRED = "the token has expired, or is from before a restart"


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
        try:
            with value_path.open("r+b") as file:
                file.write(value)
            about_path.write_bytes(msgspec.msgpack.encode(snapshot))
        except OSError:
            value_path.unlink(missing_ok=True)
            raise
        return token

    def take(self, token: str, researcher: str, now: float) -> tuple[Snapshot, torch.Tensor]:
        if not self._folder.is_live(token, now):
            raise errors.ObjectLost(_EXPIRED)
        value_path, about_path = self._folder.paths(token)
        try:
            snapshot = msgspec.msgpack.decode(about_path.read_bytes(), type=Snapshot)
            if snapshot.to != researcher:
                raise errors.AccessDenied("the token is for another researcher")
            layout = snapshot.layout
            if layout.span_bytes < _MAP_BYTES_MIN:
                return snapshot, tensors.from_bytes(layout, value_path.read_bytes())
            mapped = torch.from_file(str(value_path), False, layout.span_bytes, dtype=torch.uint8)
        except (FileNotFoundError, RuntimeError):
            raise errors.ObjectLost(_EXPIRED) from None
        return snapshot, tensors.view(mapped, layout)
