"""No row of a table vanishes, shifts, or goes to another record."""

import zipfile

import numpy as np
import openpyxl
import pytest

from farpoint.errors import SetupError
from farpoint.importers.dataset import gather
from farpoint.importers.options import Labels, Sources
from tests.importers.exports import write_dicom, write_picture

GREY = np.ones((4, 4), np.uint8)
CLASSES = {"classes": {"labels": ["well", "ill"]}}


@pytest.fixture
def read(imported, tmp_path):
    def run(content, *paths, column="label", mark=None, change=None, **options):
        path = tmp_path / ("t.csv" if isinstance(content, str) else "t.xlsx")
        if isinstance(content, str):
            path.write_text(content)
        else:
            book = openpyxl.Workbook()
            for row in content:
                book.active.append(row)
            if change:
                change(book.active)
            book.save(path)
        labels = Labels(path, {"labels": column}, decimal_mark=mark)
        return imported(*paths, labels=labels, **options)["labels"].tolist()

    return run


@pytest.mark.parametrize(
    "content",
    [
        ",id,ill\n0,a,well\n1,b,ill\n2,c,well\n",
        ",ill\n0,well\n1,ill\n2,well\n",
        "ill\nwell\nill\nwell\n",
        [["id", "ill"], ["a", "well"], ["b", "ill", "seen again"], ["c", "well"]],
    ],
)
def test_a_class_named_as_its_column_is_no_header(read, content):
    assert read(content, column="ill", **CLASSES) == [0, 1, 0]


def test_a_header_in_doubt_is_refused_with_both_lines(read):
    with pytest.raises(SetupError, match="line 1 or line 2"):
        read(",ill\n0,ill\n1,well\n", column="ill", **CLASSES)


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        ('id,label,note\na,1,"large\nb,0,fine\n', "line 2.*quote"),
        ('id,label,note\na,1,"large\nb,0,5" wide\nc,1,\n', "line 2.*quote"),
        ('id,label,note\na,1,"\nb,0,"\nc,1,\n', "line 2.*quote"),
        ("id,bmi,label,note\na,20,1,\nb,22,5,0,\n", "line 3.*more cells"),
        ('"age"\t"label"\t"note"\n"1"\t50\t1\t""\n', "line 2.*more cells"),
        *(
            (f"id,label\n007,1\nP8,0\n{name},1\n", "line 4.*summary")
            for name in ("Total (n=2)", "Overall", "SD", "Std. dev.", "Yhteensä", "75%")
        ),
        ("id,label\na,1\nb,0\0\0\0\0", "zero bytes"),
        ("id,label\nann,1\nbob,0\nMax,1\n", "line 4.*summary"),
        ("id,label\n007,1\nP8,0\n7,1\n", "also on line 2"),
        ("id,label\n007,1\nP8,0\np8,1\n", "also on line 3"),
    ],
)
def test_rows_that_would_vanish_shift_or_repeat_are_refused(read, text, problem):
    with pytest.raises(SetupError, match=problem):
        read(text)


def test_quotes_and_notes_as_people_write_them_are_read(read):
    assert read('id , label , note , age\n"a" , "1" , "two,\nlines",5\nSD,0,5" wide,6\nb,1\n') == [
        *(1, 0, 1)
    ]


def test_na_is_missing_unless_it_is_a_class(read):
    text, fill = "id,label\na,ill\nb,NA\n", {"labels": -1}
    assert read(text, non_finite=fill, **CLASSES) == [1, -1]
    assert read(text, non_finite=fill, classes={"labels": ["NA", "ill"]}) == [1, 0]


@pytest.mark.parametrize(
    ("cell", "merged", "problem"),
    [(None, "B2:B3", "merged"), ("=B2", None, "never computed"), ("#DIV/0!", None, "#DIV/0!")],
)
def test_cells_that_are_not_empty_are_never_missing(read, cell, merged, problem):
    rows, fill = [["id", "label", "note"], ["a", 1, "=1"], ["b", cell], ["c", 0]], {"labels": -1}
    with pytest.raises(SetupError, match=f"line 3.*{problem}"):
        read(rows, change=lambda sheet: merged and sheet.merge_cells(merged), non_finite=fill)
    rows[2][1] = None
    assert read(rows, change=lambda sheet: sheet.merge_cells("C2:C3"), non_finite=fill) == [
        1,
        -1,
        0,
    ]


