"""Checks that the files of a record are of one patient and one visit, and that none is left out."""

import itertools
import re
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import NamedTuple

from farpoint.errors import SetupError
from farpoint.importers.file_names import split_name
from farpoint.importers.scan import scan_name

_WILDCARD = re.compile(r"[*?]|\[.*?\]")
_SEPARATORS = "-_. "
_BOUNDARY = re.compile(r"[-_. ]+|(?<=[^0-9])(?=[0-9])")
_VISIT = re.compile(
    r"(?<![a-z0-9])(?:(?P<entity>sub|ses|run)-(?P<label>[a-z0-9]+)"
    r"|(?P<word>session|ses|visit|timepoint|tp|week|month|year|day)[-_ ]?(?P<number>[0-9]+)"
    r"|(?P<stage>baseline|follow[-_ ]?up|pre-?op|post-?op)(?![a-z])"
    r"|(?P<date>(?:19|20)[0-9]{2}-?[01][0-9]-?[0-3][0-9])(?![0-9]))"
)


class Member(NamedTuple):
    """One of a record's scans."""

    path: Path
    inside: Path
    """Within the folder that was imported. For a series of files, their folder's."""
    patient: str
    is_mask: bool
    patterns: Sequence[str]
    is_apart: bool
    """It need not line up with the others."""
    study: str
    frame_of_reference: str


def require_one_patient(members: Sequence[Member], records: Collection[str]) -> None:
    """`records` has the names of all records."""
    named = [each for each in members if each.patient]
    for each in named:
        if each.patient != named[0].patient:
            raise _strangers(each, named[0], "patient ID")
    nested = [each for each in members if len(each.inside.parts) > 1 and _is_file(each)]
    stems = {each.path: split_name(each.path.name)[0] for each in nested}
    for each in nested:
        stem, folder = stems[each.path], each.inside.parts[0]
        # Bare numbers may count a folder's files.
        is_name = not stem.isdecimal() or folder in stems.values()
        if is_name and stem != folder and (stem in records or _are_siblings(stem, folder)):
            raise SetupError(
                f"{each.path} is in the folder of {folder!r}, but is named after {stem!r}: "
                "move it, or correct its name"
            )
    scans = [each for each in members if not each.is_mask]
    for mask in (each for each in nested if each.is_mask and not each.patterns):
        if scans and all(any(map(_are_siblings, _names(mask), _names(each))) for each in scans):
            raise SetupError(
                f"{mask.path} and {scans[0].path} are numbered differently, so they may be of two "
                "patients or visits: give each record its own files, or pick the mask with --match"
            )


def require_one_visit(members: Sequence[Member]) -> None:
    """Scans of several visits are one record only if the patterns ask for those visits."""
    scans: dict[str, dict[str, Member]] = {}
    for each in sorted(members, key=lambda each: each.is_mask):
        asked = " ".join(each.patterns).lower()
        for word, label in _visit(each.inside).items():
            seen = scans.setdefault(word, {})
            is_meant = each.is_apart or _is_asked(word, label, asked)
            # A session's runs are all of one visit, but a mask is drawn on one of them.
            if seen and label not in seen and not is_meant and (each.is_mask or word != "run"):
                raise _strangers(each, next(iter(seen.values())), "visit")
            if not each.is_mask:
                seen[label] = each
    dicom = [each for each in members if each.study and not each.is_apart]
    for one, other in itertools.pairwise(dicom):
        # Scans that were registered to each other share a frame of reference.
        is_joined = one.frame_of_reference and one.frame_of_reference == other.frame_of_reference
        # Visits that their paths tell apart were asked for, or refused above.
        is_asked = _visit(one.inside) != _visit(other.inside) and other.patterns
        if one.study != other.study and not (is_joined or is_asked):
            raise SetupError(
                f"{one.path} and {other.path} would be one record, but they differ in their study "
                "and frame of reference, as two visits do: give each record its own files, "
                "register them, or give --own-grid FIELD if they need not line up"
            )


def require_a_match(unmatched: Sequence[Path], matched: Sequence[tuple[str, str, str]]) -> None:
    """Each loose file that no pattern picks must be of a record in which one does pick a file.

    `matched` has each picked file's name, its record's, and the pattern.
    """
    starts, ends = {owner.lower() for _, owner, _ in matched}, set()
    for name, _, pattern in matched:
        name, parts = name.lower(), _WILDCARD.split(scan_name(pattern.lower().rstrip("*.")))
        if parts[0]:
            ends.add(name.removeprefix(parts[0]).lstrip(_SEPARATORS))
        elif (literal := next(filter(None, parts), "")) and literal in name:
            starts.add(name[: name.rindex(literal)].rstrip(_SEPARATORS))
    # A pattern that is a whole name leaves nothing to tell records apart by.
    for path in () if "" in starts | ends else unmatched:
        name = scan_name(path.name).lower()
        heads = {name[: found.start()] for found in re.finditer(r"[-_. ]|$", name)}
        tails = {name[found.end() :] for found in _BOUNDARY.finditer(name)}
        owner, kind = split_name(name)
        if not (starts & {*heads, owner} or ends & ({name, *tails} if kind is None else {owner})):
            raise SetupError(
                f"--match picks no scan of the record of {path}: correct --match, move that "
                "record out, or give --each-scan if only the files that match are wanted"
            )


def _is_file(member: Member) -> bool:
    return member.inside.name == member.path.name and not member.patient


def _names(member: Member) -> list[str]:
    """Those below the record's own folder."""
    names = list(member.inside.parts[1:])
    return [*names[:-1], split_name(names[-1])[0]] if names and _is_file(member) else names


def _are_siblings(one: str, other: str) -> bool:
    """Names that differ only in their numbers, as `p1` and `p2`."""
    texts = [re.sub("[0-9]+", "0", each.lower()) for each in (one, other)]
    numbers = [[*map(int, re.findall("[0-9]+", each))] for each in (one, other)]
    return texts[0] == texts[1] and numbers[0] != numbers[1]


def _visit(path: Path) -> dict[str, str]:
    return {
        found["entity"] or found["word"] or str(found.lastgroup): (
            re.sub("[-_ ]", "", found[str(found.lastgroup)]).lstrip("0")
        )
        for found in _VISIT.finditer(str(path).lower())
    }


def _is_asked(word: str, label: str, patterns: str) -> bool:
    return (label[:4] if word in ("date", "stage") else word) in patterns.replace("-", "")


def _strangers(one: Member, other: Member, topic: str) -> SetupError:
    cure = ", or name both visits in --match if that is meant" if topic == "visit" else ""
    return SetupError(
        f"{one.path} and {other.path} would be one record, but they differ in their {topic}: "
        f"give each record its own files{cure}"
    )
