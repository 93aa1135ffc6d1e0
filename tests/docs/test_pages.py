"""Runs each page's Python, top to bottom, as one script in an empty folder.

There, `ada.toml` is a profile for four sites, each with an aggregates grant on the dataset "chest":
`scans` [4096, 256] and `labels` from 0 to 3. A block fenced as ```python fragment is only parsed.
"""

import ast
import subprocess
import sys
from pathlib import Path

import pytest
from markdown_it import MarkdownIt

import farpoint as fp
from farpoint import reference
from farpoint.config import load_profile, write_profile

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]


def blocks(page, fence):
    """Each block's first line, counted from 0, and its text."""
    tokens = MarkdownIt().parse(page.read_text())
    return [(t.map[0] + 1, t.content) for t in tokens if t.type == "fence" and t.info == fence]


def script_of(page):
    """Every line keeps its number, so that a traceback points into the page."""
    script = ""
    for line, text in blocks(page, "python"):
        script += "\n" * (line - script.count("\n")) + text
    return script


@pytest.fixture(scope="module")
def consortium():
    with fp.LocalCluster(sites=4, rtt_ms=2) as cluster:
        for number, site in enumerate(cluster.site_names):
            cluster.add_dataset(site, "chest", reference.synthetic_scans(number))
            cluster.grant(site, "chest", "ada", release="aggregates")
        yield cluster


@pytest.mark.parametrize("page", list(filter(script_of, PAGES)), ids=lambda page: page.name)
def test_the_code_runs(consortium, page, tmp_path):
    write_profile(load_profile(consortium.profile("ada")), tmp_path / "ada.toml")
    script = tmp_path / f"page_{page.stem}.py"
    script.write_text(script_of(page))
    run = subprocess.run([sys.executable, script], cwd=tmp_path, capture_output=True, text=True)
    assert run.returncode == 0, run.stderr


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_fragments_are_python(page):
    for line, text in blocks(page, "python fragment"):
        assert ast.parse("\n" * line + text, page).body
