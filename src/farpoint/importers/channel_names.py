"""Checks that the names given with --channels are those of the channels, in their order."""

from collections.abc import Sequence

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
            is_wrong = not words[at] <= words_in(name)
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
        words = [words_in(f"{one} {other}") for one, other in zip(titles, asked, strict=True)]
        is_wrong = any(_fits_only_another(name, at, words) for at, name in enumerate(stated))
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


def _fits_only_another(name: str, at: int, words: Sequence[set[str]]) -> bool:
    shared = [len(words_in(name) & each) for each in words]
    return shared[at] < max(shared)
