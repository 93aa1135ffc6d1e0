"""Finds each record's row in a table of labels."""

import collections
import re
from collections.abc import Callable, Sequence

from farpoint.errors import SetupError
from farpoint.importers.records import Record
from farpoint.importers.scan import scan_name
from farpoint.importers.table import Row, Table, fold

_ID_HEADER = re.compile(
    r"id|name|path|(file|folder|scan|image|series|study|case|subject|patient|participant|record)"
    r"[ _-]?(id|name|path)?"
)
_WHOLE = re.compile(r"0*([0-9]+?)([.,]0+)?")
_SUMMARY = re.compile(
    r"((grand|sub) ?)?(totaa?l[es]?|s[ou]mm?[ae]?|gesamt|итого|合[计計]"
    r"|mean|average|median|count):?"
)

_Spellings = list[Sequence[str]]
"""For each record, what a table may call it."""


def rows_of(
    table: Table,
    records: Sequence[Record | str] | int | None,
    id_column: str | None,
    columns: Sequence[int],
) -> tuple[list[Row], list[str] | None]:
    """The rows in the records' order, and if they are the records, their ids."""
    if records is None:
        return table.rows, _own_ids(table, id_column, columns)
    if not isinstance(records, int):
        return _rows_by_name(table, records, id_column, columns), None
    if id_column is not None:
        raise SetupError("an array's records have no names to match: leave --id-column out")
    if len(table.rows) != records:
        raise SetupError(
            f"{table.path} has {len(table.rows)} rows of labels for {records} records: give one "
            "row a record, in the array's order, with no totals or notes below"
        )
    return table.rows, None


def _own_ids(table: Table, id_column: str | None, columns: Sequence[int]) -> list[str]:
    """With no scans to count against, a row of totals or a repeated row would pass as a record."""
    if not table.rows:
        raise SetupError(f"{table.path} has no rows below its header: save the table again")
    likely = _likely_ids(table, columns) if id_column is None else [table.column(id_column)]
    if len(likely) > 1:
        raise _unclear_ids(table)
    *others, last = table.rows
    if (
        others
        and not last.cells[0]
        and 0 not in (*likely, *columns)
        and all(row.cells[0] for row in others)
    ):
        raise table.refuse(
            last, "only this row's first cell is empty: fill it in, or remove the row"
        )
    lines: dict[str, int] = {}
    for row in table.rows:
        if any(_SUMMARY.fullmatch(fold(row.cells[at])) for at in {0, *likely} - {*columns}):
            raise table.refuse(row, "this is a summary, not a record: remove the row")
        name = row.cells[likely[0]] if likely else f"{table.path.name} line {row.line}"
        if not name:
            raise table.refuse(row, f"{table.header[likely[0]]!r} is empty: fill it in")
        if lines.setdefault(name, row.line) != row.line:
            cure = "keep one, or name an --id-column that differs in every row"
            raise table.refuse(row, f"{name!r} is also on line {lines[name]}: {cure}")
    return list(lines)


def _rows_by_name(
    table: Table, records: Sequence[Record | str], id_column: str | None, columns: Sequence[int]
) -> list[Row]:
    likely = _likely_ids(table, columns) if id_column is None else [table.column(id_column)]
    if len(likely) != 1:
        raise _unclear_ids(table)
    names = [each if isinstance(each, str) else each.name for each in records]
    matches = (_matches(table, likely[0], each) for each in _ways_of_naming(records, names))
    # One way for the whole table, so that a row that is missing is not made up for by chance.
    found: list[list[Row]] = next((each for each in matches if any(each)), [[] for _ in names])
    if missing := [name for name, rows in zip(names, found, strict=True) if not rows]:
        raise SetupError(
            f"{table.path} has no row for {missing[0]!r} in its column "
            f"{table.header[likely[0]]!r} ({len(missing)} of {len(names)} scans have none): "
            "add rows, move those scans out, or name another --id-column"
        )
    for name, (first, *others) in zip(names, found, strict=True):
        for row in others:
            if any(fold(row.cells[column]) != fold(first.cells[column]) for column in columns):
                raise table.refuse(row, f"{name!r} has other labels on line {first.line}: keep one")
    return [rows[0] for rows in found]


def _ways_of_naming(records: Sequence[Record | str], names: Sequence[str]) -> list[_Spellings]:
    """By name or path; by file name alone; by top folder; by the patient ID in the header."""
    known = [each for each in records if not isinstance(each, str)]
    whole = [(*each.spellings[:2], *each.spellings[3:]) for each in known]
    ways: list[_Spellings] = [[*whole] or [[name] for name in names]]
    ways.append([each.spellings[2:3] for each in known])
    leaves = [name.rpartition("/")[2] for name in names]
    if len(set(leaves)) == len(leaves):
        ways.append([[leaf] for leaf in leaves])
    ways.append([name.split("/")[:1] for name in names])
    # An anonymiser may have given everybody one ID.
    patients = [each.patient for each in known]
    if all(patients) and len(set(patients)) == len(patients):
        ways.append([[patient] for patient in patients])
    return ways


def _matches(table: Table, ids: int, spellings: _Spellings) -> list[list[Row]]:
    # Spreadsheets drop leading zeros, so zeros count only where two scans differ by them alone.
    firsts = {each[0] for each in spellings}
    is_loose = len({*map(loose_key, firsts)}) == len(firsts)
    key: Callable[[str], str] = loose_key if is_loose else scan_name
    by_key = collections.defaultdict(list)
    for row in table.rows:
        for name in _endings(row.cells[ids]):
            by_key[key(name)].append(row)
    # A path's last two names may be those of many scans, as with `anat/T1.nii`.
    uses = collections.Counter(key(each[-1]) for each in spellings if len(each) > 1)
    return [
        [row for each in dict.fromkeys(map(key, names)) if uses[each] < 2 for row in by_key[each]]
        for names in spellings
    ]


def _likely_ids(table: Table, label_columns: Sequence[int]) -> list[int]:
    # By header, never by content: a column of row numbers can match numbered scans by chance.
    others = [at for at, name in enumerate(table.header) if name and at not in label_columns]
    return [at for at in others if _ID_HEADER.fullmatch(table.header[at])]


def _unclear_ids(table: Table) -> SetupError:
    return SetupError(
        f"it is not clear which column of {table.path} names the records: "
        f"give --id-column one of {', '.join(repr(name) for name in table.header if name)}"
    )


def _endings(name: str) -> list[str]:
    """A path may begin anywhere, but its last folder counts: `test/1` is not `train/1`."""
    parts = [each for each in re.split(r"[/\\]", name) if each not in ("", ".")]
    return ["/".join(parts[start:]) for start in range(max(len(parts) - 1, 1))]


def loose_key(name: str) -> str:
    key = fold(scan_name(name))
    return whole[1] if (whole := _WHOLE.fullmatch(key)) else key
