"""Labels on disk outlive the code that wrote them."""

import json
from pathlib import Path

import msgspec
import pytest
import torch

from farpoint.errors import OperationFailed
from farpoint.site.policy.labels import encoding, holds_any, of_aggregate
from farpoint.wire.tensors import layout_of
from tests.gate.wards import DATASET, RECORDS, is_releasable

VERSION_1 = json.loads(Path(__file__).with_name("labels_version_1.json").read_text())
"""As version 0.1 wrote them, for values computed from the ward's `x`."""
EVERY = range(RECORDS)
HELD = {
    **dict.fromkeys(
        ["open", "mean", "running_total", "weights", "weights_from_single_records"], ()
    ),
    "scans": range(20, 40),
    "one_scan": [7],
    "few": range(3),
    "weights_from_three_records": range(3),
    "sorted": range(12),
    "pairs": range(12),
    "sealed": EVERY,
    "largest": EVERY,
}
"""Version 0.1 let out just those that hold no record."""


def old_labels():
    return encoding.decode(msgspec.msgpack.encode(VERSION_1))


def held(label):
    return [row for row in EVERY if holds_any(label, DATASET, [row])]


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_version_1_keeps_its_meaning(is_rewritten):
    labels = encoding.decode(encoding.encode(old_labels())) if is_rewritten else old_labels()
    assert labels.keys() == HELD.keys()
    for name, label in labels.items():
        assert (name, held(label)) == (name, list(HELD[name]))
        assert (name, is_releasable(label)) == (name, not HELD[name])


def restored(ward, name, *shape):
    tensor = torch.ones(shape)
    ward.relabel(tensor, old_labels()[name])
    return tensor


def test_work_goes_on_from_version_1(local_ward):
    scans, x = restored(local_ward, "scans", 20, 16), local_ward.data["x"]
    assert local_ward.may_leave((scans * x[20:40])[5:15].sum(0))
    assert not local_ward.may_leave(scans[:9].sum(0))
    assert held(local_ward.label(restored(local_ward, "sorted", 12, 16)[0] * 2)) == [*range(12)]
    assert not local_ward.may_leave(restored(local_ward, "sealed", 20, 16).sum() + x.sum())


@pytest.mark.parametrize(("name", "steps"), [("weights", 1), ("weights_from_three_records", 7)])
def test_training_goes_on_from_version_1(local_ward, name, steps):
    weight = restored(local_ward, name, 2, 16).requires_grad_()
    optimizer = torch.optim.Adam([weight])
    for row in local_ward.data["x"][50 : 50 + steps]:
        optimizer.zero_grad()
        predicted = weight @ row
        predicted.sum().backward()
        optimizer.step()
    assert local_ward.may_leave(weight) and not local_ward.may_leave(predicted)


def test_a_saved_part_of_a_buffer_counts_only_its_own_records(local_ward):
    buffer = torch.zeros(24, 16)
    for row in range(24):
        buffer[row] = local_ward.data["x"][row]
    for part, count in ((buffer, 24), (buffer[:3], 3), (buffer[5], 1)):
        offset = part.storage_offset() * part.element_size()
        copy = encoding.of_copy(local_ward.label(buffer), offset, layout_of(part), "save")
        [back] = encoding.decode(encoding.encode({"": copy})).values()
        assert back.form.support == count and not is_releasable(back)


def test_a_value_holds_no_record_of_a_dataset_that_only_trained_its_model(local_ward):
    other = msgspec.structs.replace(next(iter(old_labels()["mean"].sources)), dataset="other")
    weight = torch.ones(16, 2)
    local_ward.relabel(weight, of_aggregate([other], 32))
    label = local_ward.label(local_ward.data["x"][:4] @ weight)
    assert held(label) == [0, 1, 2, 3] and not holds_any(label, "other", None)


@pytest.mark.parametrize("data", [b"", b"\xc1", msgspec.msgpack.encode(VERSION_1 | {"version": 3})])
def test_labels_that_cannot_be_read_are_an_error_and_never_open(data):
    with pytest.raises(OperationFailed, match="damaged, or a newer version"):
        encoding.decode(data)
