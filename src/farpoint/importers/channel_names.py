"""Checks that the names given with --channels or --classes fit those that the files have."""

import itertools
import re
from collections.abc import Mapping, Sequence

from farpoint.errors import SetupError
from farpoint.importers.file_names import channel_named, is_usual_channel, words_in
from farpoint.importers.folders import Found
from farpoint.importers.records import ScanField
from farpoint.importers.scan import COLOURS, scan_name

_CONTRAST = {"post", "gd", "gad", "ce", "contrast"}
_NO_CONTRAST = {"pre", "no", "non", "none", "without", "op"}
_NARROWER = {"flair": "t2", "adc": "dwi", "t1c": "t1"}
"""A "T2 FLAIR" is not the scan that T2 stands for."""


def require_no_override(field: str, stated: Sequence[str], known: Sequence[str]) -> None:
    """A name may be translated or made fuller, but not moved, and T1 never becomes FLAIR."""
    words = [_words(each) for each in known]
    # One new name has only one place left, but two could be in either order.
    renamed = [
        at
        for at, own in enumerate(known)
        if is_usual_channel(own) and own != "MR" and not words[at] & _words(stated[at])
    ]
    for at, (name, own) in enumerate(zip(stated, known, strict=True)):
        if own in COLOURS:
            is_wrong = name.strip()[:1].lower() in {each[0] for each in COLOURS} - {own[0]}
        else:
            is_wrong = _fits_only_another(name, at, words) or _is_another_kind(name, own, words[at])
            is_wrong |= at in renamed and len(renamed) > 1
        if is_wrong:
            raise SetupError(
                f"--channels calls channel {at} of {field!r} {name!r}, but it is {own!r}: give "
                f"--channels {field}={','.join(known)}, or choose the order with --match, once "
                "for each channel"
            )


def require_the_scans_order(
    found: ScanField, stated: Sequence[str], patterns: Sequence[str]
) -> None:
    """By what the patterns, the files' names and the series' descriptions say of each scan."""
    for record in found.records:
        if len(record.origins) != len(stated):
            return
        titles = list(map(_title, record.origins))
        asked = patterns or [""] * len(titles)
        words = [
            _words(f"{title} {pattern} {kind or ''} {scan.meaning.modality or ''}")
            for title, pattern, kind, scan in zip(
                titles, asked, found.kinds, record.scans, strict=True
            )
        ]
        is_wrong = any(
            _fits_only_another(name, at, words)
            or _is_another_kind(name, found.kinds[at] or "", words[at])
            for at, name in enumerate(stated)
        )
        if not patterns and record.origins[0].series:
            # Series are in the order of their descriptions, which the steward did not choose.
            unsure = [not words_in(name) <= own for name, own in zip(stated, words, strict=True)]
            is_wrong |= sum(unsure) > 1
        if is_wrong:
            names = ",".join(channel_named(each.strip()) for each in stated)
            raise SetupError(
                f"the channels of {record.name!r} are {', '.join(map(repr, titles))}, which may "
                f"not be {names} in that order: give --match once for each, in the order of "
                "--channels"
            )


def require_the_segments_numbers(found: ScanField, classes: Mapping[str, int]) -> None:
    """`classes` has the value that stands for each in the files."""
    values = {name.casefold(): value for name, value in classes.items()}
    for scan in (scan for record in found.records for scan in record.scans):
        for key, name in scan.meaning.class_names.items():
            own = int(key.split()[1])
            if (stated := values.get(name.casefold(), own)) != own:
                raise SetupError(
                    f"{scan.path} has {name!r} as {key}, but the classes have it as {stated}: "
                    "correct --classes, or number the segments as it does, in one layer"
                )


def require_one_kind(found: ScanField, patterns: Sequence[str]) -> None:
    """A pattern such as `*t2*` also picks the "T2 FLAIR" of a record that lacks its T2."""
    channels = zip(*(each.origins for each in found.records), strict=True)
    for pattern, scans in zip(patterns, channels, strict=False):
        kinds = {frozenset(kind): each for each in scans if (kind := _kind(each))}
        for one, other in itertools.combinations(kinds, 2):
            if not one & other:
                raise SetupError(
                    f"--match {pattern!r} picks {_title(kinds[one])!r} at {kinds[one].scan.path}, "
                    f"but {_title(kinds[other])!r} at {kinds[other].scan.path}, which is another "
                    f"kind of scan: narrow the pattern, or give --units {found.name}=arbitrary if "
                    "the mixture is meant"
                )


def common_kind(scans: Sequence[Found]) -> str | None:
    """The one usual channel that the names or descriptions of these scans have, if any."""
    kinds = [kind for kind in map(_kind, scans) if kind]
    is_one = kinds and len(kinds[0]) == 1 and all(each == kinds[0] for each in kinds)
    return channel_named(kinds[0].pop()) if is_one else None


def _title(found: Found) -> str:
    path = found.scan.path
    return found.description or (scan_name(path.name) if found.is_one_file else path.parent.name)


def _kind(found: Found) -> set[str]:
    """A header's modality is compared elsewhere, and is surer than a description's."""
    words = _usual(_narrowest(words_in(_title(found))))
    return words - {"ct", "pet"} if found.scan.meaning.modality else words


def _words(text: str) -> set[str]:
    words = words_in(re.sub(r"\+ ?[cC]\b", " contrast", text))
    has_contrast = "t1" in words and words & _CONTRAST and not words & _NO_CONTRAST
    return words | {"t1c"} if has_contrast else words


def _narrowest(words: set[str]) -> set[str]:
    return words - {_NARROWER.get(each) for each in words}


def _usual(words: set[str]) -> set[str]:
    return {each for each in words - {"mr"} if is_usual_channel(channel_named(each))}


def _is_another_kind(name: str, kind: str, words: set[str]) -> bool:
    """`kind` is what the files' names or `dataset.json` call the channel, among other `words`."""
    stated, own = _usual(_words(name)), words_in(kind)
    own |= {each for each in words if _NARROWER.get(each) in own}
    return bool(stated) and is_usual_channel(kind) and kind != "MR" and not stated & own


def _fits_only_another(name: str, at: int, words: Sequence[set[str]]) -> bool:
    shared = [len(_narrowest(_words(name)) & _narrowest(each)) for each in words]
    return shared[at] < max(shared)