@pytest.mark.parametrize(
    ("first", "second", "problem"),
    [
        ('table:number-rows-spanned="2"', "<table:covered-table-cell/>", "merged"),
        ("", '<table:table-cell table:formula="of:=1"/>', "never computed"),
    ],
)
def test_opendocument_cells_that_are_not_empty(imported, tmp_path, first, second, problem):
    def cell(value, more=""):
        typed = f'office:value-type="string" {more}'
        return f"<table:table-cell {typed}><text:p>{value}</text:p></table:table-cell>"

    rows = [cell("id") + cell("label"), cell("a") + cell(1, first), cell("b") + second]
    body = "".join(f"<table:table-row>{row}</table:table-row>" for row in rows)
    spaces = " ".join(
        f'xmlns:{each}="urn:oasis:names:tc:opendocument:xmlns:{each}:1.0"'
        for each in ("office", "table", "text")
    )
    with zipfile.ZipFile(tmp_path / "t.ods", "w") as archive:
        archive.writestr("mimetype", "application/vnd.oasis.opendocument.spreadsheet")
        archive.writestr("META-INF/manifest.xml", "<manifest/>")
        table = f'<table:table table:name="s">{body}</table:table>'
        archive.writestr("content.xml", f"<office:body {spaces}>{table}</office:body>")
    with pytest.raises(SetupError, match=f"line 3.*{problem}"):
        imported(labels=Labels(tmp_path / "t.ods"), non_finite={"labels": -1})


def test_a_decimal_mark_leaves_a_workbook_s_ids_alone(read, scans):
    for name in ("1.5", "2.5"):
        write_picture(scans / f"{name}.png", GREY)
    assert read([["id", "label"], [2.5, 0], [1.5, 1]], scans, mark=",") == [1, 0]


def test_rows_without_ids_keep_their_names_only_in_their_own_table(tmp_path):
    def names(text):
        (tmp_path / "t.csv").write_text(f"age,label\n{text}")
        return set(gather(Sources([], Labels(tmp_path / "t.csv")))["labels"].names)

    assert names("50,1\n60,0\n") < names("50,1\n60,0\n70,1\n")
    assert not names("50,1\n60,0\n") & names("70,0\n60,0\n")


def test_a_table_that_fits_files_and_folders_differently_is_refused(read, scans):
    for name in ("1/2", "2/1", "2/3"):
        write_picture(scans / f"{name}.png", GREY)
    with pytest.raises(SetupError, match=r"file's name.*top folder"):
        read("id,label\n1,1\n2,2\n3,3\n", scans, each_scan=True)
    assert read("id,label\n1.png,1\n2.png,2\n3.png,3\n", scans, each_scan=True) == [2, 1, 3]


@pytest.mark.parametrize(("header", "patients"), [("id", "231"), ("id", "221"), ("patient", "239")])
def test_a_table_that_fits_files_and_patients_differently_is_refused(read, scans, header, patients):
    for number, patient in enumerate(patients, 1):
        write_dicom(scans / f"{number}.dcm", Modality="DX", PatientID=patient)
    with pytest.raises(SetupError, match=r"by its name.*patient ID"):
        read(f"{header},label\n1,1\n2,2\n3,3\n", scans)


def test_channels_with_labels_of_their_own_are_no_one_record(read, scans):
    for visit in "12":
        write_picture(scans / f"p_t{visit}.png", GREY)
    text = "id,label\np_t1,0\np_t2,1\n"
    with pytest.raises(SetupError, match="--each-scan"):
        read(text, scans)
    assert read(text, scans, each_scan=True) == [0, 1]


@pytest.mark.parametrize(
    ("text", "line"),
    [
        ("age,label\n50,1\n61,1\n47,1\n158,3\n", 5),
        ("id,age,label\nRazem,158,3\np1,50,1\np2,61,1\np3,47,1\n", 2),
        ("age,bmi,label\n50,20,1\n61,25,1\n47,30,1\n52.67,25,1\n", 5),
        ("id,label\np1,1\np2,1\nMean age,1\nQ1,1\n", 4),
    ],
)
def test_a_summary_is_known_by_its_values_or_its_first_word(read, text, line):
    with pytest.raises(SetupError, match=f"line {line}.*summary"):
        read(text)


