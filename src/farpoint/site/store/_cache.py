"""The site's cache of checked data, which its executors share.

An image is some fields, checked and then sealed in memory that no process can write to and that
never goes back to a store's disk. It lives while any executor has it mapped. Each such executor
leaves a note in the run folder, by which the others find the image and keep within the limit.
"""

import contextlib
import fcntl
import mmap
import os
import time
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path

from farpoint import linux
from farpoint.site.durable import opened
from farpoint.site.store._folder import names_in
from farpoint.wire.limits import MIB

SMALL_IMAGE_BYTES_MAX = 64 * MIB
_LOCK_TRIES, _LOCK_PAUSE_S = 50, 0.002
_LARGE_SHARE = 7 / 8
"""The rest is kept for small images, such as labels, for which the disk costs relatively most."""


class Image(mmap.mmap):
    """Unlike a plain mapping, it can be referred to weakly."""


class Cache:
    def __init__(self, run_dir: Path, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self._folder = run_dir / "cache"
        self._images: weakref.WeakValueDictionary[str, Image] = weakref.WeakValueDictionary()

    def could_hold(self, size_bytes: int) -> bool:
        return size_bytes <= self._limit_for(size_bytes)

    def image(self, key: str, size_bytes: int, fill: Callable[[int], None] | None) -> Image | None:
        """The image, if it is there or `fill` can write it to a new file's descriptor.

        None if there is no room, or if another thread or executor is still filling it.
        """
        if (image := self._images.get(key)) is not None:
            return image
        claimed = self._claim(key, size_bytes, may_create=fill is not None)
        if claimed is None:
            return None
        try:
            if fill and not linux.is_sealed(claimed):
                os.ftruncate(claimed, size_bytes)
                fill(claimed)
                linux.seal(claimed)
            # Not populated, which would hold up the process's other sessions for 0.2 s a gigabyte.
            flags = mmap.MAP_PRIVATE
            image = self._images[key] = Image(claimed, size_bytes, flags, mmap.PROT_READ)
        except BaseException:
            os.close(claimed)
            raise
        weakref.finalize(image, os.close, claimed)
        return image

    def _limit_for(self, size_bytes: int) -> float:
        return self.limit_bytes * (1 if size_bytes <= SMALL_IMAGE_BYTES_MAX else _LARGE_SHARE)

    def _claim(self, key: str, size_bytes: int, may_create: bool) -> int | None:
        """A descriptor of the sealed image, or of a new and empty one."""
        claimed = None
        try:
            self._folder.mkdir(0o700, exist_ok=True)
            with opened(self._folder) as folder:
                _lock_soon(folder)
                held = {each: (size, path) for each, size, path in self._holders()}
                used_bytes = sum(size for size, _ in held.values())
                if key in held:
                    claimed = os.open(held[key][1], os.O_RDONLY)
                    if not (linux.is_sealed(claimed) and _is_image(f"self/fd/{claimed}", key)):
                        raise BlockingIOError
                elif may_create and used_bytes + size_bytes <= self._limit_for(size_bytes):
                    claimed = linux.memfd_create(f"farpoint-{key}", may_seal=True)
                if claimed is not None:
                    (self._folder / f"{key}-{size_bytes}-{os.getpid()}-{claimed}").touch(0o600)
        except OSError:
            # Reading goes on without the cache.
            if claimed is not None:
                os.close(claimed)
            return None
        return claimed

    def _holders(self) -> Iterator[tuple[str, int, str]]:
        """The key, size and path of each image that a living process holds."""
        for name in names_in(self._folder):
            key, size, process, descriptor = name.split("-")
            if _is_image(f"{process}/fd/{descriptor}", key):
                yield key, int(size), f"/proc/{process}/fd/{descriptor}"
            else:
                (self._folder / name).unlink(missing_ok=True)


def _is_image(descriptor: str, key: str) -> bool:
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{descriptor}").startswith(f"/memfd:farpoint-{key} ")
    return False


def _lock_soon(descriptor: int) -> None:
    """A paused executor may hold the lock, and must not hold up the others."""
    for _ in range(_LOCK_TRIES):
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(_LOCK_PAUSE_S)
    raise BlockingIOError
