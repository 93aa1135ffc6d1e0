"""A checkpoint's contents: a snapshot as named tensors, and an index that describes them."""

import json
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor

import farpoint as fp
from farpoint.training.digests import Digest
from farpoint.training.roster import log
from farpoint.training.state import Frozen, Snapshot, refuse_to_save

FORMAT = 3
"""Format 1 has no lineage and no journal, and its files hold typed tensors. Format 2 has fewer
kinds of entries in its journal."""
_LAYOUT = ("format", "step", "common", "members", "sites", "parts", "lineage")
"""An index's other entries are the snapshot's notes."""


def copies_of_fields(
    snapshot: Snapshot, sites: Sequence[str], lineage: Any = None
) -> dict[str, list[Tensor]]:
    """These sites' parts as named tensors, and an index.

    A part that several sites are shown to have alike is there once, with each one's copy.
    """
    fields: dict[str, list[Tensor]] = {}
    entries: list[dict[str, Any]] = []
    numbers: dict[str, dict[str, int]] = {site: {} for site in sites}

    def named(segments: list[Tensor]) -> list[str]:
        names = [str(number) for number in range(len(fields), len(fields) + len(segments))]
        fields.update({name: [each] for name, each in zip(names, segments, strict=True)})
        return names

    digests = {
        (site, name): [Digest(each) for each in (part.at_site, part.local) if len(sites) > 1]
        for site in sites
        for name, part in snapshot.parts[site].items()
    }
    known: dict[str, int] = {}
    for (site, name), own in digests.items():
        part = snapshot.parts[site][name]
        contents = json.dumps(
            [name, part.outline, [each.value() for each in own]], default=refuse_to_save
        )
        numbers[site][name] = number = known.setdefault(contents, len(entries))
        if number < len(entries):
            for field, copy in zip(entries[number]["at_site"], part.at_site, strict=True):
                fields[field].append(copy)
        else:
            at_site, local = named(part.at_site), named(part.local)
            entries.append({"outline": part.outline, "at_site": at_site, "local": local})
    index = {"format": FORMAT, "step": snapshot.step, "lineage": lineage, **snapshot.notes}
    index |= {"members": list(snapshot.parts), "sites": numbers, "parts": entries}
    texts = {"index": json.dumps(index).encode(), "journal": snapshot.journal}
    return fields | {
        k: [torch.frombuffer(bytearray(v), dtype=torch.uint8)] for k, v in texts.items()
    }


def index_of(fields: Mapping[str, Tensor], source: str) -> Any:
    index = json.loads(fields["index"].cpu().numpy().tobytes())
    if index["format"] not in (1, 2, FORMAT):
        raise fp.SetupError(f"{source} has format {index['format']}: use the release that wrote it")
    return index


def snapshot_of(
    index: Any, parts: dict[str, dict[str, Frozen]], fields: Mapping[str, Tensor], source: str
) -> Snapshot:
    """`fields` are any one site's."""
    if index["format"] == 1 and index["step"]:
        unknown = (
            "that no other run replaced it, that it has each site's own frozen parameters, that "
            "this script took the same steps, or that your code's own state is as it was"
        )
        if "pins" not in index["terms"]:
            unknown += ", or that it had this run's code, optimizer's settings and records"
        log.warning("%s is of an earlier release: it cannot be verified %s", source, unknown)
    notes = {name: value for name, value in index.items() if name not in _LAYOUT}
    journal = fields["journal"].cpu().numpy().tobytes() if "journal" in fields else b""
    return Snapshot(index["step"], parts, notes, journal)


def parts_of(index: Any, site: str, fields: Mapping[str, Tensor]) -> dict[str, Frozen]:
    entries = {name: index["parts"][number] for name, number in index["sites"][site].items()}
    return {
        name: Frozen(
            entry["outline"],
            [fields[field] for field in entry["at_site"]],
            [fields[field] for field in entry["local"]],
        )
        for name, entry in entries.items()
    }
