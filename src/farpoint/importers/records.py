"""Decides which of a folder's scans make one record, and refuses where it would have to guess."""

import collections
import dataclasses
import itertools
import re
from collections.abc import Sequence
from pathlib import Path

from farpoint.errors import SetupError
from farpoint.importers import belonging, nnunet
from farpoint.importers.file_names import MASK, checksum, is_mask_word, names_a_mask, split_name
from farpoint.importers.folders import Found, find_scans
from farpoint.importers.options import Sources
from farpoint.importers.path_words import spelling
from farpoint.importers.scan import Scan, scan_name
from farpoint.importers.short_names import require_own_short_names

_LISTED_MAX = 8
_CURE = (
    "pick with --match PATTERN, once for each channel, "
    "or give --each-scan if every scan is a record of its own"
)


@dataclasses.dataclass(frozen=True)
class Record:
    """One field of one record. Its scans are its channels, in order."""

    name: str
    scans: tuple[Scan, ...]
    spellings: tuple[str, ...]
    """What another folder or a table may call it, the likeliest first."""
    patient: str
    """From a DICOM header, for finding its labels."""
    further_names: tuple[tuple[str, str], ...] = ()
    """For each channel after the first: its own name, and the end of its path."""
    origins: tuple[Found, ...] = ()


@dataclasses.dataclass(frozen=True)
class ScanField:
    name: str
    folder: Path
    records: Sequence[Record]
    is_mask: bool
    channels: tuple[str, ...] | None = None
    classes: tuple[str, ...] | None = None
    kinds: tuple[str | None, ...] = ()
    """What every record's file names call each of its scans."""


@dataclasses.dataclass(frozen=True)
class _Part:
    found: Found
    name: str
    """What the scan would be called as a record of its own."""
    owner: str
    """The name of its record."""
    kind: str | None
    """Which of its record's scans it is, if its name says."""


def find_records(sources: Sources) -> list[ScanField]:
    """Each has the same records, in the order of the first one's names."""
    fields: list[ScanField] = []
    for name, folder in sources.paths:
        whole = nnunet.training_folders(folder) if name is None else None
        for field, path in whole or [(name, folder)]:
            fields += _fields_in(path, field, sources)
    first = fields[0]
    fields = [dataclasses.replace(each, records=_partners(first, each)) for each in fields]
    names = set() if sources.each_scan else {each.name for each in first.records}
    spellings = {*map(spelling, names)}
    checked = []
    for records in zip(*(each.records for each in fields), strict=True):
        members = [
            belonging.Member(
                found.scan.path,
                Path() if sources.each_scan else _place(found).relative_to(field.folder),
                found.series.patient if found.series else "",
                field.is_mask,
                sources.patterns.get(field.name, ()),
                field.name in sources.own_grids,
                found.series.study if found.series else "",
                found.scan.frame_of_reference,
                field.name,
                field.name in sources.same_visits,
            )
            for field, record in zip(fields, records, strict=True)
            for found in record.origins
        ]
        belonging.require_one_patient(members, names)
        belonging.require_no_other_record(members, spellings)
        belonging.require_one_visit(members)
        belonging.require_one_side(members)
        belonging.require_agreeing_names(members)
        belonging.require_no_rival_visit(members)
        checked.append(members)
    require_own_short_names(checked)
    return fields


def _place(found: Found) -> Path:
    return found.scan.path if found.is_one_file else found.scan.path.parent


