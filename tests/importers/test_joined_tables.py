"""A file that holds two tables, or rows that are no records, is refused. Ordinary ones are read."""

import random

import openpyxl
import pytest

from farpoint.errors import SetupError
from farpoint.importers.labels import read_labels
from farpoint.importers.options import Labels

SCANS = ["p1", "p2", "p3"]
NAMES = ["ann", "bo", "cy"]
NUMBERS = ["1", "2", "3"]


@pytest.fixture(params=["csv", "xlsx"])
def read(request, tmp_path):
    """Spaces part the rows, and `+` stands for a space. Empty labels become -1."""

    def run(text, records=None, **options):
        lines = [each.replace("+", " ") for each in text.split(" ")]
        path = tmp_path / f"t.{request.param}"
        if request.param == "csv":
            path.write_text("\n".join(lines))
        else:
            book = openpyxl.Workbook()
            for line in lines:
                book.active.append(line.split(","))
            book.save(path)
        field = read_labels(Labels(path, **options), records, missing={"labels": -1})["labels"]
        return next(field.pieces())[1].tolist()

    return run


@pytest.mark.parametrize(
    "second",
    [
        "id,age,label",
        "\ufeffid,age,label",
        "ID,Age,Label",
        "patient,age,diagnosis",
        "Nr,Alter,Befund",
        "id,t1,t2",
        "id,2019,label",
        "id,grade",
    ],
)
def test_a_second_header_with_other_columns_is_refused(read, second):
    with pytest.raises(SetupError, match=r"line 4.*header.*line 1"):
        read(f"id,label,age p1,1,50 p2,0,61 {second} p3,47,1", SCANS)


@pytest.mark.parametrize(
    ("text", "records"),
    [
        ("id,label,age ann,1,50 bo,0,61 Nr,Alter,Befund cy,47,1", NAMES),
        ("id,label,age id,age,label p1,50,1 p2,61,0 p3,47,1", SCANS),
        ("id,label,age p1,1,50 id,age,label p2,61,0 id,age,label p3,47,1", SCANS),
        ("id,label, ,first,second p1,1,0 p2,0,0 p3,1,1", SCANS),
        ("age,sex,label 50,0,1 61,1,0 label,age 1,47", None),
    ],
)
def test_other_second_headers_are_refused(read, text, records):
    with pytest.raises(SetupError, match="header"):
        read(text, records)


def test_a_second_header_is_known_among_classes(read):
    text = "id,label,second ann,ill,well bo,well,ill id,second,label cy,well,ill"
    with pytest.raises(SetupError, match=r"line 4.*header"):
        read(text, NAMES, classes={"labels": ["well", "ill"]})


@pytest.mark.parametrize(
    "text",
    [
        "id,age,grade p1,50,1 p2,61,0 id,age,label p3,47,1",
        "id,label p1, p2,NA id,label,age p3,1,47",
    ],
)
def test_a_first_table_is_no_title_of_the_second(read, text):
    with pytest.raises(SetupError, match="line 2"):
        read(text)


@pytest.mark.parametrize(
    ("text", "records", "ids"),
    [
        *(
            (f"id,age,{title},label p1,50,p2,0 p2,61,p1,1 p3,47,p3,1", records, None)
            for title in ("id.1", "id_y", "MRN", "")
            for records in (SCANS, None, 3)
        ),
        ("id,age,,patient,label p1,50,,p1,1 p2,61,,p3,1 p3,47,,p4,0", SCANS, "id"),
        ("id,label,patient,age p1,1,p2,61 p2,0,p1,50 p3,1,p3,47", SCANS, "patient"),
        ("id,label,file p1,1,p2.png p2,0,p1.png p3,1,p3.png", SCANS, "id"),
        ("id,file,label p1,x/p2.png,1 p2,x/p1.png,0 p3,x/p3.png,1", SCANS, "id"),
        ("id,age,id.1,label 1,50,2,0 2,61,1,1 3,47,3,1", NUMBERS, None),
        ("id,age,,id2,label 1,50,,3,0 2,61,,2,1 3,47,,1,1", NUMBERS, None),
        ("id,age,Akte,label 70011,50,70012,0 70012,61,70011,1", None, None),
        ("id,age,PatNr,label 2,61,1,1 1,50,2,0 3,47,3,1", NUMBERS, None),
        ("id,age,Akte,label 70011,50,70452,0 70452,61,70011,1", None, None),
        ("PatNr,age,PatNr,label 1,50,2,0 2,61,1,1 3,47,3,1", None, None),
    ],
)
def test_two_columns_of_ids_that_disagree_are_refused(read, text, records, ids):
    with pytest.raises(SetupError, match=r"line [23].*side by side"):
        read(text, records, id_column=ids)


