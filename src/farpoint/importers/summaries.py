"""Tells a table's rows of totals and statistics from its records."""

import collections
import decimal
import itertools
import math
import re
import statistics
from collections.abc import Iterator, Sequence

from farpoint.importers.table import fold, form_of

_SURE = (
    r"((grand|sub)[ -]?)?(totaa?l[es]?|s[ou]mm?[ae]?|gesamt|insgesamt|итого|всего|[合总總小][计計]"
    r"|overall|mean|average|median|count|mittelwert|moyenne|平均)"
)
_ANYWHERE = re.compile(rf"{_SURE}( ?[(:=±].*| n ?=.*)?")
_AT_THE_END = re.compile(
    rf"{_SURE}|all|n|avg|sd|se|sem|std|stde?v|stddev|deviation|var|variance|min|minimum|max"
    r"|maximum|range|iqr|mode|summary|missing|percent|cv|ci"
)
"""These may also be somebody's initials, or a finding."""
_TITLE = re.compile(r"(total|mean|median|average|sum) ")
_CATEGORIES = {"n", "all", "missing"}
_NUMBER = re.compile(r"[+-]?[0-9]{1,18}([.,][0-9]{1,18})?")
_WORD = re.compile(r"[^\W\d_]+")
GAPS = (
    *("", "-", "--", "?", ".", "na", "n/a", "#n/a", "n.a.", "<na>", "nan", "nat", "null", "none"),
    *("unknown", "unk", "missing", "not recorded", "not available", "pending"),
)
_REGULAR_SHARE = 0.9
_CHANCE_MAX = decimal.Decimal("0.001")
_TERMS_MIN = 3
_HEXADECIMAL = re.compile(r"[a-f-]{6,}")


def summary_among(cells: Sequence[str], are_ids: bool) -> int | None:
    """The place in a column of a cell that titles a summary."""
    texts = list(map(fold, cells))
    for at, text in enumerate(texts):
        is_title = are_ids and not _is_numbered(text) and _TITLE.match(text)
        if is_title or _ANYWHERE.fullmatch(text):
            return at
    *others, last = texts
    words = {*re.findall(r"[^\W_]+", last.replace(".", ""))}
    own = words.difference(*(re.findall(r"[^\W_]+", text) for text in others))
    if not are_ids and len({*others}) < len(others):
        own -= _CATEGORIES
    if others and any(map(_AT_THE_END.fullmatch, own)) and len(others) not in like_ids(texts):
        return len(others)
    is_like_ids = are_ids or len({*texts}) == len(texts) > _TERMS_MIN
    if is_like_ids and (odd := _odd_id(texts, are_ids)) is not None:
        return odd
    # In any language: words that follow a run of numbered ids.
    is_numbered = [_is_numbered(text) for text in texts]
    count = sum(is_numbered)
    is_tail = 1 < count < len(texts) and all(is_numbered[:count]) and texts[count]
    return count if are_ids and is_tail else None


def _odd_id(texts: Sequence[str], are_ids: bool) -> int | None:
    """In any language: words among ids that are numbered to a pattern, as random ids are not."""
    numbered = [each for each in texts if _is_numbered(each)]
    forms = collections.Counter(map(form_of, numbered))
    is_regular = sum(count for _, count in forms.most_common(2)) >= _REGULAR_SHARE * len(numbered)
    if not (is_regular and len(forms) < len(numbered) >= len(texts) / 2):
        return None
    words = collections.Counter(word for each in texts for word in {*_WORD.findall(each)})
    for at, text in enumerate(texts):
        if not _is_numbered(text):
            if are_ids or text not in GAPS:
                return at
        elif forms[form_of(text)] == 1 and " " in text:
            own = _WORD.findall(text)
            if any(len(each) > 2 for each in own) and all(words[each] == 1 for each in own):
                return at
    return None


def like_ids(cells: Sequence[str]) -> set[int]:
    """The places of those that have letters and numbers in the same pattern as another."""
    forms = list(map(form_of, cells))
    uses = collections.Counter(forms)
    return {
        at
        for at, form in enumerate(forms)
        if uses[form] > 1 and "a" in form and _is_numbered(fold(cells[at]))
    }


