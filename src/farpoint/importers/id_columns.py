"""Which column of a table names the records, and whether another column contradicts it."""

import itertools
import re
import statistics
from collections.abc import Collection, Sequence

from farpoint.errors import SetupError
from farpoint.importers.scan import scan_name
from farpoint.importers.summaries import GAPS
from farpoint.importers.table import Row, Table, fold

_ID_HEADER = re.compile(
    r"id|name|path|(file|folder|scan|image|series|study|case|subject|patient|participant|record)"
    r"[ _-]?(id|name|path)?"
)
_NUMBERING_HEADER = re.compile(r".*(id[ _]?[0-9]?|nr|no|num|number|nummer|mrn|#)\.?")
_REFERRING_HEADER = re.compile(
    r"match|control|pair|twin|sibling|parent|mother|father|partner|spouse|donor|duplicate|prev"
    r"|prior|next|baseline|follow|visit|rand|order|rank"
)
"""Such a column names another record than its row's, or a place in an order."""
_COPY_ENDING = re.compile(r"(\.+[0-9]+|[._][xy]|_(left|right))$")
"""What pandas and R add to a title that is there twice."""
_WHOLE = re.compile(r"0*([0-9]+?)([.,]0+)?")
_SMALL = re.compile(r"[+-]?[0-9]{0,4}([.,][0-9]+)?")
"""Counts and measurements equal such ids by chance."""
_SAMPLE_ROWS = 200
_SHARE_MIN = 0.9
_DENSE_GAP_MAX = 10
_DIGITS_MAX = 18


def loose_key(name: str) -> str:
    key = fold(scan_name(name))
    return whole[1] if (whole := _WHOLE.fullmatch(key)) else key


def is_id_title(title: str) -> bool:
    return bool(_ID_HEADER.fullmatch(title))


def likely_ids(table: Table, id_column: str | None, label_columns: Sequence[int]) -> list[int]:
    if id_column is not None:
        return [table.column(id_column)]
    # By header, never by content: a column of row numbers can match numbered scans by chance.
    return [at for at, e in enumerate(table.header) if is_id_title(e) and at not in label_columns]


def unclear_ids(table: Table) -> SetupError:
    return SetupError(
        f"it is not clear which column of {table.path} names the records: "
        f"give --id-column one of {', '.join(repr(name) for name in table.header if name)}"
    )


def require_no_rival(
    table: Table, rows: Sequence[Row], likely: Sequence[int], columns: Sequence[int]
) -> None:
    """No other column may have the same ids in another order, if the labels could be its own.

    `rows` are those that are read, and `likely` the columns that may name them.
    """
    unread = [at for at in range(len(table.header)) if at not in columns]
    numbering = [at for at in unread if _NUMBERING_HEADER.fullmatch(table.header[at])]
    for ids in likely or numbering[:1]:
        own = _keys(table.rows, ids)
        known = {*own} - {""}
        if not likely and len(known) < len(own):
            continue
        for other in unread:
            if other == ids or not _is_rival(table, own, known, (ids, other), columns):
                continue
            for row, one, two in zip(rows, _keys(rows, ids), _keys(rows, other), strict=True):
                if two and one != two:
                    raise table.refuse(
                        row,
                        f"this row is of {row.cells[ids]!r} by column {ids + 1} "
                        f"({table.header[ids]!r}), but of {row.cells[other]!r} by column "
                        f"{other + 1} ({table.header[other]!r}), as when tables are pasted side by "
                        "side: join them by their ids, or remove the column that does not name "
                        "the row's record",
                    )


def _keys(rows: Sequence[Row], column: int) -> list[str]:
    cells = ("" if fold(row.cells[column]) in GAPS else row.cells[column] for row in rows)
    return [loose_key(re.split(r"[/\\]", each)[-1]) for each in cells]


def _is_rival(
    table: Table, own: list[str], known: set[str], pair: tuple[int, int], columns: Sequence[int]
) -> bool:
    (ids, other), title = pair, table.header[pair[1]]
    is_twin = _COPY_ENDING.sub("", title) == _COPY_ENDING.sub("", table.header[ids])
    is_titled, is_next = is_twin or is_id_title(title), abs(other - ids) == 1
    # A pasted table begins with its ids, and has columns of its own.
    could_own = not ids < min(columns) or ids < other < max(columns)
    is_last = not any(table.header[other + 1 :])
    if not ((could_own and not is_next) or (is_titled and (is_next or is_last))):
        return False
    if not is_twin and known.isdisjoint(_keys(table.rows[:: len(own) // _SAMPLE_ROWS + 1], other)):
        return False
    keys = [each for each in _keys(table.rows, other) if each]
    distinct = {*keys}
    shared = distinct & known
    if not 2 * len(shared) >= min(len(distinct), len(known)) > 0:
        return False
    if is_twin:
        return True
    # A patient's id recurs in the rows of their images, and a measurement recurs by chance.
    distinct_min = len(keys) * len(known) / sum(map(bool, own)) * (1 if is_next else _SHARE_MIN)
    if len(distinct) < distinct_min or _REFERRING_HEADER.search(title):
        return False
    if all(map(_SMALL.fullmatch, shared)) or _are_dense(shared):
        numbers = [str(at) for at in range(len(keys) + 1)]
        counts_rows = other == 0 and keys in (numbers[:-1], numbers[1:])
        is_named = is_titled or bool(_NUMBERING_HEADER.fullmatch(title))
        is_named |= not any(map(_SMALL.fullmatch, shared))
        is_same_set = len(shared) >= _SHARE_MIN * max(len(keys), len(known))
        return is_named and is_same_set and could_own and not (is_next or counts_rows)
    # A column that refers to other records is often mostly empty.
    return is_titled or 2 * len(distinct) > len(known)


def _are_dense(keys: Collection[str]) -> bool:
    """Any number in their range is likely to be one of them."""
    numbers = sorted(int(each) for each in keys if each.isdecimal() and len(each) <= _DIGITS_MAX)
    gaps = [after - before for before, after in itertools.pairwise(numbers)]
    return 2 * len(gaps) >= len(keys) and statistics.median(gaps) <= _DENSE_GAP_MAX
