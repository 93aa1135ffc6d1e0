"""Finds the rows of a table that head other rows: further headers, units and sections' titles."""

import collections
import functools
import itertools
import re
from collections.abc import Sequence

from farpoint.importers.id_columns import is_id_title
from farpoint.importers.summaries import GAPS
from farpoint.importers.table import Row, Table, fold, form_of, is_numeral

_HEADER_ROWS_MAX = 3
"""Of units, types and the like, below the titles."""
_NUMBERED_COLUMNS_MIN = 3


class _Columns:
    """What is usual in each column. It is counted only for the few rows that stand out."""

    def __init__(self, table: Table) -> None:
        self.texts = functools.cache(
            lambda at: collections.Counter(fold(row.cells[at]) for row in table.rows)
        )
        self.forms = functools.cache(
            lambda at: collections.Counter(form_of(row.cells[at]) for row in table.rows)
        )
        self.full_forms = functools.cache(
            lambda at: {form_of(e.cells[at]) for e in table.rows if sum(map(bool, e.cells)) > 1}
        )
        self.has_numbers = functools.cache(self._has_numbers)
        self.usual_form = functools.cache(self._usual_form)

    def _has_numbers(self, at: int) -> bool:
        """Each word counts once, since a heading may recur."""
        texts = self.texts(at)
        numbers = sum(count for text, count in texts.items() if is_numeral(text))
        return numbers > sum(map(_is_word, texts))

    def _usual_form(self, at: int) -> str | None:
        """The pattern to which most cells are numbered, if there is one."""
        forms = self.forms(at)
        [(form, count)] = forms.most_common(1)
        return form if "0" in form and 2 * count > forms.total() else None

    def is_like_ids(self, row: Row, at: int) -> bool:
        form = form_of(row.cells[at])
        return "0" in form and self.forms(at)[form] > 1

    def shares_a_cell(self, row: Row) -> bool:
        """Whether another row, which is no copy of it, has one of its words in that column."""
        cells = enumerate(map(fold, row.cells))
        counts = {self.texts(at)[text] for at, text in cells if _is_word(text)}
        return len(counts) > 1

    def words_among_numbers(self, row: Row, skipped: Sequence[int] = ()) -> int:
        words = (at for at, cell in enumerate(row.cells) if _is_word(fold(cell)))
        return sum(self.has_numbers(at) for at in words if at not in skipped)


def _is_word(text: str) -> bool:
    return text not in GAPS and not is_numeral(text) and bool(re.match(r"\W*[^\W\d_]", text))


def require_one_header(
    table: Table, rows: Sequence[Row], ids: int | None, columns: Sequence[int]
) -> None:
    """The `rows` that are read must not lie under titles that give their cells other meanings."""
    usual, last = _Columns(table), max((row.line for row in rows), default=0)
    records = {row.line for row in rows} if ids is not None else set()
    titles = {*table.header} - {""}
    is_top = True
    for row in table.rows:
        if row.line >= last:
            break
        if row.line in records or (ids is not None and usual.is_like_ids(row, ids)):
            is_top = False
            continue
        cells = list(map(fold, row.cells))
        filled = [each for each in cells if each]
        is_titles = len({*filled}) == len(filled) > 1 and all(
            each in titles or _is_word(each) or (not is_top and each not in GAPS) for each in filled
        )
        is_top &= is_titles or not any(map(is_numeral, filled))
        if not is_titles or all(cells[at] == table.header[at] for at in columns):
            continue
        moved = {each for at, each in enumerate(cells) if each in titles - {table.header[at]}}
        if ids is None:
            is_header = len(moved) > 1 and {*filled} <= titles
        elif is_top and not moved:
            is_header = any(_is_split(table, cells, at) for at in columns)
        else:
            is_header = _is_header(table, row, ids, usual)
        if is_header:
            raise table.refuse(
                row,
                f"this may be a second header, with other columns than that on line {table.line}: "
                "put each column's values under one title in one header, or if the columns below "
                "are the same, remove this row",
            )