@pytest.mark.parametrize(
    "text",
    [
        "age,label years, 50,1 61,0",
        "age,bmi,label years,kg/m2,NA 50,20,1 61,25,0",
        "age,bmi,label years,kg/m2,2019 50,20,1 61,25,0",
        "name,age,label string,integer, ann,50,1 bo,61,0",
        "name,age,label Controls,, ann,50,1 bo,61,0 Cases,, cy,47,1",
        "name,age,label ann,50,1 bo,61,0  Cases,, cy,47,1",
        "id,label Site+1, p1,1 p2,0 Site+2, p3,1",
        "id,age,label p1,50,1 p2,61,0 2021,, p3,47,1",
        "ward,age,label First+floor,, A,50,1 A,61,0",
        "id,age,label 1,2,3 p1,50,1 p2,61,0",
    ],
)
def test_rows_of_units_types_and_sections_are_no_records(read, text):
    with pytest.raises(SetupError, match=r"line [245].*record"):
        read(text)


def test_such_a_row_makes_up_for_no_missing_row_of_an_array(read):
    with pytest.raises(SetupError, match=r"line 2.*record"):
        read("age,label years, 50,1 61,0", 3)


@pytest.mark.parametrize("title", ["wbc", "patient_id"])
def test_numbers_that_equal_ids_by_chance_are_no_ids(tmp_path, title):
    values = random.Random(0).choices(range(9900, 10200), k=300)
    rows = [f"{at},F,{value},{at % 2}" for at, value in enumerate(values, 9900)]
    (tmp_path / "t.csv").write_text("\n".join([f"id,sex,{title},label", *rows]))
    field = read_labels(Labels(tmp_path / "t.csv", id_column="id"), None)["labels"]
    assert next(field.pieces())[1].tolist() == [0, 1] * 150


def test_a_row_of_words_for_an_absent_scan_is_no_header(read):
    text = "id,label,note p1,ill,ok volunteer,control,healthy p2,well,ok p3,ill,ok"
    assert read(text, SCANS, classes={"labels": ["well", "ill"]}) == [1, 0, 1]


@pytest.mark.parametrize("rows", ["p1,50,1,3 p2,0,3 p3,47,1,2", "p1,50,1,a p2,0,b p3,47,1,a"])
def test_a_row_that_has_lost_a_cell_is_refused(tmp_path, rows):
    (tmp_path / "t.csv").write_text("\n".join(["id,age,label,site", *rows.split()]))
    with pytest.raises(SetupError, match=r"line 3.*fewer cells"):
        read_labels(Labels(tmp_path / "t.csv"), SCANS)


