"""Keeps the newest snapshot where a new process finds it.

A failed write leaves the last whole, and a write replaces only what its run has read or written.
"""

import fcntl
import os
import re
import secrets
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import safetensors
import safetensors.torch
import torch
import xxhash
from torch import Tensor

import farpoint as fp
from farpoint.training import lineage, shelves
from farpoint.training.checkpoint_fields import copies_of_fields, index_of, parts_of, snapshot_of
from farpoint.training.side_by_side import at_each
from farpoint.training.state import Snapshot


class OnDisk:
    """One safetensors file of the researcher's, replaced atomically."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = Path(path).resolve()
        self.title, self.shelf = str(self._path), shelves.Folder(self._path)
        self._parent: list[int] | None = None
        """The checksum of the file that this run last read or wrote."""

    def read(self) -> Snapshot | None:
        if not self._path.exists():
            # Now, so that a folder which cannot be written costs no training.
            self._path.parent.mkdir(parents=True, exist_ok=True)
            tempfile.TemporaryFile(dir=self._path.parent).close()
            return None
        try:
            stored = safetensors.torch.load(self._path.read_bytes())
        except safetensors.SafetensorError as error:
            raise self._unusable(str(error)) from None
        stated = stored.pop("checksum", None)
        if stated is None or not torch.equal(stated, _checksum(stored)):
            raise self._unusable("its checksum is missing or wrong")
        self._parent, fields = stated.tolist(), _typed(stored)
        index = index_of(fields, self.title)
        parts = {site: parts_of(index, site, fields) for site in index["sites"]}
        return snapshot_of(index, parts, fields, self.title)

    def write(self, values: Mapping[str, Tensor]) -> None:
        """Takes the values of a snapshot's fields."""
        stored = _as_bytes(values)
        checksum = _checksum(stored)
        data = safetensors.torch.save({**stored, "checksum": checksum})
        descriptor, draft = tempfile.mkstemp(".partial", f".{self._path.name}.", self._path.parent)
        try:
            with open(descriptor, "wb") as file:
                file.write(data)
                file.flush()
                os.fsync(descriptor)
            self._replace_by(draft, checksum)
        finally:
            Path(draft).unlink(missing_ok=True)

    def _replace_by(self, draft: str, checksum: Tensor) -> None:
        folder = os.open(self._path.parent, os.O_RDONLY)
        try:
            fcntl.flock(folder, fcntl.LOCK_EX)
            if self._path.exists() and not self._is_parent():
                raise _taken(self.title)
            os.replace(draft, self._path)
            self._parent = checksum.tolist()
            fcntl.flock(folder, fcntl.LOCK_UN)
            os.fsync(folder)
        finally:
            os.close(folder)

    def _is_parent(self) -> bool:
        try:
            with safetensors.safe_open(self._path, "pt") as file:
                return bool(file.get_tensor("checksum").tolist() == self._parent)
        except safetensors.SafetensorError as error:
            raise self._unusable(str(error)) from None

    def _unusable(self, reason: str) -> Exception:
        return fp.SetupError(
            f"{self._path} is damaged or is no checkpoint ({reason}): restore it, or give another "
            "path to start afresh"
        )


