"""A workbook or a CSV file as people save it: any usual separator, titles above, empty rows."""

import csv
import dataclasses
import io
import itertools
import unicodedata
from collections.abc import Iterable, Iterator
from pathlib import Path

from farpoint.errors import SetupError
from farpoint.importers.options import WORKBOOKS, Labels
from farpoint.importers.reading import reading

FILE_BYTES_MAX = 256 << 20
TITLE_ROWS_MAX = 50
_SEPARATORS = ",;\t|"
# Not NFKC, which would also turn 10² into 102.
_FULL_WIDTH = {code + 0xFEE0: code for code in range(0x21, 0x7F)}


@dataclasses.dataclass(frozen=True)
class Row:
    line: int
    cells: list[str]


@dataclasses.dataclass(frozen=True)
class Table:
    """The header is folded, and every row has as many cells as the header."""

    path: Path
    separator: str
    header: list[str]
    rows: list[Row]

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


def fold(text: str) -> str:
    """Text without the differences that nobody means: case, spacing, width, accent codes."""
    return " ".join(unicodedata.normalize("NFC", text).translate(_FULL_WIDTH).casefold().split())


def read_table(labels: Labels) -> Table:
    """The table whose header names the first column wanted, which settles where the table is."""
    path, column = labels.path, next(iter(labels.columns.values()))
    if path.suffix.lower() in WORKBOOKS:
        return _read_workbook(labels, column)
    if labels.sheet is not None:
        raise SetupError(f"{path} is no workbook: leave --sheet out")
    text = _read_text(path, labels.encoding)
    if not text.strip():
        raise SetupError(f"{path} is empty: save the labels again")
    try:
        headers = {each: _find_header(_rows(text, each), column) for each in _SEPARATORS}
        found = {separator: row for separator, row in headers.items() if row}
        if not found:
            raise _no_column(path, column, f"it begins {text[:60]!r}")
        separator = max(found, key=lambda each: len(found[each].cells))
        return _below(found[separator], _rows(text, separator), path, separator)
    except csv.Error as error:
        raise SetupError(f"{path} is not CSV ({error}): look for an unclosed quote") from None


def _read_workbook(labels: Labels, column: str) -> Table:
    import python_calamine

    path = labels.path
    with reading(path):
        book = python_calamine.CalamineWorkbook.from_path(path)
        names = [
            n for n in book.sheet_names if labels.sheet is None or fold(n) == fold(labels.sheet)
        ]
        cells = {n: book.get_sheet_by_name(n).to_python(skip_empty_area=False) for n in names}
    sheets = {
        name: [
            Row(line, [_cell_text(cell, labels.decimal_mark) for cell in row])
            for line, row in enumerate(rows, 1)
        ]
        for name, rows in cells.items()
    }
    found = {name: row for name, rows in sheets.items() if (row := _find_header(rows, column))}
    if not found:
        raise _no_column(path, column, f"its sheets are {', '.join(map(repr, book.sheet_names))}")
    if len(found) > 1:
        raise SetupError(
            f"several sheets of {path} have a column {column!r}: "
            f"give --sheet one of {', '.join(map(repr, found))}"
        )
    [(name, header)] = found.items()
    # As with commas between cells, a point in a number can only be its decimal mark.
    return _below(header, sheets[name], path, ",")


def _cell_text(cell: object, decimal_mark: str | None) -> str:
    if isinstance(cell, float):
        return repr(cell).removesuffix(".0").replace(".", decimal_mark or ".")
    return str(cell).strip()


def _no_column(path: Path, column: str, clue: str) -> SetupError:
    return SetupError(
        f"{path} has no column named {column!r} ({clue}): name the column with --label, "
        "or add a header row"
    )


def _below(header_row: Row, rows: Iterable[Row], path: Path, separator: str) -> Table:
    header = [fold(cell) for cell in header_row.cells]
    table = Table(path, separator, header, [])
    for row in rows:
        row.cells.extend([""] * (len(header) - len(row.cells)))
        if row.line <= header_row.line or not any(row.cells):
            continue
        if any(row.cells[len(header) :]):
            problem = f"there are more cells than the header has: quote any that hold {separator!r}"
            raise table.refuse(row, problem)
        if fold(row.cells[0]) != header[0] or [fold(cell) for cell in row.cells] != header:
            table.rows.append(row)
    return table


def _read_text(path: Path, encoding: str) -> str:
    try:
        if path.stat().st_size > FILE_BYTES_MAX:
            raise SetupError(f"{path} is over the limit of {FILE_BYTES_MAX} bytes: use a .npy file")
        return path.read_text(encoding).removeprefix("\ufeff")
    except OSError as error:
        raise SetupError(f"cannot read {path} ({error.strerror}): check the path") from None
    except LookupError:
        raise SetupError(f"{encoding!r} is not an encoding: try cp1252 or utf-16") from None
    except UnicodeError:
        raise SetupError(
            f'{path} is not {encoding} text: save it as "CSV UTF-8", '
            "or give its --encoding, such as cp1252 or utf-16"
        ) from None


def _rows(text: str, separator: str) -> Iterator[Row]:
    reader = csv.reader(io.StringIO(text), delimiter=separator, skipinitialspace=True)
    line = 1
    for cells in reader:
        yield Row(line, [cell.strip() for cell in cells])
        line = reader.line_num + 1


def _find_header(rows: Iterable[Row], column: str) -> Row | None:
    """`column` may also be a list of columns."""
    top = itertools.islice(rows, TITLE_ROWS_MAX + 1)
    names = {fold(column), fold(column.split(",")[0])}
    naming = [row for row in top if names & {*map(fold, row.cells)}]
    # A title may be that very word, but it fills fewer cells than the header.
    return max(naming, key=lambda row: sum(map(bool, row.cells)), default=None)