def _fields_in(folder: Path, given_name: str | None, sources: Sources) -> list[ScanField]:
    name = given_name or "scans"
    patterns = sources.patterns.get(name, ())
    found, unmatched = find_scans(folder, patterns)
    parts = _parts(found, folder, patterns, sources.each_scan)
    if not sources.each_scan:
        picks = [(e.name, patterns[at]) for e in parts for at in e.found.patterns]
        belonging.require_a_match(unmatched, picks)
    masks = [each for each in parts if each.kind == MASK]
    images = [each for each in parts if each.kind != MASK]
    is_mask = names_a_mask(name) or name in sources.masks or bool(sources.classes_of(name))
    is_mask |= not images or (not masks and is_mask_word(folder.absolute().name))
    chosen = masks if is_mask and masks else images
    if patterns and is_mask:
        # A pattern that picks any file named as a mask is not for scans.
        taken = {at for each in masks for at in each.found.patterns}
        chosen = [*masks, *(each for each in images if not taken & {*each.found.patterns})]
    fields = [_field(name, folder, chosen, is_mask, patterns)]
    is_wanted = given_name is None and "masks" not in dict(sources.paths) and not patterns
    if is_wanted and masks and chosen is images:
        fields.append(_field("masks", folder, masks, True, ()))
    elif missing := {each.owner for each in parts} - {each.owner for each in chosen}:
        raise SetupError(
            f"{min(missing)!r} in {folder} has no {'mask' if is_mask else 'scan, only a mask'}: "
            "add it, or move that record out"
        )
    return fields


def _parts(
    found: Sequence[Found], folder: Path, patterns: Sequence[str], each_scan: bool
) -> list[_Part]:
    loose = [each for each in found if each.scan.path.parent == folder]
    nested = [each for each in found if each.scan.path.parent != folder]
    parts = [_loose_part(each, name, patterns) for each, name in _loose_names(loose, folder)]
    parts += [_nested_part(each, folder) for each in nested]
    if each_scan:
        return _apart(parts, folder)
    parts = _by_study(parts, folder, patterns)
    names = [each.name for each in parts]
    if not nested and not patterns and (numbered := nnunet.channel_files(folder, names)):
        return [
            dataclasses.replace(each, owner=case, kind=number)
            for each, (case, number) in zip(parts, numbered, strict=True)
        ]
    return parts


def _by_study(parts: Sequence[_Part], folder: Path, patterns: Sequence[str]) -> list[_Part]:
    """Loose volumes of different kinds from one patient's study are parts of one record."""
    studies: dict[tuple[str, str], list[int]] = {}
    for at, each in enumerate(parts):
        series, scan = each.found.series, each.found.scan
        if series and series.patient and scan.grid.is_volume and scan.path.parent == folder:
            studies.setdefault((series.patient, series.study), []).append(at)
    joined = list(parts)
    for (patient, _), places in studies.items():
        if len(patterns) > 1 or len({parts[at].found.description for at in places}) > 1:
            for at in places:
                joined[at] = dataclasses.replace(parts[at], owner=patient)
    return joined


def _loose_names(loose: Sequence[Found], folder: Path) -> list[tuple[Found, str]]:
    """A file's name, and for a series of files the folder's, its UID, or its patient's."""
    uses = collections.Counter(each.series.uid for each in loose if each.series)

    def name(each: Found) -> str:
        if each.is_one_file or not each.series:
            return scan_name(each.scan.path.name)
        if uses.total() == 1:
            return folder.resolve().name
        is_own = each.series.uid and uses[each.series.uid] == 1
        return each.series.uid if is_own else each.series.patient or scan_name(each.scan.path.name)

    return [(each, name(each)) for each in loose]


def _loose_part(found: Found, name: str, patterns: Sequence[str]) -> _Part:
    if not found.is_one_file:
        return _Part(found, name, name, None)
    owner, kind = split_name(name)
    for pattern in (patterns[at] for at in found.patterns):
        ending = scan_name(pattern.strip("*").rstrip("."))
        if ending and name.lower().endswith(ending.lower()):
            owner = name[: -len(ending)].rstrip("-_. ")
    return _Part(found, name, owner, kind) if owner else _Part(found, name, name, None)


def _nested_part(found: Found, folder: Path) -> _Part:
    owner = found.scan.path.relative_to(folder).parts[0]
    if found.series:
        return _Part(found, owner, owner, None)
    _, kind = split_name(found.scan.path.name)
    is_in_masks = is_mask_word(found.scan.path.parent.name)
    return _Part(found, owner, owner, MASK if is_in_masks else kind)