@pytest.mark.parametrize(
    ("text", "records", "ids"),
    [
        ("id,label p1,1 p2,0 id,label p3,1", SCANS, None),
        ("id,label p1,1 p2,0 \ufeffid,label p3,1", SCANS, None),
        ("id,label,age p1,1,50 p2,0,61 patient,label,sex p3,1,F", SCANS, None),
        ("id,label,age string,integer,years p1,1,50 p2,0,61 p3,1,47", SCANS, None),
        ("id,label,age ,0/1,years p1,1,50 p2,0,61 p3,1,47", SCANS, None),
        ("id,label,age Cases,, p1,1,50 p3,1,47 Controls,, p2,0,61", SCANS, None),
        ("id,label,age p1,1,50 Site+B,second+batch, p2,0,61 p3,1,47", SCANS, None),
        ("id,label,age p1,1,50 p9,excluded,moved p2,0,61 p3,1,47", SCANS, None),
        ("id,label,age ann,1,50 di,unknown,n/a bo,0,61 cy,1,47", NAMES, None),
        ("id,label p1,1 x-9,excluded p2,0 p3,1", SCANS, None),
        ("id,label,note ann,1, di,excluded,moved bo,0, cy,1,", NAMES, None),
        ("id,label,group ann,1,case di,,case bo,0,control cy,1,case", NAMES, None),
        ("id,label p1,1 p2,0 p3,1  code,meaning 0,well 1,ill", SCANS, None),
        ("Name,Trial+7 Rows,3 name,label ann,1 bo,0 cy,1", None, None),
        ("id,age,id.1,label p1,50,P1,1 p2,61,p2,0 p3,47,p3,1", SCANS, None),
        ("id,file,label p1,p1.png,1 p2,p2.png,0 p3,p3.png,1", SCANS, "id"),
        ("id,label,matched p1,1,p2 p2,0,p1 p3,1,", SCANS, None),
        ("id,matched,label p1,p2,1 p2,p1,0 p3,,1", SCANS, None),
        ("id,age,duplicate_of,label p1,50,,1 p2,61,p1,0 p3,47,NA,1", SCANS, None),
        ("id,age,patient,label p2,61,p1,1 p1,50,p2,0 p3,47,p3,1", SCANS, "patient"),
        ("id,age,rank,label 1,50,2,1 2,61,NA,0 3,47,1,1", NUMBERS, None),
        ("in,age,out,label 3.5.,50,4.5.,1 4.5.,61,5.5.,0 5.5.,47,6.5.,1", None, None),
        ("id,file,label 1,3.png,1 2,1.png,1 3,2.png,0", NUMBERS, "file"),
        (",id,label 1,3,1 2,1,1 3,2,0", NUMBERS, None),
        ("No,label,id 1,1,3 2,1,1 3,0,2", NUMBERS, None),
        ("id,age,stage,label 1,50,3,1 2,61,1,0 3,47,2,1", NUMBERS, None),
        ("image,patient,label 1,2,1 2,3,0 3,1,1", NUMBERS, "image"),
        ("image,view,patient,label 1,a,1,1 2,b,1,0 3,a,2,1", NUMBERS, "image"),
        ("t1,age,t2,label 1,50,2,1 2,61,3,0 3,47,1,1", None, None),
        ("score,age,score.1,label 1,50,2,1 2,61,1,0 2,47,2,1", None, None),
        ("id,age,label,note p1,50,1 p2,61,0,seen p3,47,1", SCANS, None),
        ("id,age,label,note p1,50,1 p2,61,0,seen p3,47,1,seen", SCANS, None),
        ("case_id,patient_id,label p1,p1,1 p2,p1,0 p3,p2,1", SCANS, "case_id"),
        ("id,file,label 10001,10002.nii,1 10002,10003.nii,0 10003,10004.nii,1", None, "file"),
        ("id,sex,matched_control,label p1,F,p2,1 p2,F,p3,0 p3,F,p1,1", SCANS, None),
        ("id,sex,twin_id,label p1,F,p2,1 p2,F,p1,0 p3,F,,1", SCANS, None),
        ("id,sex,random_no,label 1,F,2,1 2,F,3,0 3,F,1,1", NUMBERS, None),
        ("age,label >89,1 61,0 47,1", None, None),
        ("age,label declined,1 61,0 47,1", None, None),
        ("id,age,bmi,label p1,declined,unmeasured,1 p2,61,20,0 p3,47,25,1", None, None),
    ],
)
def test_ordinary_tables_are_read(read, text, records, ids):
    assert read(text, records, id_column=ids) == [1, 0, 1]


@pytest.mark.parametrize(
    "text",
    [
        "id,age,label p1,, p2,61,0 p3,47,1",
        "id,age,label 9,, 10,61,0 11,47,1",
        "name,label ann, bo,0 cy,1",
        "name,age,label ann,NA,NA bo,61,0 cy,47,1",
        "age,label 50, 61,0 47,1",
        "age,label unknown, 61,0 47,1",
        "sex,psa,label F,declined, F,4,0 M,7,1",
        "sex,age,label F,, F,61,0 M,47,1",
        "sex,age,label X,, F,61,0 M,47,1",
    ],
)
def test_a_record_with_missing_values_is_read(read, text):
    assert read(text) == [-1, 0, 1]


def test_a_named_record_with_no_values_is_read_among_the_others(read):
    assert read("name,age,label ann,50,1 bo,, cy,47,1") == [1, -1, 1]
