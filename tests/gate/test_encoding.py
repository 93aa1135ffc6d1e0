"""Labels on disk outlive the code that wrote them."""

import msgspec
import pytest

from farpoint.errors import OperationFailed
from farpoint.site.policy.labels import Kind, Source, encoding
from farpoint.site.policy.labels.label import Tiling

SOURCES = [["chest", 10, "ab"]]
VERSION_1 = {
    "version": 1,
    "labels": {
        "features": {
            "form": {"kind": "records", "sources": SOURCES, "support": 3, "tiling": [8, 4]},
            "rows": [7, [], [1, 2], 7],
        },
        "all": {
            "form": {"kind": "records", "sources": SOURCES, "support": 9, "tiling": [8, 9]},
            "rows": {"start": 3, "stop": 12, "step": 1},
        },
        "mean": {
            "form": {"kind": "aggregate", "sources": SOURCES, "least": 32},
            "rows": None,
        },
    },
}


def test_version_1_is_read_and_written_back_unchanged():
    labels = encoding.decode(msgspec.msgpack.encode(VERSION_1))
    features, mean = labels["features"], labels["mean"]
    assert (features.form.tiling, features.rows.entries) == (Tiling(8, 4), (7, (), (1, 2), 7))
    assert labels["all"].rows.entries == range(3, 12)
    assert (mean.form.kind, mean.form.least) == (Kind.AGGREGATE, 32)
    assert mean.sources == {Source("chest", 10, "ab")}
    again = encoding.decode(encoding.encode(labels))
    assert [label.form for label in again.values()] == [label.form for label in labels.values()]


@pytest.mark.parametrize("data", [b"", b"\xc1", msgspec.msgpack.encode(VERSION_1 | {"version": 3})])
def test_labels_that_cannot_be_read_are_an_error_and_never_open(data):
    with pytest.raises(OperationFailed, match="damaged, or a newer version"):
        encoding.decode(data)