@pytest.mark.parametrize(
    "text",
    [
        "id,label\nNO-001,1\nDK-002,2\nSE-003,3\n",
        "id,label\nP1-T,1\nP2-T,2\nP2-N,3\n",
        "finding,id,label\nAML,p1,1\naverage,p2,2\nALL,p3,3\n",
        "smoker,label\nY,1\nY,2\nN,3\n",
    ],
)
def test_ids_and_findings_are_no_summaries(read, text):
    assert read(text) == [1, 2, 3]


@pytest.mark.parametrize(
    "text",
    [
        "id,age,label\np1,50,1\np2,61,1\np3,47,1\nRazem,158,3\np4,30,0\n",
        "ward,age,label\nA,50,1\nA,61,1\nA,47,1\nRazem,158,3\nB,30,0\nB,31,0\n",
        "id,age,label\np1,50,1\np2,61,1\np3,47,1\nRazem,188,4\ns4,30,1\n",
        "id,age,label\np1,50,1\np2,61,1\np3,47,1\nKeskiarvo,52.67,1\np4,30,0\n",
    ],
)
def test_a_summary_among_the_records_is_known_by_its_values(read, text):
    with pytest.raises(SetupError, match=r"line 5.*summary"):
        read(text)


def test_signs_that_happen_to_add_up_are_no_summary(read):
    signs = [1, -1, 1, -1, 1, -1, 1, 1, 1, 1]
    rows = (f"{name * 2},{sign}\n" for name, sign in zip("ghijklmopq", signs, strict=True))
    assert read("id,label\n" + "".join(rows)) == signs


@pytest.mark.parametrize(
    "text",
    [
        "id,label\np1,50\np2,61\np3,47\nMediana,50\np4,30\n",
        "id,label\n1,50\n2,61\n3,47\n中央値,50\n4,30\n",
        "id,label\nA-1,50\nB-2,61\nA-3,47\nMediana 2020,50\nB-4,30\n",
        "PatNr,label\n11,50\n12,61\n13,47\nOdchylenie,7\n14,30\n",
        "id,kg,cm,label\nann,90,160,50\nbo,71,181,61\ncy,55,172,47\nMediana,71,172,50\n",
        "kg,cm,label\n90,160,50\n71,181,61\n55,172,47\n90,181,61\n",
    ],
)
def test_a_summary_of_any_title_is_known_by_its_id_or_its_values(read, text):
    with pytest.raises(SetupError, match=r"line 5.*summary"):
        read(text)


@pytest.mark.parametrize("seed", range(20))
def test_random_ids_and_values_are_no_summaries(read, seed):
    random = np.random.default_rng(seed)
    ids = ["".join(random.choice([*"0123456789ghjkpqwxyz"], 6)) for _ in range(60)]
    values = random.integers(0, [2, 5, 90], (60, 3))
    rows = "".join(f"{name},{a},{b},{c}\n" for name, (a, b, c) in zip(ids, values, strict=True))
    assert read(f"id,sex,stage,label\nzz,0,0,0\n{rows}")[1:] == values[:, 2].tolist()


@pytest.mark.parametrize("signs", [[1, -1, 1, -1, 1, -1, 1, 1], [-1, 1, -1, 1, -1, 1, -1, -1]])
def test_a_last_sign_that_is_the_sum_of_the_others_is_no_summary(read, signs):
    assert read("label\n" + "\n".join(map(str, signs))) == signs


@pytest.mark.parametrize("gap", ["NaT", "missing", "<NA>"])
def test_a_gap_in_a_first_column_that_is_not_read_is_no_summary(read, gap):
    dates = ["2020-01-05", "2020-02-11", gap, "2020-04-02", "2020-06-23"]
    rows = "".join(f"{date},{label}\n" for date, label in zip(dates, "01101", strict=True))
    assert read(f"seen,label\n{rows}") == [0, 1, 1, 0, 1]