def summary_by_value(rows: Sequence[Sequence[str]], titles: int) -> int | None:
    """A row that is one statistic of others in all columns of numbers. `titles` is a column."""
    columns = [
        [decimal.Decimal(cell.replace(",", ".")) for cell in column]
        for column in zip(*rows, strict=True)
        if all(map(_NUMBER.fullmatch, column))
    ]
    for at in (len(rows) - 1, 0) if len(rows) > _TERMS_MIN else ():
        if _sums_up(columns, at):
            return at
    if len(rows) > _TERMS_MIN and _ends_with_a_statistic(columns):
        return len(rows) - 1
    titled = _first_titles([row[titles] for row in rows])
    for at, stop in sorted({*_outstanding(columns)}) if titled else ():
        if at in titled and _sums_up([column[:stop] for column in columns], at):
            return at
    return None


def _ends_with_a_statistic(columns: Sequence[list[decimal.Decimal]]) -> bool:
    """A record may be the median of a column or two, but hardly of many with many values."""
    *above, last = [*zip(*columns, strict=True)] or [()]
    varied = [(column[-1], column[:-1]) for column in columns if len({*column[:-1]}) > 1]
    chance = math.prod(
        max(
            _step(own) / (max(others) - min(others) + _step(own)),
            decimal.Decimal(others.count(own) - 1) / len(others),
        )
        for own, others in varied
    )
    if len(varied) < 2 or chance > _CHANCE_MAX or last in above:
        return False
    measures = (statistics.median, statistics.mean, statistics.stdev, statistics.pstdev, min, max)
    return any(
        all(abs(own - measure(others)) <= _step(own) / 2 for own, others in varied)
        for measure in measures
    )


def _first_titles(cells: Sequence[str]) -> set[int]:
    """Where each text that is no numbered id first appears."""
    firsts = {text: at for at, text in reversed(list(enumerate(map(fold, cells))))}
    return {at for text, at in firsts.items() if text and not _is_numbered(text)}


def _outstanding(columns: Sequence[Sequence[decimal.Decimal]]) -> Iterator[tuple[int, int]]:
    """Rows that may sum up those above them or all others, each with the end of those rows.

    Many rows are tried, so a total must also exceed its terms, which signs that cancel do not.
    """
    for column in columns:
        total, largest, finest = sum(column), column[0], _step(column[0])
        for at, (own, so_far) in enumerate(zip(column, itertools.accumulate(column), strict=True)):
            if at >= _TERMS_MIN and (_step(own) < finest or (own > largest and 2 * own == so_far)):
                yield at, at + 1
            if len(column) > _TERMS_MIN and own > largest and 2 * own == total:
                yield at, len(column)
            largest, finest = max(largest, own), min(finest, _step(own))


def _sums_up(columns: Sequence[list[decimal.Decimal]], at: int) -> bool:
    pairs = [(column[at], column[:at] + column[at + 1 :]) for column in columns]
    # A few small numbers add up by chance, and a record has no more decimals than the rest.
    terms = sum(sum(map(bool, others)) for own, others in pairs if own)
    is_finer = any(_step(own) < min(map(_step, others)) for own, others in pairs)
    is_total = all(abs(own - sum(others)) <= abs(own) / 10**9 for own, others in pairs)
    # Signs that cancel often add up to a value that a record has too.
    is_total &= not all(own in others for own, others in pairs)
    is_mean = all(
        abs(own - statistics.mean(others)) <= max(_step(own) / 2, abs(own) / 10**9)
        for own, others in pairs
    )
    return (is_total and terms >= 2 * _TERMS_MIN) or (is_mean and is_finer and len(pairs) > 1)


def _step(number: decimal.Decimal) -> decimal.Decimal:
    return decimal.Decimal(10) ** int(number.as_tuple().exponent)


def _is_numbered(text: str) -> bool:
    bare = re.sub(r"\(.*\)|\bn ?=.*|[0-9]+ ?%", "", text)
    return bool(re.search("[0-9]", bare) or _HEXADECIMAL.fullmatch(text))
