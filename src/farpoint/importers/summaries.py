"""Tells a table's rows of totals and statistics from its records."""

import re
from collections.abc import Sequence

from farpoint.importers.table import fold

_SURE = (
    r"((grand|sub)[ -]?)?(totaa?l[es]?|s[ou]mm?[ae]?|gesamt|insgesamt|итого|всего|[合总總小][计計]"
    r"|overall|mean|average|median|count|mittelwert|moyenne|平均)"
)
_ANYWHERE = re.compile(rf"{_SURE}( ?[(:=±].*| n ?=.*)?")
_AT_THE_END = re.compile(
    rf"{_SURE}|all|n|avg|sd|se|sem|std|stde?v|stddev|deviation|var|variance|min|minimum|max"
    r"|maximum|range|iqr|mode|summary|missing|percent"
)
"""These may also be somebody's initials, or a finding."""
_HEXADECIMAL = re.compile(r"[a-f-]{6,}")


def summary_among(cells: Sequence[str], are_ids: bool) -> int | None:
    """The place in a column of a cell that titles a summary."""
    texts = list(map(fold, cells))
    for at, text in enumerate(texts):
        if _ANYWHERE.fullmatch(text):
            return at
    *others, last = texts
    words = {*re.findall(r"[^\W_]+", last.replace(".", ""))}
    own = words.difference(*(re.findall(r"[^\W_]+", text) for text in others))
    if others and any(map(_AT_THE_END.fullmatch, own)):
        return len(others)
    # In any language: words that follow a run of numbered ids.
    is_numbered = [_is_numbered(text) for text in texts]
    count = sum(is_numbered)
    is_tail = 1 < count < len(texts) and all(is_numbered[:count]) and texts[count]
    return count if are_ids and is_tail else None


def _is_numbered(text: str) -> bool:
    bare = re.sub(r"\(.*\)|\bn ?=.*|[0-9]+ ?%", "", text)
    return bool(re.search("[0-9]", bare) or _HEXADECIMAL.fullmatch(text))
