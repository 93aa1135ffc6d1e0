"""A site that is asked for a GPU that it cannot have."""

import subprocess
import sys

import pytest

import farpoint as fp


def test_a_missing_gpu_is_refused_in_one_line(make_cluster, monkeypatch):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.kill("site-00")
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "")
    command = ["site", "serve", "--config", cluster.config_path("site-00"), "--device", "cuda"]
    ended = subprocess.run(
        [sys.executable, "-m", "farpoint.cli", *command],
        capture_output=True,
        text=True,
        timeout=300,
    )
    assert ended.returncode == 1
    (line,) = ended.stderr.splitlines()
    assert "there is no usable GPU" in line


def test_an_unknown_device_is_refused():
    with pytest.raises(fp.SetupError, match="device"):
        fp.LocalCluster(sites=1, device="tpu")
