"""Flipped bytes, and full and slow disks. Only a full disk excuses an error."""

import collections
import errno
import os
from pathlib import Path

from tests.store.helpers import flip_byte

_FULL = os.strerror(errno.ENOSPC)


class DiskFaults:
    def __init__(self, world, rng, sound_store):
        """No byte is flipped in the folder numbered `sound_store`, so every read must succeed."""
        self.counts = collections.Counter()
        self._world, self._rng = world, rng
        self._rotting = 3 - sound_store
        self._full_until = {}
        self._writes_left = 0
        world.patch(os, "pwrite", self._failing(os.pwrite))
        world.is_expected = lambda record: bool(self._full_until) and _FULL in record.getMessage()
        for site in world.sites.values():
            site.disk_s = self._duration_s
            site.on_disk_work = self._after(site.on_disk_work, site)

    def _after(self, earlier, site):
        def on_disk_work():
            earlier()
            if (draw := self._rng.random()) < 0.3:
                self._flip(site)
            elif draw < 0.35:
                self._fill(site)

        return on_disk_work

    def _duration_s(self):
        if self._rng.random() < 0.9:
            return 0.002
        self.counts["slow_reads_and_writes"] += 1
        return self._rng.uniform(0, 3)

    def _flip(self, site):
        paths = [
            path
            for path in sorted(site.disk.folders[self._rotting].rglob("*"))
            if path.suffix in (".data", ".manifest")
        ]
        if paths:
            path = self._rng.choice(paths)
            self._world.tell(f"a byte of {site.name}'s {path.suffix} file flips")
            flip_byte(path, int(self._rng.random() * path.stat().st_size))
            self.counts["flips"] += 1

    def _fill(self, site):
        world, duration_s = self._world, self._rng.uniform(0, 2)
        folder = self._rng.choice(site.disk.folders)
        world.tell(f"{site.name}'s disk {folder.name} fills up for {duration_s:.2f} s")
        self._full_until[folder] = world.now + duration_s
        self._writes_left = self._rng.randrange(3)
        world.expect_delay(duration_s)

    def _failing(self, pwrite):
        def write(descriptor, *given):
            world, path = self._world, Path(os.readlink(f"/proc/self/fd/{descriptor}"))
            for folder, until in self._full_until.items():
                if world.now < until and path.is_relative_to(folder):
                    self._writes_left -= 1
                    if self._writes_left < 0:
                        self.counts["refused_writes"] += 1
                        world.excuses.lose([folder.parent.parent.name], world.now)
                        raise OSError(errno.ENOSPC, _FULL)
            return pwrite(descriptor, *given)

        return write
