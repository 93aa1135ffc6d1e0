"""A workbook or a CSV file as people save it: any usual separator, titles above, empty rows."""

import csv
import dataclasses
import io
import itertools
import re
import unicodedata
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from farpoint.errors import SetupError
from farpoint.importers.options import WORKBOOKS, Labels, class_parts
from farpoint.importers.reading import reading

FILE_BYTES_MAX = 256 << 20
TITLE_ROWS_MAX = 50
_SEPARATORS = ",;\t|"
_NUMERAL = re.compile(r"[+-]?[0-9.,]*[0-9](e[+-]?[0-9]+)?|true|false")
# Not NFKC, which would also turn 10² into 102.
_FULL_WIDTH = {code + 0xFEE0: code for code in range(0x21, 0x7F)}


@dataclasses.dataclass(frozen=True)
class Row:
    line: int
    cells: list[str]
    numbers: Collection[int] = ()
    """The columns in which a workbook has a number and not text, so the mark is a point."""
    doubts: Mapping[int, str] = dataclasses.field(default_factory=dict)
    """Why a workbook's cell cannot be read, by column."""
    lines: Sequence[str] = ()
    """As a text file has it."""
    is_short: bool = False
    """A text file has fewer cells here than in its header."""


@dataclasses.dataclass(frozen=True)
class Table:
    """The header is folded, and every row has as many cells as the header."""

    path: Path
    separator: str
    header: list[str]
    rows: list[Row]
    line: int
    """The header's."""
    above: list[Row]
    """What was taken for titles."""

    def column(self, name: str) -> int:
        found = self.header.count(fold(name))
        if found != 1:
            raise SetupError(
                f"{self.path} has {found or 'no'} columns named {name!r}: "
                f"name one of {', '.join(map(repr, self.header))}, each of which must be there once"
            )
        return self.header.index(fold(name))

    def columns(self, names: str) -> list[int]:
        """One column, or several with commas between their names."""
        is_one = fold(names) in self.header
        return [self.column(name) for name in ([names] if is_one else names.split(","))]

    def refuse(self, row: Row, problem: str) -> SetupError:
        return SetupError(f"{self.path}, line {row.line}: {problem}")

    def require_readable(self, rows: Iterable[Row], columns: Collection[int]) -> None:
        for row in rows:
            for column in row.doubts.keys() & columns:
                raise self.refuse(row, f"{self.header[column]!r} {row.doubts[column]}")


@dataclasses.dataclass(frozen=True)
class _Wanted:
    """The first column wanted, by which the header is found."""

    labels: Labels
    column: str

    def place_in(self, row: Row) -> int | None:
        """`column` may also be a list of columns."""
        names = {fold(self.column), fold(self.column.split(",")[0])}
        return next((at for at, cell in enumerate(row.cells) if fold(cell) in names), None)

    def is_value(self, cells: Sequence[str], at: int) -> bool:
        """Whether a record could have that cell as a label."""
        text = fold(cells[at].strip('" ')) if at < len(cells) else ""
        classes = (each for names in self.labels.classes.values() for each in class_parts(names))
        return is_numeral(text) or any(text == fold(code) for code, _ in classes)


def fold(text: str) -> str:
    """Text without the differences that nobody means: case, spacing, width, accent codes."""
    return " ".join(unicodedata.normalize("NFC", text).translate(_FULL_WIDTH).casefold().split())


def form_of(text: str) -> str:
    """The same for ids that are numbered to one pattern."""
    return re.sub("[0-9]+", "0", re.sub(r"[^\W\d_]+", "a", text))


def is_numeral(folded: str) -> bool:
    return bool(_NUMERAL.fullmatch(folded))


def read_table(labels: Labels) -> Table:
    """The table whose header names the first column wanted, which settles where the table is."""
    path, wanted = labels.path, _Wanted(labels, next(iter(labels.columns.values())))
    if path.suffix.lower() in WORKBOOKS:
        return _read_workbook(wanted)
    if labels.sheet is not None:
        raise SetupError(f"{path} is no workbook: leave --sheet out")
    text = _read_text(path, labels.encoding)
    if not text.strip():
        raise SetupError(f"{path} is empty: save the labels again")
    if "\0" in text:
        raise SetupError(
            f"{path} has zero bytes, as after a copy that broke off: copy it again, or give "
            "--encoding utf-16-le if it is that"
        )
    # Leniently at first, since a wrong separator makes right quotes look stray.
    naming = {each: _naming(_rows(path, text, each, False), wanted) for each in _SEPARATORS}
    separator = max(naming, key=lambda each: max((len(r.cells) for r in naming[each]), default=0))
    if not naming[separator]:
        raise _no_column(path, wanted.column, f"it begins {text[:60]!r}")
    rows = list(_rows(path, text, separator, True))
    return _below(_header(rows, wanted), rows, wanted, separator)


