"""Keeps the newest snapshot where a new process finds it. A failed write leaves the last whole."""

import json
import os
import re
import secrets
import tempfile
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import safetensors
import safetensors.torch
import torch
import xxhash
from torch import Tensor

import farpoint as fp
from farpoint.training.side_by_side import at_each
from farpoint.training.state import Frozen, Snapshot

FORMAT = 1
_LAYOUT = ("format", "step", "common", "members", "sites", "parts")
"""An index's other entries are the snapshot's notes."""


class OnDisk:
    """One safetensors file of the researcher's, replaced atomically."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = Path(path).resolve()
        self.title = str(self._path)

    def read(self) -> Snapshot | None:
        if not self._path.exists():
            # Now, so that a folder which cannot be written costs no training.
            self._path.parent.mkdir(parents=True, exist_ok=True)
            tempfile.TemporaryFile(dir=self._path.parent).close()
            return None
        try:
            fields = safetensors.torch.load(self._path.read_bytes())
        except safetensors.SafetensorError as error:
            raise self._unusable(str(error)) from None
        stated = fields.pop("checksum", None)
        if stated is None or not torch.equal(stated, _checksum(fields)):
            raise self._unusable("its checksum is missing or wrong")
        index = _index_of(fields, self.title)
        parts = {site: _parts_of(index, site, fields) for site in index["sites"]}
        return _snapshot_of(index, parts)

    def write(self, values: Mapping[str, Tensor]) -> None:
        """Takes the values of a snapshot's fields."""
        data = safetensors.torch.save({**values, "checksum": _checksum(values)})
        folder = self._path.parent
        descriptor, draft = tempfile.mkstemp(".partial", f".{self._path.name}.", folder)
        try:
            with open(descriptor, "wb") as file:
                file.write(data)
                file.flush()
                os.fsync(descriptor)
            os.replace(draft, self._path)
        finally:
            Path(draft).unlink(missing_ok=True)
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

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
        self._sites = sites
        self._pattern = re.compile(re.escape(name) + r"@(\d+)-[0-9a-f]{8}")

    def read(self) -> Snapshot | None:
        held = at_each(self._sites, self._saves)
        steps = {save: step for saves in held.values() for save, step in saves.items()}
        for save in sorted(steps, key=steps.__getitem__, reverse=True):
            holders = [site for site in held if save in held[site]]
            may_be_whole = steps[save] or len(holders) == len(held)
            if may_be_whole and (snapshot := self._read_whole(save, holders)):
                return snapshot
        if any(steps.values()):
            raise fp.SetupError(
                f"some sites have lost their part of the checkpoint {self._name!r}: leave those "
                "out of `sites`, or give another name to start afresh"
            )
        return None

    def write(self, snapshot: Snapshot) -> None:
        # The random part keeps a write that failed at some sites from mixing with a later one.
        save = f"{self._name}@{snapshot.step}-{secrets.token_hex(4)}"

        def store(site: str) -> None:
            fields = copies_of_fields(snapshot, [site])
            self._sites[site].save(save, {name: copy for name, (copy,) in fields.items()})

        def prune(site: str) -> None:
            for other in found[site].result().keys() - {save}:
                self._sites[site].delete(other)

        # Listed meanwhile, which saves a round trip.
        with ThreadPoolExecutor(len(snapshot.parts)) as pool:
            found = {site: pool.submit(self._saves, site) for site in snapshot.parts}
            at_each(snapshot.parts, store)
        at_each(snapshot.parts, prune)

    def _read_whole(self, save: str, holders: list[str]) -> Snapshot | None:
        def read_at(site: str) -> tuple[Any, dict[str, Frozen]]:
            fields = self._sites[site].dataset(save)
            index = _index_of(fields, self.title)
            return index, _parts_of(index, site, fields)

        indexes, parts = zip(*at_each(holders, read_at).values(), strict=True)
        if any(site in self._sites and site not in holders for site in indexes[0]["members"]):
            return None
        by_site = dict(zip(holders, parts, strict=True))
        return _snapshot_of(indexes[0], by_site)

    def _saves(self, site: str) -> dict[str, int]:
        found = self._sites[site].datasets()
        matches = [self._pattern.fullmatch(name) for name in found if found[name].owner]
        return {match[0]: int(match[1]) for match in matches if match}


def copies_of_fields(snapshot: Snapshot, sites: Sequence[str]) -> dict[str, list[Tensor]]:
    """These sites' parts as named tensors, and an index. A common one has a copy at each site."""
    fields: dict[str, list[Tensor]] = {}
    entries: list[dict[str, Any]] = []
    numbers: dict[str, dict[str, int]] = {site: {} for site in sites}

    def named(segments: list[Tensor]) -> list[str]:
        names = [str(number) for number in range(len(fields), len(fields) + len(segments))]
        fields.update({name: [each] for name, each in zip(names, segments, strict=True)})
        return names

    for site in sites:
        for name, part in snapshot.parts[site].items():
            if name in snapshot.common and site != sites[0]:
                numbers[site][name] = number = numbers[sites[0]][name]
                if part.outline == entries[number]["outline"]:
                    for field, copy in zip(entries[number]["at_site"], part.at_site, strict=True):
                        fields[field].append(copy)
            else:
                numbers[site][name] = len(entries)
                at_site, local = named(part.at_site), named(part.local)
                entries.append({"outline": part.outline, "at_site": at_site, "local": local})
    index = {"format": FORMAT, "step": snapshot.step, "common": snapshot.common, **snapshot.notes}
    index |= {"members": list(snapshot.parts), "sites": numbers, "parts": entries}
    text = bytearray(json.dumps(index), "ascii")
    return {**fields, "index": [torch.frombuffer(text, dtype=torch.uint8)]}


def _index_of(fields: Mapping[str, Tensor], source: str) -> Any:
    index = json.loads(fields["index"].cpu().numpy().tobytes())
    if index["format"] != FORMAT:
        raise fp.SetupError(f"{source} has format {index['format']}: use the release that wrote it")
    return index


def _snapshot_of(index: Any, parts: dict[str, dict[str, Frozen]]) -> Snapshot:
    notes = {name: value for name, value in index.items() if name not in _LAYOUT}
    return Snapshot(index["step"], parts, tuple(index["common"]), notes)


def _parts_of(index: Any, site: str, fields: Mapping[str, Tensor]) -> dict[str, Frozen]:
    entries = {name: index["parts"][number] for name, number in index["sites"][site].items()}
    return {
        name: Frozen(
            entry["outline"],
            [fields[field] for field in entry["at_site"]],
            [fields[field] for field in entry["local"]],
        )
        for name, entry in entries.items()
    }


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
