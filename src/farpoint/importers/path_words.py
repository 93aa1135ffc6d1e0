"""Finds where two paths of one record could name two visits, whatever the visits are called.

The lists say which words are harmless. A word that they lack costs the steward an option, and
never pairs two visits.
"""

import itertools
import re
from collections.abc import Collection, Sequence
from typing import NamedTuple

from farpoint.importers.file_names import (
    channel_named,
    is_content_word,
    is_protocol_word,
    is_usual_channel,
)

Names = Sequence[Sequence[str]]
"""A path's folders and its file, each split at its separators."""

_TIME = re.compile("t[0-9]+")
_YEAR = re.compile("(19|20)[0-9]{2}")
_PHASES = ("pre", "post", "before", "after")
_AGENT = re.compile("t1(c|ce|gd)|(pre|post)?(contrast|gad|gd)|c|ce|km|dce|cta")


class Marks(NamedTuple):
    """What is left of a path without its harmless words."""

    words: list[str]
    numbers: list[str]
    """In their order."""
    labels: list[str]
    """The numbers that do not just count files, as that of `seg_2` does."""
    times: list[str]
    """Such as `t1`, where that may be a time point."""


def tokens_of(name: str) -> list[str]:
    return re.findall(r"[^\W_]+", name.lower())


def spelling(name: str) -> str:
    """The same for `Case01` and `case_01`."""
    return " ".join(re.findall(r"[^\W\d_]+|\d+", name.lower()))


def phrases_of(name: str) -> dict[str, str]:
    """Each run of its tokens, with its spelling. `segCase02` and `case02seg` have two tokens."""
    tokens = tokens_of(re.sub("(?<=[a-z]{2})(?=[A-Z][a-z])|(?<=[0-9])(?=[a-zA-Z]{3})", " ", name))
    spans = itertools.combinations(range(len(tokens) + 1), 2)
    return {(text := " ".join(tokens[start:end])): spelling(text) for start, end in spans}


def words_of(tokens: Sequence[str]) -> list[str]:
    """A number stands apart from its letters and without its zeros, except as in `t1`."""
    parts = ([e] if is_content_word(e) else re.findall("[0-9]+|[^0-9]+", e) for e in tokens)
    return [e.lstrip("0") or "0" if e.isdigit() else e for e in itertools.chain(*parts)]


def marks_of(names: Names, no_labels: Collection[str]) -> Marks:
    """Between a mask and a scan, every word counts but those for what a file holds."""
    words, labels = [], []
    for name in map(words_of, names):
        words += [each for each in name if not is_content_word(each)]
        labels += [
            each
            for before, each in itertools.pairwise(["", *name])
            if each.isdigit() and each not in no_labels and not is_content_word(before)
        ]
    return Marks(
        [each for each in words if not each.isdigit()],
        [each for each in words if each.isdigit()],
        labels,
        [each for each in itertools.chain(*names) if _TIME.fullmatch(each)],
    )


def channel_marks_of(
    names: Names, no_labels: Collection[str], asked: Sequence[str], has_agent: bool
) -> Marks:
    """Channels of one visit also differ in their protocols, series numbers and phases."""
    marks = marks_of([_beside_protocol(name, asked, has_agent) for name in names], no_labels)
    kinds = (each for each in itertools.chain(*names) if is_usual_channel(channel_named(each)))
    *_, kind = "", *(each for each in kinds if channel_named(each) != "MR")
    sequence = "t2" if kind == "flair" else kind[:2]
    return marks._replace(times=[each for each in marks.times if each != sequence])


def names_an_agent(names: Names) -> bool:
    return any(map(_AGENT.fullmatch, itertools.chain(*names)))


def numbered_folders(
    own: Names, other: Names, asked: Sequence[str], other_asked: Sequence[str]
) -> tuple[str, str] | None:
    """The numbers of two folders that differ in nothing else, as `mri_1` and `mri_2` do."""
    for one, two in zip(own, other, strict=False):
        if len(one) != len(two) or "series" in one:
            continue
        pairs = [(a, b) for a, b in zip(one, two, strict=True) if words_of([a]) != words_of([b])]
        if all(a.isdigit() and b.isdigit() for a, b in pairs):
            for a, b in pairs:
                if not {*words_of([a, b])} & {*asked, *other_asked}:
                    return a, b
    return None


def _beside_protocol(name: Sequence[str], asked: Sequence[str], has_agent: bool) -> list[str]:
    def is_kind(token: str) -> bool:
        is_wanted = not token.isdigit() and is_asked(token, asked)
        return is_content_word(token) or is_protocol_word(token) or is_wanted

    # `scan_2` describes no series, and may be a second examination.
    first = next((at for at, e in enumerate(name) if is_kind(e) and e != "scan"), len(name))
    # A converter puts the series' number after its description, or just before.
    start = 0 if asked and first == 1 < len(name) else first
    kept = [
        each
        for at, each in enumerate(name)
        if not is_protocol_word(each) and (at < start or not each.isdigit() or _YEAR.match(each))
    ]
    # `pre_surgery` is no phase of a contrast agent.
    if has_agent and all(each in _PHASES or is_kind(each) for each in kept):
        return [each for each in kept if each not in _PHASES]
    return kept


def clash(
    own: Marks, other: Marks, asked: Sequence[str], other_asked: Sequence[str]
) -> tuple[str, str] | None:
    """A mark of each that the other lacks. A pattern vouches only for the words that it has."""
    ours, theirs = _lacking(own, other, asked), _lacking(other, own, other_asked)
    # `*t1*` may ask for a sequence, so between channels both time points must be asked for.
    times = (
        (one, two)
        for one, two in itertools.product(ours.times, theirs.times)
        if not {*words_of([one, two] if other_asked else [one])} <= {*asked, *other_asked}
    )
    pairs = itertools.chain(
        itertools.product(ours.words, theirs.words),
        times,
        itertools.product(ours.numbers, theirs.numbers),
        itertools.product(ours.words, theirs.labels),
        itertools.product(ours.labels, theirs.words),
    )
    return next(pairs, None)


def _lacking(own: Marks, other: Marks, asked: Sequence[str]) -> Marks:
    """Numbers count in their order, so `1_2` is not `2_1`."""
    numbers, at = [], 0
    for each in own.numbers:
        if each in other.numbers[at:]:
            at = other.numbers.index(each, at) + 1
        elif each not in asked:
            numbers.append(each)
    return Marks(
        [each for each in own.words if each not in other.words and not is_asked(each, asked)],
        numbers,
        [each for each in own.labels if each in numbers],
        [each for each in own.times if each not in other.times],
    )


def is_asked(word: str, asked: Sequence[str]) -> bool:
    """`*ven*` asks for `venous`."""
    stems = (each for each in asked if len(each) > 2 and not is_content_word(each))
    return word in asked or any(each in word for each in stems)