def _read_workbook(wanted: _Wanted) -> Table:
    from farpoint.importers.formats import workbooks

    path, chosen = wanted.labels.path, wanted.labels.sheet
    with reading(path):
        sheets = workbooks.read_sheets(path)

    def rows_in(sheet: workbooks.Sheet) -> Iterator[Row]:
        for line, cells in enumerate(sheet.cells, 1):
            numbers = {at for at, cell in enumerate(cells) if isinstance(cell, float)}
            yield Row(line, list(map(workbooks.cell_text, cells)), numbers)

    found = [each for each in sheets if chosen is None or fold(each.name) == fold(chosen)]
    found = [each for each in found if _naming(rows_in(each), wanted)]
    names = ", ".join(repr(each.name) for each in found or sheets)
    if not found:
        raise _no_column(path, wanted.column, f"its sheets are {names}")
    if len(found) > 1:
        raise SetupError(
            f"several sheets of {path} have a column {wanted.column!r}: give --sheet one of {names}"
        )
    with reading(path):
        doubts = found[0].doubts()
    rows = {row.line: row for row in rows_in(found[0])}
    for (at, column), doubt in sorted(doubts.items()):
        row = rows.get(at + 1, Row(at + 1, []))
        if any(row.cells) or doubt == workbooks.UNCOMPUTED:
            rows[row.line] = dataclasses.replace(row, doubts={**row.doubts, column: doubt})
    # As with commas between cells, a point in a number can only be its decimal mark.
    return _below(_header([*rows.values()], wanted), [*rows.values()], wanted, ",")


def _no_column(path: Path, column: str, clue: str) -> SetupError:
    return SetupError(
        f"{path} has no column named {column!r} ({clue}): name the column with --label, "
        "or add a header row"
    )


def _below(header_row: Row, rows: Sequence[Row], wanted: _Wanted, separator: str) -> Table:
    header = [fold(cell) for cell in header_row.cells]
    above = [row for row in rows[: TITLE_ROWS_MAX + 1] if row.line < header_row.line]
    table = Table(wanted.labels.path, separator, header, [], header_row.line, above)
    place = wanted.place_in(header_row) or 0
    # Tables that were joined end to end repeat their header, but a class may be named as a column.
    may_repeat = any(name and not wanted.is_value(header, at) for at, name in enumerate(header))
    for row in rows:
        if row.line <= header_row.line or not (any(row.cells) or row.doubts):
            continue
        if len(row.cells) > len(header):
            raise table.refuse(
                row,
                f"there are more cells than the header has: quote any that hold {separator!r}, "
                "or give every column a title, that of any row names too",
            )
        parts = [each.split(separator) for each in row.lines] if len(row.lines) > 1 else []
        if sum(len(each) >= len(header) and wanted.is_value(each, place) for each in parts) > 1:
            raise table.refuse(
                row,
                "a quote here runs over lines that may be rows of their own: remove the quote if "
                "they are, or the line breaks if they are one cell",
            )
        if row.lines and len(row.cells) < len(header):
            row = dataclasses.replace(row, is_short=True)
        row.cells.extend([""] * (len(header) - len(row.cells)))
        is_header = fold(row.cells[0]) == header[0] and [*map(fold, row.cells)] == header
        if not (may_repeat and is_header):
            table.rows.append(row)
    return table


def _read_text(path: Path, encoding: str) -> str:
    try:
        if path.stat().st_size > FILE_BYTES_MAX:
            raise SetupError(f"{path} is over the limit of {FILE_BYTES_MAX} bytes: use a .npy file")
        # Files that were joined end to end each begin with a byte order mark.
        return re.sub("(?m)^\ufeff", "", path.read_text(encoding))
    except OSError as error:
        raise SetupError(f"cannot read {path} ({error.strerror}): check the path") from None
    except LookupError:
        raise SetupError(f"{encoding!r} is not an encoding: try cp1252 or utf-16") from None
    except UnicodeError:
        raise SetupError(
            f'{path} is not {encoding} text: save it as "CSV UTF-8", '
            "or give its --encoding, such as cp1252 or utf-16"
        ) from None


def _rows(path: Path, text: str, separator: str, is_strict: bool) -> Iterator[Row]:
    if is_strict:
        text = re.sub(rf'" +(?=[{separator}\n]|$)', '"', text)
    lines = io.StringIO(text).readlines()
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=is_strict)
    done = 0
    try:
        for cells in reader:
            own = [each.strip("\n") for each in lines[done : reader.line_num]]
            yield Row(done + 1, [cell.strip() for cell in cells], lines=own)
            done = reader.line_num
    except csv.Error as error:
        raise SetupError(
            f"{path}, line {done + 1}: this is not CSV ({error}): look for a stray quote"
        ) from None


def _naming(rows: Iterable[Row], wanted: _Wanted) -> list[Row]:
    top = itertools.islice(rows, TITLE_ROWS_MAX + 1)
    return [row for row in top if wanted.place_in(row) is not None]


def _header(rows: Sequence[Row], wanted: _Wanted) -> Row:
    """The first row that names the column, unless that is a title with no labels under it."""
    naming = _naming(rows, wanted)
    first, place = naming[0], wanted.place_in(naming[0]) or 0
    for later in naming[1:]:
        if sum(map(bool, later.cells)) <= sum(map(bool, first.cells)):
            continue
        between = (row for row in rows if first.line < row.line < later.line)
        if any(wanted.is_value(row.cells, place) for row in between):
            break
        if not wanted.is_value(later.cells, place):
            first, place = later, wanted.place_in(later) or 0
        elif sum(map(bool, first.cells)) == 1:
            raise SetupError(
                f"the header of {wanted.labels.path} could be line {first.line} or line "
                f"{later.line}: give every column a title, and remove what is above them"
            )
    return first
