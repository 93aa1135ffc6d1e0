"""A workbook's cells, and those of them whose stored value is not what a spreadsheet shows."""

import dataclasses
import itertools
import re
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import python_calamine

MERGED = "is in merged cells: unmerge them, and fill in every row"
UNCOMPUTED = "is a formula that was never computed: open the file in a spreadsheet, and save it"
_UNKNOWN = "is empty, or merged in a way that this format hides: save the workbook as .xlsx"
_TABLE = "{urn:oasis:names:tc:opendocument:xmlns:table:1.0}"
_VALUE_TYPE = "{urn:oasis:names:tc:opendocument:xmlns:office:1.0}value-type"
_REFERENCE = re.compile(r"([A-Z]+)([0-9]+)")

_Place = tuple[int, int]
"""A row and a column, from 0."""
_Range = tuple[_Place, _Place]


@dataclasses.dataclass(frozen=True)
class Sheet:
    path: Path
    name: str
    cells: list[list[Any]]
    merged: list[_Range]

    def doubts(self) -> dict[_Place, str]:
        """What is wrong with each such cell, and the cure."""
        merged = self.merged
        formulas: list[_Place] = []
        places = [(row, at) for row, cells in enumerate(self.cells) for at in range(len(cells))]
        match self.path.suffix.lower():
            case ".xlsb":
                return {(row, at): _UNKNOWN for row, at in places if self.cells[row][at] == ""}
            case ".ods":
                merged, formulas = _opendocument_doubts(self)
            case ".xlsx" | ".xlsm":
                formulas = list(_uncomputed(self))
        filled = {(row, at) for row, at in places if self.cells[row][at] != ""}
        covered = (
            place
            for (top, left), (bottom, right) in merged
            if (top, left) in filled
            for place in itertools.product(
                range(top, min(bottom + 1, len(self.cells))),
                range(left, min(right + 1, len(self.cells[0]))),
            )
            if place != (top, left)
        )
        return dict.fromkeys(covered, MERGED) | dict.fromkeys(formulas, UNCOMPUTED)


def read_sheets(path: Path) -> list[Sheet]:
    book = python_calamine.CalamineWorkbook.from_path(path)
    sheets = map(book.get_sheet_by_name, book.sheet_names)
    has_ranges = path.suffix.lower() not in (".ods", ".xlsb")
    return [
        Sheet(path, each.name, cells, (each.merged_cell_ranges or []) if has_ranges else [])
        for each in sheets
        for cells in [each.to_python(skip_empty_area=False, preserve_errors=True)]
    ]


def cell_text(cell: object) -> str:
    if isinstance(cell, python_calamine.CellError):
        return cell.value
    return repr(cell).removesuffix(".0") if isinstance(cell, float) else str(cell).strip()


def _uncomputed(sheet: Sheet) -> Iterator[_Place]:
    """Scripts write a formula with no value, or with 0 and a request to compute it on opening."""
    with zipfile.ZipFile(sheet.path) as archive:
        book = ElementTree.fromstring(archive.read("xl/workbook.xml"))
        [entry] = (each for each in book.iterfind(".//{*}sheet") if each.get("name") == sheet.name)
        [link] = (value for key, value in entry.items() if key.endswith("}id"))
        links = ElementTree.fromstring(archive.read("xl/_rels/workbook.xml.rels"))
        [target] = (each.attrib["Target"] for each in links if each.get("Id") == link)
        content = ElementTree.fromstring(archive.read(str(Path("/xl", target))[1:]))
    is_stale = any(
        each.get("fullCalcOnLoad") in ("1", "true") for each in book.iterfind("{*}calcPr")
    )
    row = -1
    for cells in content.iterfind(".//{*}row"):
        row, column = int(cells.get("r", row + 2)) - 1, -1
        for cell in cells.iterfind("{*}c"):
            stated = _REFERENCE.fullmatch(cell.get("r", ""))
            column = _column_number(stated[1]) if stated else column + 1
            value = cell.findtext("{*}v")
            is_absent = not value and cell.get("t") not in ("str", "inlineStr")
            if cell.find("{*}f") is not None and (is_absent or (is_stale and value == "0")):
                yield row, column


def _column_number(letters: str) -> int:
    places = enumerate(reversed(letters))
    return int(sum((ord(letter) - ord("A") + 1) * 26**at for at, letter in places)) - 1


def _opendocument_doubts(sheet: Sheet) -> tuple[list[_Range], list[_Place]]:
    """Its merged ranges and its formulas without values, neither of which calamine gives."""
    with zipfile.ZipFile(sheet.path) as archive:
        content = ElementTree.fromstring(archive.read("content.xml"))
    tables = content.iter(f"{_TABLE}table")
    [table] = (each for each in tables if each.get(f"{_TABLE}name") == sheet.name)

    def count(element: ElementTree.Element, what: str) -> int:
        return int(element.get(f"{_TABLE}number-{what}", 1))

    merged, formulas, row = [], [], 0
    for cells in table.iter(f"{_TABLE}table-row"):
        column = 0
        for cell in cells:
            last = (
                row + count(cell, "rows-spanned") - 1,
                column + count(cell, "columns-spanned") - 1,
            )
            if last != (row, column):
                merged.append(((row, column), last))
            if cell.get(f"{_TABLE}formula") and not (cell.get(_VALUE_TYPE) or len(cell)):
                formulas.append((row, column))
            column += count(cell, "columns-repeated")
        row += count(cells, "rows-repeated")
    return merged, formulas