class AtSites:
    """A saved dataset at each site. Older ones are deleted only once every site has the new one.

    A run first saves its step 0, so that a first write which was cut short can be told from a
    checkpoint that a site has lost.
    """

    def __init__(self, name: str, sites: "Mapping[str, fp.Site]") -> None:
        self._name = name
        self.title = f"the checkpoint {name!r}"
        self._sites, self.shelf = sites, shelves.Saves(name, sites)
        self._pattern = re.compile(re.escape(name) + r"@\d+-[0-9a-f]{8}")
        self._writer = secrets.token_hex(8)
        self._line: dict[str, int] = {}
        self._superseded: dict[str, set[str]] = {site: set() for site in sites}
        """The saves that this run has found or written at each site, and so may delete."""

    def read(self) -> Snapshot | None:
        held = at_each(
            self._sites, lambda site: {x: self._open(site, x) for x in self._saves(site)}
        )
        indexes = {name: index for own in held.values() for name, (index, _) in own.items()}
        saves = [lineage.Save.of(name, index) for name, index in indexes.items()]
        last = lineage.newest(saves, held, self.title)
        self._line = lineage.line_after(saves)
        self._superseded = {site: set(own) for site, own in held.items()}
        if last is None:
            return None
        opened = {site: own[last.name] for site, own in held.items() if last.name in own}
        parts = {site: parts_of(index, site, fields) for site, (index, fields) in opened.items()}
        _, fields = next(iter(opened.values()))
        return snapshot_of(indexes[last.name], parts, fields, self.title)

    def write(self, snapshot: Snapshot) -> None:
        """Of two runs that write at once, at least one finds the other's save, and gives way."""
        # The random part keeps a write that failed at some sites from mixing with a later one.
        save = f"{self._name}@{snapshot.step}-{secrets.token_hex(4)}"
        self._line[self._writer] = self._line.get(self._writer, 0) + 1

        def store(site: str) -> None:
            self._superseded[site].add(save)
            fields = copies_of_fields(snapshot, [site], [self._writer, self._line])
            while True:
                try:
                    return self._sites[site].save(save, {k: copy for k, (copy,) in fields.items()})
                except fp.QuotaExceeded:
                    if not self.shelf.drop_one(self._sites[site]):
                        raise

        def prune(site: str) -> None:
            for other in found[site] - {save}:
                self._sites[site].delete(other)

        at_each(snapshot.parts, self._replaceable)
        at_each(snapshot.parts, store)
        try:
            found = at_each(snapshot.parts, self._replaceable)
        except fp.SetupError:
            at_each(snapshot.parts, lambda site: self._sites[site].delete(save))
            raise
        at_each(snapshot.parts, prune)

    def _replaceable(self, site: str) -> set[str]:
        """All the site's saves. Raises if one is of another run, unless that has not begun."""
        saves = self._saves(site)
        for name in saves - self._superseded[site]:
            if not lineage.Save.of(name, self._open(site, name)[0]).is_blank:
                raise _taken(self.title)
        return saves

    def _open(self, site: str, save: str) -> tuple[Any, dict[str, Tensor]]:
        try:
            fields = self._sites[site].dataset(save)
            return index_of(fields, self.title), fields
        except fp.ObjectLost as loss:
            # Raises if it is the session that is lost, which says nothing about the part.
            self._sites[site].datasets()
            raise fp.ObjectLost(
                f"{site} has lost its part {save!r} of {self.title}: ask its steward to restore "
                f"it, leave the site out of `sites`, or give another name to start afresh ({loss})"
            ) from loss

    def _saves(self, site: str) -> set[str]:
        found = self._sites[site].datasets()
        return {name for name in found if found[name].owner and self._pattern.fullmatch(name)}


def _taken(title: str) -> Exception:
    return fp.SetupError(
        f"another run has written {title} since this one read it, so it is left alone. Give each "
        "run a checkpoint of its own. `model()` still gives this run's model"
    )


def _as_bytes(values: Mapping[str, Tensor]) -> dict[str, Tensor]:
    """With the types in the names, since safetensors lacks some of PyTorch's."""
    return {
        f"{name}:{str(each.dtype).removeprefix('torch.')}": _viewed(each, torch.uint8)
        for name, each in values.items()
    }


def _typed(stored: Mapping[str, Tensor]) -> dict[str, Tensor]:
    fields = {}
    for key, tensor in stored.items():
        name, _, dtype = key.partition(":")
        fields[name] = _viewed(tensor, getattr(torch, dtype)) if dtype else tensor
    return fields


def _viewed(flat: Tensor, dtype: torch.dtype) -> Tensor:
    return flat.view(dtype) if len(flat) else flat.new_empty(0, dtype=dtype)


def _checksum(fields: Mapping[str, Tensor]) -> Tensor:
    digest = xxhash.xxh3_128()
    for name, tensor in sorted(fields.items()):
        digest.update(f"{name} {tensor.dtype} {tensor.numel()} ".encode())
        if tensor.numel():
            digest.update(tensor.view(torch.uint8).numpy().data)
    return torch.tensor(list(digest.digest()), dtype=torch.uint8)


Keeper = OnDisk | AtSites


def keeper_for(
    checkpoint: str | os.PathLike[str] | None, where: str, sites: "Mapping[str, fp.Site]"
) -> Keeper | None:
    if checkpoint is None:
        if where == "sites":
            raise ValueError("checkpoint_at='sites' needs a name: give it as checkpoint")
        return None
    return AtSites(os.fspath(checkpoint), sites) if where == "sites" else OnDisk(checkpoint)
