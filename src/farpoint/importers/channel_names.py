"""Checks that the names given with --channels or --classes fit those that the files have."""

from collections.abc import Mapping, Sequence

from farpoint.errors import SetupError
from farpoint.importers.file_names import channel_named, is_usual_channel, words_in
from farpoint.importers.records import ScanField
from farpoint.importers.scan import COLOURS, scan_name


def require_no_override(field: str, stated: Sequence[str], known: Sequence[str]) -> None:
    """A name may be translated or made fuller, but not moved, and T1 never becomes FLAIR."""
    words = [words_in(each) for each in known]
    for at, (name, own) in enumerate(zip(stated, known, strict=True)):
        if own in COLOURS:
            is_wrong = name.strip()[:1].lower() in {each[0] for each in COLOURS} - {own[0]}
        elif is_usual_channel(own) and own != "MR":
            is_wrong = not words[at] & words_in(name) or _fits_only_another(name, at, words)
        else:
            is_wrong = _fits_only_another(name, at, words)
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
        titles = [
            each.description or (scan_name(path.name) if each.is_one_file else path.parent.name)
            for each in record.origins
            for path in [each.scan.path]
        ]
        asked = patterns or [""] * len(titles)
        words = [
            words_in(f"{title} {pattern} {kind or ''} {scan.meaning.modality or ''}")
            for title, pattern, kind, scan in zip(
                titles, asked, found.kinds, record.scans, strict=True
            )
        ]
        is_wrong = any(
            _fits_only_another(name, at, words) or _is_another_kind(name, found.kinds[at] or "")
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


def _is_another_kind(name: str, kind: str) -> bool:
    """`kind` is what the files' names or `dataset.json` call the channel."""
    stated = {each for each in words_in(name) - {"mr"} if is_usual_channel(channel_named(each))}
    return bool(stated) and is_usual_channel(kind) and kind != "MR" and not stated & words_in(kind)


def _fits_only_another(name: str, at: int, words: Sequence[set[str]]) -> bool:
    shared = [len(words_in(name) & each) for each in words]
    return shared[at] < max(shared)
