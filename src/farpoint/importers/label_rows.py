"""Finds each record's row in a table of labels."""

import collections
import dataclasses
import functools
import re
import zlib
from collections.abc import Callable, Sequence

from farpoint.errors import SetupError
from farpoint.importers import headings
from farpoint.importers.id_columns import likely_ids, loose_key, require_no_rival, unclear_ids
from farpoint.importers.records import Record
from farpoint.importers.scan import scan_name
from farpoint.importers.summaries import like_ids, summary_among, summary_by_value
from farpoint.importers.table import Row, Table, fold, is_numeral

_PATIENT_HEADER = re.compile(r"(subject|patient|participant).*")

_Spellings = list[Sequence[str]]
"""For each record, what a table may call it."""


@dataclasses.dataclass(frozen=True)
class _Way:
    """One way in which a table may name the records."""

    title: str
    spellings: _Spellings
    may_lead: bool = True
    """If not, it only checks the way that was taken."""
    names_patients: bool = False
    is_binding: bool = False
    """Its rows must agree with those taken even if some records have none."""
    cure: str = "name each scan by its path and extension in the table, or rename the scans"


def rows_of(
    table: Table,
    records: Sequence[Record | str] | int | None,
    id_column: str | None,
    columns: Sequence[int],
) -> tuple[list[Row], list[str] | None]:
    """The rows in the records' order, and if they are the records, their ids."""
    if isinstance(records, int) and id_column is not None:
        raise SetupError("an array's records have no names to match: leave --id-column out")
    likely = likely_ids(table, id_column, columns)
    ids = likely[0] if len(likely) == 1 else None
    rows, names = table.rows, None
    if records is None:
        names = _own_ids(table, likely, columns)
        headings.require_no_table_above(table)
    elif isinstance(records, int):
        _require_a_row_each(table, records)
    else:
        rows = _rows_by_name(table, records, likely, columns)
    if rows is table.rows:
        headings.require_one_header(table, rows, None, columns)
        headings.require_only_records(table, ids, columns)
    else:
        headings.require_one_header(table, rows, ids, columns)
    require_no_rival(table, rows, likely, columns)
    _require_no_lost_cell(table, rows, ids, columns)
    return rows, names


def _require_no_lost_cell(
    table: Table, rows: Sequence[Row], ids: int | None, columns: Sequence[int]
) -> None:
    """A row may leave out empty cells at its end, but hardly one that all full rows have filled."""
    full = [row for row in table.rows if not row.is_short]
    may_shift = any(at != ids for at in range(max(columns)))
    if may_shift and 2 * len(full) > len(table.rows) and all(row.cells[-1] for row in full):
        texts = functools.cache(lambda at: {fold(row.cells[at]) for row in full})
        has_numbers = any(map(is_numeral, texts(-1)))
        for row in (each for each in rows if each.is_short):
            end = max((at for at, cell in enumerate(row.cells) if cell and at != ids), default=None)
            if end is None:
                continue
            # Had its cells shifted, it would end with a value of the last column.
            text = fold(row.cells[end])
            if has_numbers if is_numeral(text) else text not in texts(end) or text in texts(-1):
                raise table.refuse(
                    row,
                    "there are fewer cells than the header has, so either the last is empty or "
                    f"the others have shifted: add a {table.separator!r} where one is missing",
                )


def _require_a_row_each(table: Table, records: int) -> None:
    if len(table.rows) != records:
        raise SetupError(
            f"{table.path} has {len(table.rows)} rows of labels for {records} records: give one "
            "row a record, in the array's order, with no totals or notes below"
        )


def _own_ids(table: Table, likely: Sequence[int], columns: Sequence[int]) -> list[str]:
    """With no scans to count against, a row of totals or a repeated row would pass as a record."""
    if not table.rows:
        raise SetupError(f"{table.path} has no rows below its header: save the table again")
    if len(likely) > 1:
        raise unclear_ids(table)
    table.require_readable(table.rows, [*likely, *columns])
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
    _require_no_summary(table, likely, columns)
    if not likely:
        return _line_names(table)
    lines: dict[str, int] = {}
    for row in table.rows:
        if not (name := row.cells[likely[0]]):
            raise table.refuse(row, f"{table.header[likely[0]]!r} is empty: fill it in")
        if (line := lines.setdefault(loose_key(name), row.line)) != row.line:
            cure = "keep one, or name an --id-column that differs in every row"
            raise table.refuse(row, f"{name!r} is also on line {line}: {cure}")
    return [row.cells[likely[0]] for row in table.rows]


def _require_no_summary(table: Table, ids: Sequence[int], columns: Sequence[int]) -> None:
    named = like_ids([row.cells[ids[0]] for row in table.rows]) if ids else set()
    for column in {0, *ids} - {*columns}:
        # Beside an id like the others, "average" or "ALL" is a finding.
        rows = [row for at, row in enumerate(table.rows) if column in ids or at not in named]
        at = summary_among([row.cells[column] for row in rows], column in ids) if rows else None
        if at is not None:
            title = rows[at].cells[column]
            cure = f"remove the row, or if it is one, rename {title!r} like the others"
            raise table.refuse(rows[at], f"this is a summary by its title, not a record: {cure}")
    at = summary_by_value([row.cells for row in table.rows], ids[0] if ids else 0)
    if at is not None and at not in named:
        raise table.refuse(
            table.rows[at],
            "this is a total or a statistic of other rows, as in a summary: remove the row, or if "
            "it is a record, move it among the others and give it a numbered id",
        )


