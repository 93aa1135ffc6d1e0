"""Workbooks, tables with no scans, and the types of their columns."""

import openpyxl
import pytest
import torch

from farpoint.errors import SetupError
from farpoint.importers.options import Labels


@pytest.fixture
def table(imported, tmp_path):
    def run(text, columns, **options):
        (tmp_path / "t.csv").write_text(text)
        return imported(labels=Labels(tmp_path / "t.csv", columns), **options)

    return run


@pytest.fixture
def workbook(imported, tmp_path):
    def run(sheets, **options):
        book = openpyxl.Workbook()
        for name, rows in sheets.items():
            sheet = book.create_sheet(name)
            for row in rows:
                sheet.append(row)
        book.save(tmp_path / "t.xlsx")
        return imported(labels=Labels(tmp_path / "t.xlsx", {"x": "x"}, **options))["x"].tolist()

    return run


def test_a_table_alone_is_a_dataset(table, described):
    text = "id,Age,BMI,outcome\na,61,22.5,M\nb,47,30,B\n"
    classes = {"labels": ["B:benign", "M:malignant"]}
    fields = table(text, {"x": "age,bmi", "labels": "outcome"}, classes=classes)
    assert (fields["x"].tolist(), fields["labels"].tolist()) == ([[61, 22.5], [47, 30]], [1, 0])
    assert described("x").channels == ("age", "bmi")
    assert described("labels").classes == ("benign", "malignant")


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        ("id,x\na,1\nb,2\nTotal,3\n", "line 4: this is a summary"),
        ("id,x\na,1\nb,2\n,3\n", "line 4: 'id' is empty"),
        ("id,x\na,1\na,1\n", "also on line 2"),
        ("who,x\na,1\nb,2\n,3\n", "line 4: only this row's first cell is empty"),
        ("id,x\n", "no rows"),
        ("id,x\na,16777217\n", "float32 would round"),
    ],
)
def test_rows_that_are_no_records_are_refused(table, text, problem):
    with pytest.raises(SetupError, match=problem):
        table(text, {"x": "x"})


def test_a_column_s_type_never_depends_on_its_values(table):
    for weight in ("70", "70.5"):
        fields = table(f"label,weight\n1.0,{weight}\n", {"labels": "label", "weight": "weight"})
        assert [each.dtype for each in fields.values()] == [torch.int64, torch.float32]
    with pytest.raises(SetupError, match=r"line 3.*--dtype labels=float32"):
        table("label\n1\n0.5\n", {"labels": "label"})
    stated = table("label\n1\n0.1\n", {"labels": "label"}, dtypes={"labels": "float64"})
    assert stated["labels"].tolist() == [1, 0.1]


@pytest.mark.parametrize("cell", ["1,250.25", "1.250,25", "1\xa0250,25", "1'250.25"])
def test_a_number_with_both_marks_is_not_in_doubt(table, cell):
    assert table(f"id;x\na;{cell}\n", {"x": "x"})["x"].tolist() == [1250.25]


def test_missing_cells_are_filled_only_on_request(table):
    text = "id,x\na,\nb,2\nc,N/A\n"
    with pytest.raises(SetupError, match=r"line 2.*--non-finite"):
        table(text, {"x": "x"})
    assert table(text, {"x": "x"}, non_finite={"x": -1})["x"].tolist() == [-1, 2, -1]
    kept = table(text, {"x": "x"}, non_finite={"x": float("nan")})["x"]
    assert kept.isnan().tolist() == [True, False, True]


def test_a_workbook_s_numbers_text_and_titles(workbook):
    rows = [["Study"], [], [None, "ID", "X"], [None, 1, 1.125], [None, 2, " 7 "], [None, 3, True]]
    assert workbook({"notes": [["see over"]], "data": rows}) == [1.125, 7, 1]
    assert workbook({"data": [["x"], [1.5], ["2,5"]]}, decimal_mark=",") == [1.5, 2.5]


def test_a_workbook_s_doubts_are_named(workbook):
    sheets = {"old": [["x"], [1]], "new": [["x"], [2]]}
    with pytest.raises(SetupError, match="--sheet one of 'old', 'new'"):
        workbook(sheets)
    assert workbook(sheets, sheet="New") == [2]
    for cell in ("=1+1", "#DIV/0!"):
        with pytest.raises(SetupError, match="line 3"):
            workbook({"data": [["id", "x"], [1, 1], [2, cell]]})
