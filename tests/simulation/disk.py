"""A real folder that loses, at a power cut, everything that was not synced."""

import os
import shutil
import stat


class Disk:
    def __init__(self, root):
        root.mkdir(parents=True)
        self.root = root
        self.folders = [root / name for name in ("state", "a", "b")]
        self.syncs_left = float("inf")
        """The power fails after this many more syncs."""
        self._backup = root.with_name(f"{root.name}.backup")
        self._synced = {}
        """By inode: a file's bytes, or a directory's entries."""
        self._pins = []
        """Descriptors that keep the inodes' numbers from being used again."""

    def sync(self, path):
        self.syncs_left -= 1
        if self.syncs_left >= 0:
            self._remember(path)

    def lose_power(self):
        synced, self._synced, pins, self._pins = self._synced, {}, self._pins, []
        entries = synced.get(self.root.stat().st_ino, {})
        for path in self.root.iterdir():
            shutil.rmtree(path)
        self._restore(self.root, entries, synced)
        self.syncs_left = float("inf")
        for pin in pins:
            os.close(pin)

    def back_up(self):
        shutil.rmtree(self._backup, ignore_errors=True)
        shutil.copytree(self.root, self._backup)

    def roll_back(self, ages):
        """Each folder stays "current", or comes back "old" from the last backup, or "empty"."""
        for folder, age in zip(self.folders, ages, strict=True):
            if age != "current":
                shutil.rmtree(folder, ignore_errors=True)
                if age == "old" and (self._backup / folder.name).exists():
                    shutil.copytree(self._backup / folder.name, folder)
                folder.mkdir(exist_ok=True)
                for path in (folder, *folder.rglob("*"), self.root):
                    self._remember(path)

    def close(self):
        while self._pins:
            os.close(self._pins.pop())

    def _pin(self, path):
        self._pins.append(os.open(path, os.O_PATH))
        status = os.fstat(self._pins[-1])
        return status.st_ino, stat.S_ISDIR(status.st_mode)

    def _remember(self, path):
        inode, is_directory = self._pin(path)
        if is_directory:
            self._synced[inode] = {entry.name: self._pin(entry) for entry in path.iterdir()}
        else:
            self._synced[inode] = path.read_bytes()

    def _restore(self, directory, entries, synced):
        for name, (inode, is_directory) in entries.items():
            path = directory / name
            if is_directory:
                path.mkdir()
                self._restore(path, synced.get(inode, {}), synced)
            else:
                path.write_bytes(synced.get(inode, b""))
                self._remember(path)
        self._remember(directory)