def are_line_names(names: Sequence[str]) -> bool:
    return without_checksum(names[0]) != names[0]


def _line_names(table: Table) -> list[str]:
    """With a checksum of the rows so far, which a table keeps as it grows, and another lacks."""
    names, checksum = [], 0
    for row in table.rows:
        checksum = zlib.crc32(repr(row.cells).encode(), checksum)
        names.append(f"{table.path.name} line {row.line} ({checksum:08x})")
    return names


def without_checksum(name: str) -> str:
    """As older maps name a row that has no id."""
    return re.sub(r"(?<= line )([0-9]+) \([0-9a-f]{8}\)$", r"\1", name)


def _rows_by_name(
    table: Table, records: Sequence[Record | str], likely: Sequence[int], columns: Sequence[int]
) -> list[Row]:
    if len(likely) != 1:
        raise unclear_ids(table)
    [ids] = likely
    table.require_readable(table.rows, likely)
    names = [each if isinstance(each, str) else each.name for each in records]
    ways = [(way, _matches(table, ids, way)) for way in _ways_of_naming(records, names)]
    # One way for the whole table, so that a row that is missing is not made up for by chance.
    hits = ((way, found) for way, found in ways if way.may_lead and any(found))
    taken, found = next(hits, ways[0])
    if missing := [name for name, rows in zip(names, found, strict=True) if not rows]:
        raise SetupError(
            f"{table.path} has no row for {missing[0]!r} in its column "
            f"{table.header[ids]!r} ({len(missing)} of {len(names)} scans have none): "
            "add rows, move those scans out, or name another --id-column"
        )

    def differ(one: Row, other: Row) -> bool:
        return any(fold(one.cells[column]) != fold(other.cells[column]) for column in columns)

    for name, (first, *others) in zip(names, found, strict=True):
        for row in (each for each in others if differ(each, first)):
            raise table.refuse(row, f"{name!r} has other labels on line {first.line}: keep one")
    are_patients = _PATIENT_HEADER.fullmatch(table.header[ids])
    for way, rival in ways:
        if all(rival) or way.is_binding or (are_patients and way.names_patients):
            for name, (first, *_), rows in zip(names, found, rival, strict=False):
                for row in (each for each in rows if differ(each, first)):
                    raise SetupError(
                        f"{table.path} gives {name!r} the labels of line {first.line} by its "
                        f"{taken.title}, but those of line {row.line} by its {way.title}: "
                        f"{way.cure}"
                    )
    return [rows[0] for rows in found]


def _ways_of_naming(records: Sequence[Record | str], names: Sequence[str]) -> list[_Way]:
    known = [each for each in records if not isinstance(each, str)]
    whole = [(*each.spellings[:2], *each.spellings[3:]) for each in known]
    ways = [
        _Way("name", [*whole] or [[name] for name in names]),
        _Way("name without its ending", [each.spellings[2:3] for each in known]),
    ]
    leaves = [name.rpartition("/")[2] for name in names]
    if len(set(leaves)) == len(leaves):
        ways.append(_Way("file's name", [[leaf] for leaf in leaves]))
    ways.append(_Way("top folder", [name.split("/")[:1] for name in names], names_patients=True))
    # An anonymiser may have given everybody one ID.
    patients = [each.patient for each in known]
    count = len(set(patients))
    if all(patients) and count >= min(2, len(patients)):
        spellings: _Spellings = [[patient] for patient in patients]
        ways.append(_Way("patient ID", spellings, count == len(patients), names_patients=True))
    cure = "give --each-scan if every file is a record, or else keep one row"
    for channel in zip(*(each.further_names for each in known), strict=False):
        ways.append(_Way("other channel's name", [*channel], False, is_binding=True, cure=cure))
    return ways


def _matches(table: Table, ids: int, way: _Way) -> list[list[Row]]:
    spellings = way.spellings
    # Spreadsheets drop leading zeros, so zeros count only where two scans differ by them alone.
    firsts = {each[0] for each in spellings}
    is_loose = len({*map(loose_key, firsts)}) == len(firsts)
    key: Callable[[str], str] = loose_key if is_loose else scan_name
    by_key = collections.defaultdict(list)
    for row in table.rows:
        # What ends as a file's name does is no patient's.
        if way.names_patients and scan_name(row.cells[ids]) != row.cells[ids]:
            continue
        for name in _endings(row.cells[ids]):
            by_key[key(name)].append(row)
    # A path's last two names may be those of many scans, as with `anat/T1.nii`.
    uses = collections.Counter(key(each[-1]) for each in spellings if len(each) > 1)
    return [
        [row for each in dict.fromkeys(map(key, names)) if uses[each] < 2 for row in by_key[each]]
        for names in spellings
    ]


def _endings(name: str) -> list[str]:
    """A path may begin anywhere, but its last folder counts: `test/1` is not `train/1`."""
    parts = [each for each in re.split(r"[/\\]", name) if each not in ("", ".")]
    return ["/".join(parts[start:]) for start in range(max(len(parts) - 1, 1))]