def _apart(parts: Sequence[_Part], folder: Path) -> list[_Part]:
    """Each scan as a record, named by its path. A mask goes with the scan whose name it shares."""
    apart = []
    for each in parts:
        path = each.found.scan.path.relative_to(folder)
        if path.parent == Path():
            name = each.name
        else:
            name = scan_name(str(path)) if each.found.is_one_file else str(path.parent)
        owner = re.sub(r"[-_. ][^-_. /]+$", "", name) if each.kind == MASK else name
        apart.append(_Part(each.found, name, owner, MASK if each.kind == MASK else None))
    uses = collections.Counter((each.owner, each.kind) for each in apart)
    for at, each in enumerate(apart):
        if uses[each.owner, each.kind] > 1:
            series = each.found.series
            name = f"{each.name}/{series.uid}" if series and series.uid else each.name
            apart[at] = _Part(each.found, name, name, each.kind)
    return apart


def _field(
    name: str, folder: Path, parts: Sequence[_Part], is_mask: bool, patterns: Sequence[str]
) -> ScanField:
    by_owner: dict[str, list[_Part]] = {}
    for each in parts:
        by_owner.setdefault(each.owner, []).append(each)
    for owner, members in by_owner.items():
        if len({each.found.series.patient for each in members if each.found.series}) > 1:
            raise SetupError(
                f"{folder / owner} holds several patients: import the folder in which each "
                "patient has a subfolder, or give --each-scan if every scan is a record of its own"
            )
    if patterns:
        groups = [_matched(members, patterns, folder) for members in by_owner.values()]
    else:
        groups = [_as_channels(members, folder) for members in by_owner.values()]
    localisers = {each.found.is_localiser: each for group in groups for each in group}
    if len(localisers) > 1:
        raise SetupError(
            f"{localisers[True].found.scan.path} is a localiser, unlike the other scans: add the "
            f"scan of {localisers[True].owner!r}, or move that record out"
        )
    channels = None if patterns else _common_kinds(groups)
    declared = nnunet.declared(folder)
    if channels and channels[0].isdigit():
        _check_numbered(channels, declared, groups[0])
        channels = None
    records = [_record(each, is_mask) for each in sorted(groups, key=lambda each: each[0].name)]
    channels = None if is_mask or patterns else declared.channels or channels
    by_channel = zip(*groups, strict=True)
    said = ({declared.channel_of(e.name) or e.kind for e in scans} for scans in by_channel)
    kinds = tuple(each.pop() if len(each) == 1 else None for each in said)
    return ScanField(name, folder, records, is_mask, channels, declared.classes, kinds)


def _matched(members: Sequence[_Part], patterns: Sequence[str], folder: Path) -> list[_Part]:
    chosen: list[_Part] = []
    for number, pattern in enumerate(patterns):
        matching = [each for each in members if number in each.found.patterns]
        if len(matching) != 1:
            raise SetupError(
                f"{len(matching) or 'no'} scans of {members[0].owner!r} in {folder} match "
                f"{pattern!r} ({_listing(matching or members, folder)}): each --match must pick one"
            )
        if any(each is matching[0] for each in chosen):
            raise SetupError(
                f"{_listing(matching, folder)} of {members[0].owner!r} in {folder} matches two "
                "patterns: each --match must pick a scan of its own"
            )
        chosen += matching
    return chosen


def _as_channels(members: Sequence[_Part], folder: Path) -> list[_Part]:
    """Several scans are one record's channels only if it is plain which is which."""
    if len(members) > 1 and _are_one_study(members):
        members = [dataclasses.replace(each, kind=_series_kind(each.found)) for each in members]
    kinds = {each.kind for each in members}
    if len(members) > 1 and (len(kinds) < len(members) or not all(kinds)):
        raise SetupError(
            f"{members[0].owner!r} in {folder} has {len(members)} different series or files "
            f"({_listing(members, folder)}): {_CURE}"
        )
    return sorted(members, key=lambda each: each.kind or "")


def _are_one_study(members: Sequence[_Part]) -> bool:
    first = members[0].found
    return all(
        each.series
        and first.series
        and each.series.study == first.series.study
        and each.scan.meaning == first.scan.meaning
        and each.scan.grid.is_volume
        and each.scan.grid.matches(first.scan.grid)
        for each in (member.found for member in members)
    )


def _series_kind(found: Found) -> str:
    text = (found.description or found.scan.path.parent.name).casefold()
    return f"series {text}\0{checksum(text)}"


