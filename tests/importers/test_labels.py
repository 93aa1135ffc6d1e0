import pytest

from farpoint.errors import SetupError
from farpoint.importers.labels import read_labels
from farpoint.importers.options import Labels

NAMES = ["007", "Zoë"]


@pytest.fixture
def read(tmp_path):
    def run(text, records=NAMES, dtype=None, **options):
        path = tmp_path / "labels.csv"
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        fields = read_labels(Labels(path, **options), records, dtype and {"labels": dtype})
        [(_, values)] = fields["labels"].pieces()
        return values.tolist()

    return run


@pytest.mark.parametrize(
    "text",
    [
        "id,label\n007,1\nZoë,0\n",
        "\ufeffid,label\r\nZoë,0\r\n007,1",
        "id,label\r007,1\rZoë,0\r",
        "sep=;\nid;label;notes, if any\n007;1;a, b\nZoë;0;\n",
        "id\tlabel\n007\t1\nZoë\t0\n",
        "Chest study,,\nLabel,,\n,,\n,ID , Label\n,7, 1\n,,\n,zoe\u0308,0\n,Total,1\n",
        '"File name","label","note"\n"007.nii.gz","1.0","two\nlines"\n"Zoë.nii","0.00",""\n',
        "id,label\n007,TRUE\nid,label\nZoë,FALSE\n007,true\n",
        "id;label\n007;1,0\nZoë;0,0\n",
        "id,label\n007,\uff11\nZoë,0E+00\n",
    ],
)
def test_the_ways_that_spreadsheets_save_give_the_same_labels(read, text):
    assert [(type(value), value) for value in read(text)] == [(int, 1), (int, 0)]


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        ("", "is empty"),
        ("007,1\nZoë,0\n", "no column named 'label'"),
        ("id,label,label\n007,1,0\nZoë,0,0\n", "2 columns named"),
        ("id,label\n007,1\n", "no row for 'Zoë'"),
        ('id,label\n007,"1\nZoë,0\n', "line 2.*stray quote"),
        ("id,label\n007,1\nZoë,\n", "line 3: 'label' is empty"),
        ("id,label\n007,1\nZoë,0\n7,0\n", "line 4: '007' has other labels on line 2"),
        ("id,label\n007,1,5\nZoë,0\n", "line 2: there are more cells"),
        ("id;label\n007;1,250\nZoë;0\n", "line 2.*--decimal-mark"),
        ("id;label\n007;1.250\nZoë;0\n", "line 2.*--decimal-mark"),
        ("id;label\n007;1.250\nZoë;0,5\n", "line 2.*thousands"),
        ('id,label\n007,"1,2"\nZoë,0\n', "line 2.*--decimal-mark"),
        ("id,label\n007,NaN\nZoë,0\n", "line 2: 'NaN' is not a plain number"),
        ("id,label\n007,10²\nZoë,0\n", "not a plain number"),
        ("id,label\n007,1e30\nZoë,0\n", "too large"),
        ("id,label\n007,benign\nZoë,0\n", "--classes"),
        ("id,file,label\n1,007,1\n2,Zoë,0\n", "--id-column"),
        ("id,label\n007,1\nZoë,0\n".encode("cp1252"), "--encoding"),
        ("id,label\n007,1\nZoë,0\n".encode("utf-16"), "--encoding"),
    ],
)
def test_what_is_wrong_or_doubtful_is_refused_with_its_cause(read, text, problem):
    with pytest.raises(SetupError, match=problem):
        read(text)


def test_options_settle_the_doubts(read):
    assert read("id;label\n007;1,250\nZoë;0\n", decimal_mark=",", dtype="float32") == [1.25, 0]
    assert read("id;label\n007;1,250\nZoë;0,5\n", dtype="float32") == [1.25, 0.5]
    assert read("id,file,label\n1,007,1\n2,Zoë,0\n", id_column="File") == [1, 0]
    assert read("id\tlabel\n007\t1\nZoë\t0\n".encode("utf-16"), encoding="utf-16") == [1, 0]
    assert read("id,label\n007,Ill\nZoë,well\n", classes={"labels": ["well", "ill"]}) == [1, 0]


def test_leading_zeros_count_where_they_tell_scans_apart(read):
    assert read("id,label\n1,5\n01,6\n", ["01", "1"]) == [6, 5]


def test_a_gap_in_an_array_s_labels_never_shifts_the_rest(read):
    with pytest.raises(SetupError, match="2 rows of labels for 3 records"):
        read("label\n1\n\n0\n", 3)
