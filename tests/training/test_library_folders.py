"""A library is not the researcher's code, wherever it is installed."""

import importlib
import sys

import pytest

from farpoint.training.reachable import is_own, reachable

SOURCE = "CACHE = [1]\ndef helper():\n    return CACHE\n"


def imported(monkeypatch, folder):
    (folder / "visiting").mkdir(parents=True)
    (folder / "visiting" / "__init__.py").write_text(SOURCE)
    monkeypatch.syspath_prepend(folder)
    module = importlib.import_module("visiting")
    # Registered again through the fixture, which removes it after the test.
    monkeypatch.setitem(sys.modules, "visiting", sys.modules.pop("visiting"))
    return module


@pytest.mark.parametrize(
    ("folder", "record", "own"),
    [
        ("target", "visiting/__init__.py,sha256=0,1\n", False),
        ("module/lib/site-packages", None, False),
        ("project", None, True),
        ("project", "__editable__.visiting.pth,,\nanother/__init__.py,,\n", True),
    ],
    ids=["pip-target", "another-prefix", "plain-project", "beside-installed-files"],
)
def test_only_the_researchers_own_code_is_searched(tmp_path, monkeypatch, folder, record, own):
    module = imported(monkeypatch, tmp_path / folder)
    if record:
        (tmp_path / folder / "visiting-1.0.dist-info").mkdir()
        (tmp_path / folder / "visiting-1.0.dist-info" / "RECORD").write_text(record)
    assert is_own(module.helper) is own
    found = reachable({"loss": module.helper})
    assert any(each.value is module.CACHE for each in found) is own
