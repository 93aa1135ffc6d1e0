"""An array's records have no names, so a repeat is known by its values."""

import numpy as np
import pytest

from farpoint.importers import dataset, repeated_rows
from tests.steward.test_record_map import site  # noqa: F401

# ruff: noqa: F811
SHAPES = [(), (6,), (1, 12, 12), (1, 200, 200)]


def drawn(shape, count=200):
    return np.random.default_rng(0).normal(size=(count, *shape)).astype("float32")


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("again", [slice(100), slice(200), slice(20, 80), slice(60, 200)])
def test_an_array_that_repeats_earlier_records_is_not_appended(site, shape, again):
    np.save("first.npy", drawn(shape)[:100])
    np.save("more.npy", drawn(shape)[again])
    site("import d v=first.npy")
    assert "--yes" in site("import d v=more.npy --append", 1)
    assert "records 100 to" in site("import d v=more.npy --append --yes")


def test_scans_are_known_again_in_another_order_and_with_other_labels(site):
    scans = drawn((1, 12, 12), 20)
    np.savez("first.npz", scans=scans, labels=np.zeros(20, "int64"))
    np.savez("more.npz", scans=scans[::-1], labels=np.ones(20, "int64"))
    site("import d first.npz")
    assert "--yes" in site("import d more.npz --append", 1)


def test_a_repeat_is_found_in_a_sample_of_many_records(site, monkeypatch):
    monkeypatch.setattr(repeated_rows, "_RECORDS_MAX", 100)
    np.save("first.npy", drawn((), 2000)[:1500])
    np.save("more.npy", drawn((), 2000))
    site("import d v=first.npy")
    assert "--yes" in site("import d v=more.npy --append", 1)


@pytest.mark.parametrize(
    "values",
    [
        *map(drawn, SHAPES),
        drawn((), 20_000).round(2),
        drawn((3,), 2000).round(),
        drawn((12,), 400) > 0,
        np.eye(4, dtype="float32")[[0, 1, 2, 2, 1, 0]],
        np.array([50, 61, 47, 47, 50, 70]),
        drawn((1, 12, 12)) * (np.arange(200) % 25 > 0)[:, None, None, None],
    ],
)
def test_new_records_are_appended_though_some_are_alike(site, values):
    first, more = np.split(values, 2)
    np.save("first.npy", first)
    np.save("more.npy", more)
    site("import d v=first.npy")
    site("import d v=more.npy --append")


def test_blank_scans_hide_no_repeat_of_another(site):
    scans = drawn((1, 12, 12))
    scans[:2] = 0
    np.save("first.npy", scans[:100])
    np.save("more.npy", scans[97:])
    site("import d v=first.npy")
    assert "--yes" in site("import d v=more.npy --append", 1)


@pytest.mark.parametrize(("option", "status"), [("", 1), (" --yes", 0)])
def test_an_append_that_its_second_run_overtook_adds_nothing(site, monkeypatch, option, status):
    np.save("first.npy", drawn((6,))[:100])
    np.save("more.npy", drawn((6,))[100:])
    site("import d v=first.npy")
    convert = dataset.convert

    def overtaken(*arguments):
        monkeypatch.setattr(dataset, "convert", convert)
        assert "records 100 to 199" in site("import d v=more.npy --append")
        return convert(*arguments)

    monkeypatch.setattr(dataset, "convert", overtaken)
    said = site(f"import d v=more.npy --append{option}", status)
    assert ("appended to meanwhile" if status else "records 200 to 299") in said