def _common_kinds(groups: Sequence[Sequence[_Part]]) -> tuple[str, ...] | None:
    telling = [group for group in groups if len(group) > 1 or group[0].kind]
    is_single = all(len(group) == 1 for group in groups)
    for one, other in itertools.pairwise(telling if is_single else groups):
        if [each.kind for each in one] != [each.kind for each in other]:
            names = [", ".join(_title(each) for each in group) for group in (one, other)]
            raise SetupError(
                f"{one[0].owner!r} has {names[0]}, but {other[0].owner!r} has {names[1]}, so they "
                f"are not records of one kind: add what is missing, {_CURE}"
            )
    if len(telling) < len(groups):
        return None
    return tuple(re.sub(r" .*\0", " ", each.kind or "", flags=re.DOTALL) for each in groups[0])


def _check_numbered(
    numbers: Sequence[str], declared: nnunet.Declared, example: Sequence[_Part]
) -> None:
    # dataset.json names each colour of a picture.
    count = sum(3 if each.found.scan.meaning.is_colour else 1 for each in example)
    is_whole = len(declared.channels or numbers) in (len(numbers), count)
    if not is_whole or list(map(int, numbers)) != list(range(len(numbers))):
        raise SetupError(
            f"{example[0].owner!r} has channels {', '.join(numbers)}, which are not all of those "
            "from 0000 up that nnU-Net or dataset.json calls for: add the missing files"
        )


def _record(parts: Sequence[_Part], is_mask: bool) -> Record:
    first = parts[0]
    scans = [each.found.scan for each in parts]
    if is_mask:
        scans = [_as_classes(scan) for scan in scans]
    name = first.name if len(parts) == 1 and not (first.kind or "").isdigit() else first.owner
    spellings = (name, first.name, first.owner, _path_ending(first.found))
    patient = first.found.series.patient if first.found.series else ""
    further = tuple((each.name, _path_ending(each.found)) for each in parts[1:])
    return Record(
        name, tuple(scans), spellings, patient, further, tuple(each.found for each in parts)
    )


def _path_ending(found: Found) -> str:
    path = _place(found).absolute()
    return f"{path.parent.name}/{scan_name(path.name)}"


def _as_classes(scan: Scan) -> Scan:
    if scan.is_lossy:
        raise SetupError(f"{scan.path} is a mask, but JPEG changes its values: save it as PNG")
    if scan.read_palette:
        meaning = dataclasses.replace(scan.meaning, class_names=scan.read_palette())
        scan = dataclasses.replace(scan, meaning=meaning)
    if scan.read_classes is None:
        return scan
    return dataclasses.replace(
        scan,
        channels=scan.channels // (3 if scan.meaning.is_colour else 1),
        read=scan.read_classes,
        meaning=dataclasses.replace(scan.meaning, is_colour=False),
    )


def _partners(first: ScanField, other: ScanField) -> list[Record]:
    """The other's records in the first one's order."""
    if other is first:
        return list(first.records)
    # By whole names before shortened ones, which is the order of the spellings.
    lookups = [{each.spellings[at]: each for each in other.records} for at in range(3)]
    partners = []
    for record in first.records:
        found = (lookup.get(name) for name in record.spellings[:3] for lookup in lookups)
        partners.append(next(filter(None, found), None) or _no_partner(record, other))
    uses = collections.Counter(each.name for each in partners)
    for record in other.records:
        if uses[record.name] != 1:
            _no_partner(record, first)
    return partners


def _no_partner(record: Record, other: ScanField) -> Record:
    raise SetupError(
        f"{record.scans[0].path} has no partner named {record.name!r} among the {other.name} in "
        f"{other.folder}: every field must have the same records"
    )


def _title(part: _Part) -> str:
    found = part.found
    name = found.scan.path.name if found.is_one_file else found.scan.path.parent.name
    return repr(found.description) if found.description else name


def _listing(parts: Sequence[_Part], folder: Path) -> str:
    texts = []
    for found in (each.found for each in parts[:_LISTED_MAX]):
        described = f"{found.description!r} in " if found.description else ""
        texts.append(f"{described}{_place(found).relative_to(folder)}")
    return ", ".join(texts) + (" and more" if len(parts) > _LISTED_MAX else "")
