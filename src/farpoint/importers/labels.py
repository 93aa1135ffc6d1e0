"""Labels from a table. Only the named columns are read, and only as numbers."""

import dataclasses
import decimal
import itertools
import re
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

import torch

from farpoint.errors import SetupError
from farpoint.importers.field import Field
from farpoint.importers.label_rows import rows_of
from farpoint.importers.options import Labels, class_parts
from farpoint.importers.records import Record
from farpoint.importers.table import Row, Table, fold, read_table
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.tensors import DTYPES

CROSSED = "codes of the classes"
"""The fact that a class's code in the table was another's name, as in `1:0,2:1`."""
_NUMBER = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]{1,3})?")
_THOUSANDS = re.compile(r"[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}")
_FRACTION = re.compile(r"[+-]?[0-9]*([.,])[0-9]+(e[+-]?[0-9]+)?")
_GROUPED = re.compile(r"[+-]?[1-9][0-9]{0,2}([., '])[0-9]{3}(?:\1[0-9]{3})*(?!\1)([.,])[0-9]+")
_MISSING = ("", "na", "n/a", "#n/a", "nan", "null", "inf", "-inf")
_TRUTHS = {"false": 0, "true": 1}
_FLOAT32_WHOLE_MAX = 1 << 24


def read_labels(
    labels: Labels,
    records: Sequence[Record | str] | int | None,
    dtypes: Mapping[str, str] | None = None,
    missing: Mapping[str, float] | None = None,
    inherited: Collection[str] = (),
) -> dict[str, Field]:
    """`records` are those of the scans, or an array's count, or None if each row is one.

    `missing` has what stands in for a field's empty cells, which are otherwise refused.
    The types of `inherited` fields are a dataset's, so they do not allow whole numbers to round.
    """
    if labels.decimal_mark not in (None, ".", ","):
        raise SetupError(f"--decimal-mark is {labels.decimal_mark!r}: give '.' or ','")
    table = read_table(labels)
    columns = {field: table.columns(names) for field, names in labels.columns.items()}
    wanted = [column for each in columns.values() for column in each]
    rows, names = rows_of(table, records, labels.id_column, wanted)
    table.require_readable(rows, wanted)
    fields = {}
    for field, each in columns.items():
        # The type comes from the options alone. If it followed the values, sites would differ.
        stated = (dtypes or {}).get(field)
        is_class = field in labels.classes or (field == "labels" and len(each) == 1)
        dtype = DTYPES[stated] if stated else torch.int64 if is_class else torch.float32
        may_round = bool(stated) and field not in inherited
        vectors = []
        for column in each:
            numbers = _numbers(table, rows, column, labels, field, (missing or {}).get(field))
            vectors.append(_vector(table, rows, numbers, field, dtype, may_round))
        channels = tuple(table.header[at] for at in each) if len(each) > 1 else None
        made = _field(table.path, torch.stack(vectors, 1).squeeze(1), dtype, channels, names)
        parts = [tuple(map(fold, each)) for each in class_parts(labels.classes.get(field, ()))]
        titles = {title for _, title in parts}
        is_crossed = any(code != title and code in titles for code, title in parts)
        fields[field] = dataclasses.replace(made, facts={CROSSED: "yes"} if is_crossed else {})
    return fields


def _field(
    path: Path,
    values: torch.Tensor,
    dtype: torch.dtype,
    channels: tuple[str, ...] | None,
    names: Sequence[str] | None,
) -> Field:
    description = FieldDescription(channels=channels)
    return Field(tuple(values.shape), dtype, lambda: iter([(path, values)]), description, names)


def _numbers(
    table: Table, rows: Sequence[Row], column: int, labels: Labels, field: str, fill: float | None
) -> list[decimal.Decimal]:
    # A class may well be called "NA".
    gaps = {*_MISSING} - {fold(code) for code, _ in class_parts(labels.classes.get(field, ()))}
    has_value = [fill is None or fold(row.cells[column]) not in gaps for row in rows]
    present = list(itertools.compress(rows, has_value))
    if field in labels.classes:
        numbers = iter(_class_numbers(table, present, column, labels.classes[field]))
    else:
        mark = labels.decimal_mark or _evident_mark(table, present, column)
        numbers = (_number(table, row, column, mark) for row in present)
    return [next(numbers) if each else decimal.Decimal(fill or 0) for each in has_value]


def _vector(
    table: Table,
    rows: Sequence[Row],
    numbers: Sequence[decimal.Decimal],
    field: str,
    dtype: torch.dtype,
    may_round: bool,
) -> torch.Tensor:
    is_real = dtype.is_floating_point or dtype.is_complex
    for row, number in zip(rows, numbers, strict=True):
        is_whole = number.is_finite() and number == number.to_integral_value()
        if not (is_real or is_whole):
            cure = f"correct it, or give --dtype {field}=float32, at every site"
            raise table.refuse(row, f"{number} is not a whole number: {cure}")
        is_rounded = dtype == torch.float32 and is_whole and abs(number) > _FLOAT32_WHOLE_MAX
        if is_rounded and not may_round:
            cure = f"import it with --dtype {field}=int64 or float64, at every site"
            allow = f"or give --dtype {field}=float32 if rounding is meant"
            raise table.refuse(row, f"float32 would round {number}: {cure}, {allow}")
    exact = torch.float64 if is_real else torch.int64
    return torch.tensor(list(map(float if is_real else int, numbers)), dtype=exact)


def _cell(table: Table, row: Row, column: int) -> str:
    if not row.cells[column]:
        raise table.refuse(
            row, f"{table.header[column]!r} is empty: fill it in, or give --non-finite"
        )
    return fold(row.cells[column])


def _class_numbers(
    table: Table, rows: Sequence[Row], column: int, classes: Sequence[str]
) -> list[decimal.Decimal]:
    codes = [code for code, _ in class_parts(classes)]
    if len({fold(code) for code in codes} - {""}) != len(classes):
        raise SetupError("--classes has an empty or repeated name: list each class once")
    numbers = {
        fold(spelling): decimal.Decimal(number)
        for spellings in (classes, codes)
        for number, spelling in enumerate(spellings)
    }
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
    if column in row.numbers:
        decimal_mark = "."
    if text in _TRUTHS:
        return decimal.Decimal(_TRUTHS[text])
    if (grouped := _GROUPED.fullmatch(text)) and decimal_mark in (None, grouped[2]):
        text, decimal_mark = text.replace(grouped[1], ""), grouped[2]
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
