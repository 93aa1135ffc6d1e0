"""What each channel and class of a field stands for, in a form that an append can compare.

A fact is kept only if no record contradicts it. A header's own text is kept only as a checksum.
"""

from collections.abc import Mapping, Sequence
from pathlib import Path

from farpoint.errors import SetupError
from farpoint.importers import units
from farpoint.importers.channel_names import common_kind
from farpoint.importers.file_names import channel_named, checksum, is_usual_channel, words_in
from farpoint.importers.options import Sources
from farpoint.importers.records import ScanField
from farpoint.importers.scan import Scan
from farpoint.wire.descriptions import FieldDescription

Facts = Mapping[str, str]
"""Each key is a topic, " of ", and a scan or one of its classes, as in "units of scan 1"."""


def facts_of(found: ScanField, sources: Sources) -> dict[str, str]:
    patterns = sources.patterns.get(found.name, ())
    is_measured = not found.is_mask and units.unit_named(sources.units.get(found.name, "unstated"))
    sources_of = [
        _source(kind, patterns[at] if patterns else "") for at, kind in enumerate(found.kinds)
    ]
    facts = {}
    for at, scans in enumerate(zip(*(each.scans for each in found.records), strict=True)):
        said: dict[str, set[str | None]] = {"directions": {_directions(scans)}}
        if is_measured:
            said["units"] = {_unit(scan.meaning.units) for scan in scans}
            said["modality"] = {scan.meaning.modality for scan in scans}
            said["b-values"] = {_b_values(scans, sources.frames, found.name)}
        if patterns or not found.is_mask:
            # Two channels may both be T1, before and after contrast.
            is_shared = patterns and sources_of.count(sources_of[at]) > 1
            said["source"] = {_pattern_checksum(patterns[at]) if is_shared else sources_of[at]}
        if patterns and is_measured and not sources.each_scan:
            said["kind"] = {common_kind([each.origins[at] for each in found.records])}
        for topic, values in said.items():
            if len(stated := list(filter(None, values))) == 1:
                facts[f"{topic} of scan {at}"] = stated[0]
        if found.is_mask:
            names = _class_names(scans)
            facts |= {f"name of scan {at}, {key}": checksum(names[key]) for key in names}
    return facts


def to_keep(facts: Facts, description: FieldDescription) -> dict[str, str]:
    """Those that the description does not already say."""
    said = {"units": description.units, "modality": description.modality}
    return {key: each for key, each in facts.items() if each != said.get(_topic(key))}


def require_agreement(field: str, old: Facts, new: Facts, has_names: bool) -> None:
    """`has_names` is whether the steward vouches for the channels with --channels."""
    # One channel that is found in another way has only one place left, but two could be swapped.
    changed = [key for key in new if _topic(key) == "source" and old.get(key, new[key]) != new[key]]
    for key, after in new.items():
        before, topic = old.get(key), _topic(key)
        group = key.partition(",")[0] if topic == "name" else topic
        moved = [k for k in old if old[k] == after and k.startswith(group) and new.get(k) != after]
        if before == after:
            continue
        if topic == "source":
            are_usual = before and is_usual_channel(before) and is_usual_channel(after)
            is_wrong = bool(moved or (are_usual and not has_names and "MR" not in (before, after)))
            is_wrong |= key in changed and len(changed) > 1 and not has_names
            cure = "give --match once for each channel, in the dataset's order"
            cure += "" if moved else ", and --channels if the patterns differ from its import's"
        elif topic == "kind":
            is_wrong = bool(before) and not has_names
            cure = "correct --match, or give --channels if they are the dataset's all the same"
        elif topic == "name":
            is_wrong, cure = bool(before or moved), "number the segments or classes alike"
        else:
            is_wrong = bool(before)
            mixture = f", or give --units {field}=arbitrary if the mixture is meant"
            cure = "convert them" + (mixture if topic in ("units", "modality", "b-values") else "")
        if is_wrong:
            had = f"it has {before}" if before else f"it has that as the {moved[0]}"
            raise SetupError(
                f"the new {field!r} differ from the dataset's in the {key}: they have {after}, "
                f"but {had}: {cure}"
            )


def _topic(key: str) -> str:
    return key.partition(" ")[0]


def _unit(unit: str | None) -> str | None:
    return unit if unit is None or units.is_listed(unit) else checksum(unit) if unit else "no unit"


def _source(kind: str | None, pattern: str) -> str | None:
    """A usual channel's name, by the files or else the pattern, or a checksum of the pattern."""
    if kind and is_usual_channel(kind):
        return kind
    if kind and kind.isdigit() and not pattern:
        return _pattern_checksum(kind)
    usual = [each for each in map(channel_named, words_in(pattern)) if is_usual_channel(each)]
    return usual[0] if len(usual) == 1 else _pattern_checksum(pattern)


def _pattern_checksum(pattern: str) -> str | None:
    words = sorted(words_in(pattern))
    return checksum(" ".join(words)) if words else None


def _directions(scans: Sequence[Scan]) -> str | None:
    for scan in scans:
        if scan.directions != scans[0].directions:
            raise SetupError(
                f"{scan.path} and {scans[0].path} differ in their directions, so one could be "
                "mirrored: save them alike"
            )
    return None if scans[0].grid.is_volume else ",".join(map(str, scans[0].directions))


def _b_values(scans: Sequence[Scan], frames: int | None, field: str) -> str | None:
    stated = {",".join(map(str, e.b_values[:frames])): e.path for e in scans if e.b_values}
    if len(stated) > 1:
        (one, path), (other, other_path), *_ = stated.items()
        raise SetupError(
            f"the channels of {path} have the b-values {one}, but those of {other_path} have "
            f"{other}: import them as separate datasets, or give --units {field}=arbitrary if the "
            "mixture is meant"
        )
    return next(iter(stated), None)


def _class_names(scans: Sequence[Scan]) -> dict[str, str]:
    """A number has one name in all files, and a name does not move to another number."""
    names: dict[str, tuple[str, Path]] = {}
    keys: dict[str, tuple[set[str], Path]] = {}
    for scan in scans:
        own = {key: name.casefold() for key, name in scan.meaning.class_names.items()}
        for key, name in own.items():
            places = {each for each in own if own[each] == name}
            first_name, path = names.setdefault(key, (name, scan.path))
            first_places, other = keys.setdefault(name, (places, scan.path))
            if first_name != name or not places & first_places:
                raise SetupError(
                    f"{scan.path} has {scan.meaning.class_names[key]!r} as {key}, unlike "
                    f"{path if first_name != name else other}: number the segments or colours alike"
                )
    return {key: name for key, (name, _) in names.items()}
