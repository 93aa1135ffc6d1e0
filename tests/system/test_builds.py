"""Differences between machines that change bits or speed are said once, and no others."""

import json
import subprocess
import sys
import tomllib
import warnings
from pathlib import Path

import pytest
import torch

import farpoint as fp
from farpoint.client.transport import collector
from farpoint.wire.builds import RELEASE, Build, check_pytorch, differences

ROOT = Path(__file__).parents[2]


def told(cluster):
    with warnings.catch_warnings(record=True) as caught, cluster.connect() as session:
        warnings.simplefilter("always")
        for _ in range(2):
            for site in session.sites.values():
                torch.ones(1, device=site.device).item()
    said = [str(each.message) for each in caught if each.category is fp.BuildWarning]
    # The tests also run without the native modules.
    return [each for each in said if "native" not in each], [
        each for each in said if "native" in each
    ]


def test_like_machines_bring_no_warning(cluster):
    assert told(cluster)[0] == []


def test_another_pytorch_is_reported_once(cluster, monkeypatch):
    monkeypatch.setattr(torch.version, "git_version", "0123456789")
    (message,) = told(cluster)[0]
    assert f"this client has PyTorch {torch.__version__} (01234567), and site-00" in message


def test_a_clients_missing_native_module_is_reported(cluster, monkeypatch):
    monkeypatch.setattr(collector, "CAN_SEARCH", False)
    assert any("this client" in each and "_alive" in each for each in told(cluster)[1])


def test_a_sites_missing_native_module_is_reported():
    whole, lacking = Build("1", "2.13", "x", ()), Build("1", "2.13", "x", ("_tape",))
    (message,) = differences(whole, {"a": whole, "b": lacking, "c": lacking}).values()
    assert "missing at b, c (_tape)" in message


@pytest.mark.skipif(torch.backends.cpu.get_cpu_capability() == "DEFAULT", reason="no vectors")
def test_sites_with_other_instructions_are_reported_at_connection_and_in_status(
    make_cluster, monkeypatch
):
    cluster = make_cluster(sites=2, rtt_ms=0)
    with monkeypatch.context() as patch:
        patch.setenv("ATEN_CPU_CAPABILITY", "default")
        cluster.restart("site-01")
    (message,) = told(cluster)[0]
    assert "different types of processor" in message and "DEFAULT" in message

    command = [sys.executable, "-m", "farpoint.cli", "status", cluster.profile()]
    assert f"warning: {message}" in subprocess.check_output(command, text=True)
    shown = json.loads(subprocess.check_output([*command, "--json"]))
    assert shown["site-01"]["build"]["processor"].endswith("DEFAULT")
    assert shown["site-00"]["build"]["pytorch"].startswith(torch.__version__)


def test_status_shows_the_release_that_each_site_runs(cluster):
    release = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    command = [sys.executable, "-m", "farpoint.cli", "status", cluster.profile()]
    shown = json.loads(subprocess.check_output([*command, "--json"]))
    assert {site["build"]["farpoint"] for site in shown.values()} == {release}
    assert release in subprocess.check_output(command, text=True)


def test_the_changelog_begins_with_this_release():
    """pip upgrades from a git URL only if the version has risen."""
    assert (ROOT / "CHANGELOG.md").read_text().split("\n## ")[1].startswith(f"{RELEASE}\n")


@pytest.mark.parametrize("version", ["2.11.0", "2.13.0+cpu", "2.14.1+cu130", "2.12.0a0+git1a2b3c"])
def test_a_tested_pytorch_is_accepted(version):
    assert check_pytorch(version) is None


@pytest.mark.parametrize("version", ["2.10.2", "2.15.0", "2.15.0.dev20270101+cpu", "3.0.0"])
def test_connect_refuses_an_untested_pytorch(cluster, monkeypatch, version):
    monkeypatch.setattr(torch, "__version__", version)
    with pytest.raises(fp.SetupError, match="not tested with PyTorch"):
        cluster.connect()


def test_a_site_refuses_an_untested_pytorch(make_cluster, monkeypatch, tmp_path):
    cluster = make_cluster(sites=1, rtt_ms=0)
    (installed := tmp_path / "torch-2.15.0.dist-info").mkdir()
    (installed / "METADATA").write_text("Metadata-Version: 2.1\nName: torch\nVersion: 2.15.0\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with pytest.raises(fp.FarpointError, match=r"not tested with PyTorch 2\.15"):
        cluster.restart("site-00")
