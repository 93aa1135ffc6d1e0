"""A CSV file as spreadsheets save it: any usual separator, titles above, and empty rows."""

import csv
import dataclasses
import io
import itertools
import unicodedata
from collections.abc import Iterator
from pathlib import Path

from farpoint.errors import SetupError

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

    def refuse(self, row: Row, problem: str) -> SetupError:
        return SetupError(f"{self.path}, line {row.line}: {problem}")


def fold(text: str) -> str:
    """Text without the differences that nobody means: case, spacing, width, accent codes."""
    return " ".join(unicodedata.normalize("NFC", text).translate(_FULL_WIDTH).casefold().split())


def read_table(path: Path, column: str, encoding: str) -> Table:
    """The table whose header names `column`. Finding it settles the separator and the titles."""
    text = _read_text(path, encoding)
    if not text.strip():
        raise SetupError(f"{path} is empty: save the labels again")
    try:
        return _parse(path, text, column)
    except csv.Error as error:
        raise SetupError(f"{path} is not CSV ({error}): look for an unclosed quote") from None


def _parse(path: Path, text: str, column: str) -> Table:
    headers = {separator: _find_header(text, separator, column) for separator in _SEPARATORS}
    found = {separator: row for separator, row in headers.items() if row}
    if not found:
        raise SetupError(
            f"{path} has no column named {column!r} (it begins {text[:60]!r}): name the column "
            "with --label, or add a header row"
        )
    separator = max(found, key=lambda each: len(found[each].cells))
    header = [fold(cell) for cell in found[separator].cells]
    table = Table(path, separator, header, [])
    for row in _rows(text, separator):
        row.cells.extend([""] * (len(header) - len(row.cells)))
        if row.line <= found[separator].line or not any(row.cells):
            continue
        if any(row.cells[len(header) :]):
            problem = f"there are more cells than the header has: quote any that hold {separator!r}"
            raise table.refuse(row, problem)
        if [fold(cell) for cell in row.cells] != header:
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


def _find_header(text: str, separator: str, column: str) -> Row | None:
    top = itertools.islice(_rows(text, separator), TITLE_ROWS_MAX + 1)
    naming = [row for row in top if fold(column) in map(fold, row.cells)]
    # A title may be that very word, but it fills fewer cells than the header.
    return max(naming, key=lambda row: sum(map(bool, row.cells)), default=None)
