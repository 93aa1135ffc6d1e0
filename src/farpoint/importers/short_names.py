"""Finds a file that has another record's number or letter, where that could also be a count.

One path cannot show which `1/seg_2.nii` is, but the same file of all records can.
"""

import collections
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from farpoint.errors import SetupError
from farpoint.importers.belonging import Member
from farpoint.importers.path_words import tokens_of, words_of
from farpoint.importers.scan import scan_name

_RECORDS_A_STRANGER = 5
"""Where all numbers are shifted by one, the last is no record's."""


class _Use(NamedTuple):
    member: Member
    word: str
    record: list[str]
    """The words of its record's name."""


def require_own_short_names(records: Iterable[Sequence[Member]]) -> None:
    by_place = collections.defaultdict(list)
    for members in records:
        for at, each in enumerate(members):
            if len(each.inside.parts) < 2 or each.patient or each.is_same_visit:
                continue
            folder, *names = each.inside.parts
            record = words_of(tokens_of(folder)) or [folder]
            words = words_of(tokens_of(scan_name("/".join(names))))
            for place, word in enumerate(words):
                if word.isdigit() or len(word) == 1:
                    by_place[at, *words[:place]].append(_Use(each, word, record))
    for uses in filter(_name_records, by_place.values()):
        for member, word, _ in (each for each in uses if each.word not in each.record):
            raise SetupError(
                f"{member.path} is in the folder of {member.inside.parts[0]!r}, but may be named "
                f"after {word!r}, since the records' files have records' names in that place: move "
                f"it, correct its name, or if that only counts files or series, give --same-visit "
                f"{member.field}"
            )


def _name_records(uses: Sequence[_Use]) -> bool:
    """Most are their own records' names, or they are the records' names in another order."""
    words = {each.word for each in uses}
    strangers = words - {each.record[-1] for each in uses}
    counts = ({*map(str, range(first, first + len(uses)))} for first in (0, 1))
    if strangers and words in counts:
        # One count runs through all records, whatever their names.
        return False
    own = [each.word for each in uses if each.word == each.record[-1]]
    if len({*own}) > 1 and 2 * len(own) > len(uses):
        return True
    strangers_max = len(uses) // _RECORDS_A_STRANGER if _are_shifted(uses) else 0
    return len(words) == len(uses) > 1 and len(strangers) <= strangers_max


def _are_shifted(uses: Sequence[_Use]) -> bool:
    if not all(each.word.isdecimal() and each.record[-1].isdecimal() for each in uses):
        return False
    return len({int(each.word) - int(each.record[-1]) for each in uses} - {0}) == 1