def _is_split(table: Table, cells: Sequence[str], at: int) -> bool:
    """Whether a title spans several columns, each of which has a title of its own below."""
    return table.header[at + 1 : at + 2] == [""] and bool(cells[at] and cells[at + 1])


def _is_header(table: Table, row: Row, ids: int, usual: _Columns) -> bool:
    """For a row that names no record which is read, and whose cells all differ."""
    cells = list(map(fold, row.cells))
    known = {*table.header} - {""}
    if cells[ids] in known or is_id_title(cells[ids]):
        return True
    if any(is_numeral(each) and each not in known for each in cells):
        return False
    if table.header[ids] in cells or len(known & {*cells}) > 1:
        return True
    is_full = all(cell for cell, title in zip(cells, table.header, strict=True) if title)
    is_odd = usual.words_among_numbers(row) > (usual.usual_form(ids) is None)
    return is_full and is_odd and "0" not in form_of(cells[ids]) and not usual.shares_a_cell(row)


def require_only_records(table: Table, ids: int | None, columns: Sequence[int]) -> None:
    """Where every row is read, a heading would be a record whose labels are missing."""
    usual = _Columns(table)
    for at, row in enumerate(table.rows):
        is_first_of_part = at == 0 or row.line > table.rows[at - 1].line + 1
        if _titles_a_section(table, row, ids, columns, usual, is_first_of_part):
            what = "the title of a section"
        elif at < _HEADER_ROWS_MAX and _describes_columns(table, row, ids, columns, usual):
            what = "a part of the header, such as units or types"
        else:
            continue
        raise table.refuse(
            row,
            f"this may be a record, or {what}: remove the row, or if it is a record, give it an "
            "id like the others and write NA for each missing value",
        )


def _titles_a_section(
    table: Table,
    row: Row,
    ids: int | None,
    columns: Sequence[int],
    usual: _Columns,
    is_first_of_part: bool,
) -> bool:
    filled = [at for at, cell in enumerate(row.cells) if cell]
    if len(filled) != 1 or (at := filled[0]) in columns or fold(row.cells[at]) in GAPS:
        return False
    cell = row.cells[at]
    if at == ids and (form := usual.usual_form(at)):
        return form_of(cell) != form and form_of(cell) not in usual.full_forms(at)
    # A name with nothing beside it is as likely a record, unless it stands where a title would.
    is_name = _is_word(fold(cell)) and len(cell) > 2 and usual.texts(at)[fold(cell)] == 1
    if not (is_name and is_first_of_part) or (at == ids and usual.is_like_ids(row, at)):
        return False
    return sum(map(bool, table.header)) > 2


def _describes_columns(
    table: Table, row: Row, ids: int | None, columns: Sequence[int], usual: _Columns
) -> bool:
    if ids is not None and usual.is_like_ids(row, ids):
        return False
    count = len(row.cells)
    if count >= _NUMBERED_COLUMNS_MIN and row.cells == [str(at + 1) for at in range(count)]:
        return len(table.rows) > 2 and not all(map(usual.has_numbers, range(count)))
    unread = [fold(cell) for at, cell in enumerate(row.cells) if at not in columns]
    if any(map(is_numeral, unread)) or usual.shares_a_cell(row):
        return False
    has_labels = any(fold(row.cells[at]) not in GAPS for at in columns)
    return usual.words_among_numbers(row, columns) > has_labels


def require_no_table_above(table: Table) -> None:
    """Where each row is a record, an earlier table must not be passed over as a title."""
    usual = _Columns(table)
    places = {title: at for at, title in enumerate(table.header) if title}
    for header, row in itertools.pairwise(each for each in table.above if any(each.cells)):
        pairs = list(zip(map(fold, header.cells), row.cells, strict=False))
        forms = [(form_of(cell), places[title]) for title, cell in pairs if title in places]
        is_record = any("0" in form and form in usual.forms(at) for form, at in forms)
        if is_record and sum(bool(title) for title, _ in pairs) > 1:
            raise table.refuse(
                row,
                f"this may be a record under the header on line {header.line}, or a title above "
                f"that on line {table.line}: put all records under one header, at the top",
            )
