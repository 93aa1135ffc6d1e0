"""Keeps the newest snapshot where a new process finds it. A failed write leaves the last whole."""

import json
import os
import re
import secrets
import tempfile
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import safetensors
import safetensors.torch
import torch
import xxhash
from torch import Tensor

import farpoint as fp
from farpoint.training.state import Frozen, Snapshot

FORMAT = 1
Terms = dict[str, Any]
"""The settings that the bits depend on, in JSON's types."""


class OnDisk:
    """One safetensors file of the researcher's, replaced atomically."""

    def __init__(self, path: str | os.PathLike[str], terms: Terms) -> None:
        self._path = Path(path).resolve()
        self._terms = terms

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
        index = _index_of(fields, self._terms, str(self._path))
        parts = {site: _parts_of(index, site, fields) for site in index["sites"]}
        return Snapshot(index["step"], parts, tuple(index["common"]))

    def write(self, snapshot: Snapshot) -> None:
        fields = _fields_of(snapshot, list(snapshot.parts), self._terms)
        arrivals = {name: fp.fetch(tensor) for name, tensor in fields.items()}
        values = {name: arrival.result() for name, arrival in arrivals.items()}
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

    def __init__(self, name: str, terms: Terms, sites: "Mapping[str, fp.Site]") -> None:
        self._name = name
        self._terms = terms
        self._sites = sites
        self._pattern = re.compile(re.escape(name) + r"@(\d+)-[0-9a-f]{8}")

    def read(self) -> Snapshot | None:
        held = dict(zip(self._sites, self._at_each(self._sites, self._saves), strict=True))
        steps = {save: step for saves in held.values() for save, step in saves.items()}
        for save in sorted(steps, key=steps.__getitem__, reverse=True):
            holders = [site for site in held if save in held[site]]
            if steps[save] and (snapshot := self._read_whole(save, holders)):
                return snapshot
            if not steps[save] and len(holders) == len(held):
                return None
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
            self._sites[site].save(save, _fields_of(snapshot, [site], self._terms))

        def prune(site: str) -> None:
            for other in found[site].result().keys() - {save}:
                self._sites[site].delete(other)

        # Listed meanwhile, which saves a round trip.
        with ThreadPoolExecutor(len(snapshot.parts)) as pool:
            found = {site: pool.submit(self._saves, site) for site in snapshot.parts}
            self._at_each(snapshot.parts, store)
        self._at_each(snapshot.parts, prune)

    def _read_whole(self, save: str, holders: list[str]) -> Snapshot | None:
        def read_at(site: str) -> tuple[Any, dict[str, Frozen]]:
            fields = self._sites[site].dataset(save)
            index = _index_of(fields, self._terms, f"the checkpoint {self._name!r}")
            return index, _parts_of(index, site, fields)

        indexes, parts = zip(*self._at_each(holders, read_at), strict=True)
        if any(site in self._sites and site not in holders for site in indexes[0]["members"]):
            return None
        by_site = dict(zip(holders, parts, strict=True))
        return Snapshot(indexes[0]["step"], by_site, tuple(indexes[0]["common"]))

    def _saves(self, site: str) -> dict[str, int]:
        found = self._sites[site].datasets()
        matches = [self._pattern.fullmatch(name) for name in found if found[name].owner]
        return {match[0]: int(match[1]) for match in matches if match}

    @staticmethod
    def _at_each(sites: Any, work: Callable[[str], Any]) -> list[Any]:
        """Side by side, since each waits for a round trip and a disk."""
        with ThreadPoolExecutor(len(sites)) as pool:
            return list(pool.map(work, sites))


def _fields_of(snapshot: Snapshot, sites: Sequence[str], terms: Terms) -> dict[str, Tensor]:
    """These sites' parts as named tensors, with the common ones once, and an index to them."""
    fields: dict[str, Tensor] = {}
    entries: list[dict[str, Any]] = []
    numbers: dict[str, dict[str, int]] = {site: {} for site in sites}

    def named(segments: list[Tensor]) -> list[str]:
        names = [str(number) for number in range(len(fields), len(fields) + len(segments))]
        fields.update(zip(names, segments, strict=True))
        return names

    for site in sites:
        for name, part in snapshot.parts[site].items():
            if name in snapshot.common and site != sites[0]:
                numbers[site][name] = numbers[sites[0]][name]
            else:
                numbers[site][name] = len(entries)
                at_site, local = named(part.at_site), named(part.local)
                entries.append({"outline": part.outline, "at_site": at_site, "local": local})
    index = {"format": FORMAT, "terms": terms, "step": snapshot.step, "common": snapshot.common}
    index |= {"members": list(snapshot.parts), "sites": numbers, "parts": entries}
    text = bytearray(json.dumps(index), "ascii")
    return {**fields, "index": torch.frombuffer(text, dtype=torch.uint8)}


def _index_of(fields: Mapping[str, Tensor], terms: Terms, source: str) -> Any:
    index = json.loads(fields["index"].cpu().numpy().tobytes())
    if index["format"] != FORMAT:
        raise fp.SetupError(f"{source} has format {index['format']}: use the release that wrote it")
    for name, value in terms.items():
        saved = index["terms"][name]
        # A term that is given for each site may be for other sites than last time.
        if isinstance(value, dict):
            saved = {site: saved.get(site, value[site]) for site in value}
        if saved != value:
            detail = f": {saved}, not {value}" if len(repr((saved, value))) < 400 else ""
            raise fp.SetupError(
                f"{source} is of a run that differs in {name}{detail}. Use the same settings to "
                "resume it, or another checkpoint to start afresh"
            )
    return index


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
