"""Labels from a CSV file. Only the named columns are read, and only as numbers."""

import dataclasses
import decimal
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

import torch

from farpoint.errors import SetupError
from farpoint.importers.field import Field
from farpoint.importers.scan import scan_name
from farpoint.importers.table import Row, Table, fold, read_table

_ID_HEADER = re.compile(
    r"id|name|(file|folder|scan|image|series|study|case|subject|patient|participant)"
    r"[ _-]?(id|name)?"
)
_NUMBER = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]{1,3})?")
_THOUSANDS = re.compile(r"[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}")
_FRACTION = re.compile(r"[+-]?[0-9]*([.,])[0-9]+(e[+-]?[0-9]+)?")
_TRUTHS = {"false": 0, "true": 1}


@dataclasses.dataclass(frozen=True)
class Labels:
    """`columns` maps field to column, and `classes` maps field to class names in number order."""

    path: Path
    columns: Mapping[str, str] = dataclasses.field(default_factory=lambda: {"labels": "label"})
    classes: Mapping[str, Sequence[str]] = dataclasses.field(default_factory=dict)
    id_column: str | None = None
    decimal_mark: str | None = None
    encoding: str = "utf-8"


def read_labels(labels: Labels, records: Sequence[str] | int) -> dict[str, Field]:
    """Rows are matched to scans by name. Records with no names take the rows in order."""
    if labels.decimal_mark not in (None, ".", ","):
        raise SetupError(f"--decimal-mark is {labels.decimal_mark!r}: give '.' or ','")
    table = read_table(labels.path, next(iter(labels.columns.values())), labels.encoding)
    columns = {field: table.column(column) for field, column in labels.columns.items()}
    if not isinstance(records, int):
        rows = _rows_by_name(table, records, labels.id_column, list(columns.values()))
    elif labels.id_column is not None:
        raise SetupError("an array's records have no names to match: leave --id-column out")
    elif len(rows := table.rows) != records:
        raise SetupError(
            f"{table.path} has {len(rows)} rows of labels for {records} records: give one row a "
            "record, in the array's order, with no totals or notes below"
        )
    fields = {}
    for field, column in columns.items():
        if field in labels.classes:
            numbers = _class_numbers(table, rows, column, labels.classes[field])
        else:
            mark = labels.decimal_mark or _evident_mark(table, rows, column)
            numbers = [_number(table, row, column, mark) for row in rows]
        fields[field] = _field(table.path, numbers)
    return fields


def _rows_by_name(
    table: Table, names: Sequence[str], id_column: str | None, columns: Sequence[int]
) -> list[Row]:
    ids = _guess_id_column(table, columns) if id_column is None else table.column(id_column)
    # Spreadsheets drop leading zeros, so zeros count only where two scans differ by them alone.
    key = _loose_key if len({_loose_key(name) for name in names}) == len(names) else scan_name
    by_key: dict[str, list[Row]] = {}
    for row in table.rows:
        by_key.setdefault(key(row.cells[ids]), []).append(row)
    missing = [name for name in names if key(name) not in by_key]
    if missing:
        raise SetupError(
            f"{table.path} has no row for {missing[0]!r} in its column {table.header[ids]!r} "
            f"({len(missing)} of {len(names)} scans have none): add rows, move those scans out, "
            "or name another --id-column"
        )
    for name in names:
        first, *others = by_key[key(name)]
        for row in others:
            if any(fold(row.cells[column]) != fold(first.cells[column]) for column in columns):
                raise table.refuse(row, f"{name!r} has other labels on line {first.line}: keep one")
    return [by_key[key(name)][0] for name in names]


def _guess_id_column(table: Table, label_columns: Sequence[int]) -> int:
    # By header, never by content: a column of row numbers can match numbered scans by chance.
    others = [at for at, name in enumerate(table.header) if name and at not in label_columns]
    likely = [at for at in others if _ID_HEADER.fullmatch(table.header[at])]
    if len(likely) != 1:
        raise SetupError(
            f"it is not clear which column of {table.path} names the scans: "
            f"give --id-column one of {', '.join(repr(name) for name in table.header if name)}"
        )
    return likely[0]


def _loose_key(name: str) -> str:
    key = fold(scan_name(name))
    return key.lstrip("0") or "0" if key.isdigit() else key


def _cell(table: Table, row: Row, column: int) -> str:
    if not row.cells[column]:
        raise table.refuse(row, f"{table.header[column]!r} is empty: fill it in")
    return fold(row.cells[column])


def _class_numbers(
    table: Table, rows: Sequence[Row], column: int, classes: Sequence[str]
) -> list[decimal.Decimal]:
    numbers = {fold(name): decimal.Decimal(number) for number, name in enumerate(classes)}
    if len(numbers) != len(classes) or "" in numbers:
        raise SetupError("--classes has an empty or repeated name: list each class once")
    for row in rows:
        if _cell(table, row, column) not in numbers:
            problem = f"{row.cells[column]!r} is not among --classes: correct it, or list it"
            raise table.refuse(row, problem)
    return [numbers[_cell(table, row, column)] for row in rows]


def _evident_mark(table: Table, rows: Sequence[Row], column: int) -> str | None:
    """The decimal mark, if the column's values settle it: 61,5 does, and 1,250 does not."""
    cells = (fold(row.cells[column]) for row in rows)
    fractions = (_FRACTION.fullmatch(cell) for cell in cells if not _THOUSANDS.fullmatch(cell))
    marks = {fraction[1] for fraction in fractions if fraction}
    # Among cells separated by commas, "1,2" is as likely a list of two labels.
    return marks.pop() if len(marks) == 1 and table.separator not in marks else None


def _number(table: Table, row: Row, column: int, decimal_mark: str | None) -> decimal.Decimal:
    text = _cell(table, row, column).replace("\N{MINUS SIGN}", "-")
    if text in _TRUTHS:
        return decimal.Decimal(_TRUTHS[text])
    # Spreadsheets that do not separate cells with commas may write a thousand as 1.000.
    doubtful = table.separator != "," and _THOUSANDS.fullmatch(text)
    if decimal_mark is None and (doubtful or re.fullmatch(r"[+-]?[0-9.]*,[0-9,.]+", text)):
        problem = f"{text!r} may have a decimal mark or a thousands mark: give --decimal-mark"
        raise table.refuse(row, problem)
    if decimal_mark == ",":
        text = text.translate(str.maketrans(",.", ".,"))
    if not _NUMBER.fullmatch(text):
        raise table.refuse(
            row,
            f"{row.cells[column]!r} is not a plain number: remove any units and thousands marks, "
            "or number the classes with --classes, in the same order at every site",
        )
    number = decimal.Decimal(text)
    if abs(number) >= 2**63:
        raise table.refuse(row, f"{row.cells[column]!r} is too large for a label: correct it")
    return number


def _field(path: Path, numbers: Sequence[decimal.Decimal]) -> Field:
    if all(number == number.to_integral_value() for number in numbers):
        values, dtype = torch.tensor([int(number) for number in numbers]), torch.int64
    else:
        values, dtype = torch.tensor(list(map(float, numbers)), dtype=torch.float64), torch.float32
    return Field((len(numbers),), dtype, lambda: iter([(path, values)]))
