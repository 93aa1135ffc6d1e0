"""Changes that could not wait for the writers' lock, as files beside the mirrors.

Every reader lays them over the state. The next writer takes them into the log before its own
change, with a key that says so, and then removes the files. A writer that was frozen meanwhile and
goes on later comes before them, so it cannot undo one.
"""

import contextlib
import os
import re
import secrets
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from farpoint.site.catalogue.interface import Changes
from farpoint.site.durable import opened, sync_directory, write_all

_NAME = re.compile(r"notice-[0-9]{20}-[0-9a-f]{16}")
_TAKEN = "catalogue/"
_CHECKSUM_BYTES = 8
_decode = msgspec.msgpack.Decoder(tuple[str, Changes]).decode


class Notice(NamedTuple):
    name: str
    """Notices apply in the order of their names."""
    signature: str
    changes: Changes

    @classmethod
    def after(cls, others: Iterable["Notice"], signature: str, changes: Changes) -> "Notice":
        number = max([time.time_ns(), *(int(each.name.split("-")[1]) + 1 for each in others)])
        return cls(f"notice-{number:020}-{secrets.token_hex(8)}", signature, changes)

    @property
    def key(self) -> str:
        """The log has it once it has the changes. A backup may bring the file back."""
        return _TAKEN + self.name

    def post(self, directory: Path) -> None:
        body = msgspec.msgpack.encode((self.signature, self.changes))
        with opened(directory / self.name, os.O_WRONLY | os.O_CREAT | os.O_EXCL) as file:
            write_all(file, 0, xxhash.xxh3_64_digest(body) + body)
            os.fsync(file)
        sync_directory(directory)


def notices_in(directories: Iterable[Path]) -> list[Notice]:
    """A copy that is half written, damaged or on a failed disk is passed over."""
    found = {}
    for directory in directories:
        for name in filter(_NAME.fullmatch, _names_in(directory)):
            with contextlib.suppress(OSError):
                content = (directory / name).read_bytes()
                body = content[_CHECKSUM_BYTES:]
                if xxhash.xxh3_64_digest(body) == content[:_CHECKSUM_BYTES]:
                    found[name] = Notice(name, *_decode(body))
    return [found[name] for name in sorted(found)]


def _names_in(directory: Path) -> list[str]:
    with contextlib.suppress(OSError), opened(directory, os.O_RDONLY | os.O_NOATIME) as listed:
        return os.listdir(listed)
    return []
