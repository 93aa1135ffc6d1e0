"""The wheel, built from the sdist as `python -m build` does, and what a missing compiler does."""

import os
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
NEEDING_CPP = "farpoint/client/dispatch/repeats/_repeats.abi3.so"
NEEDING_C = {
    "farpoint/site/compiler/_tape.abi3.so",
    "farpoint/site/kernels/_guard_allocator.abi3.so",
    "farpoint/site/memory/_tensor_memory.abi3.so",
    "farpoint/client/_device_guard.abi3.so",
    "farpoint/client/transport/_alive.abi3.so",
    "farpoint/client/plans/skipping/_tripwires.abi3.so",
}
PRODUCTS = shutil.ignore_patterns("*.so", "*.egg-info", "__pycache__")


def build(project, **compilers):
    shutil.copytree(ROOT / "src", project / "src", ignore=PRODUCTS)
    for name in ("pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, project)
    # The environment's own setuptools, so that the test needs no network.
    command = [sys.executable, "-m", "build", "--no-isolation", project]
    return subprocess.run(command, env=os.environ | compilers, capture_output=True, text=True)


@pytest.mark.parametrize("compiler", ["c++", "no-such-compiler"])
def test_the_wheel_holds_every_module_the_types_and_the_command(tmp_path, compiler):
    project = tmp_path / "project"
    run = build(project, CXX=compiler)
    assert run.returncode == 0, run.stdout + run.stderr
    (wheel,) = map(zipfile.ZipFile, project.glob("dist/*.whl"))
    names, source = set(wheel.namelist()), project / "src"
    assert {str(path.relative_to(source)) for path in source.rglob("*.py")} <= names
    assert {"farpoint/py.typed", *NEEDING_C} <= names
    assert (NEEDING_CPP in names) == (shutil.which(compiler) is not None)
    (entry_points,) = (name for name in names if name.endswith("entry_points.txt"))
    assert b"farpoint = farpoint.cli:main" in wheel.read(entry_points)

    wheel.extractall(tmp_path / "installed")
    code = "from farpoint.site.compiler import tape; print(tape.BUILT, tape.__file__)"
    shown = subprocess.check_output([sys.executable, "-c", code], cwd=tmp_path / "installed")
    assert shown.decode().startswith(f"True {tmp_path}")


def test_no_wheel_is_built_without_a_c_compiler(tmp_path):
    run = build(tmp_path, CC="no-such-compiler")
    assert run.returncode and not list(tmp_path.glob("dist/*.whl"))
    assert "no-such-compiler" in (run.stdout + run.stderr).rpartition("error:")[2]


@pytest.mark.parametrize("start", ["fp.LocalCluster(1)", "fp.connect(sys.argv[1])", "site"])
def test_nothing_runs_from_sources_that_were_not_built(tmp_path, cluster, start):
    shutil.copytree(ROOT / "src/farpoint", tmp_path / "farpoint", ignore=PRODUCTS)
    arguments = ["-c", f"import sys, farpoint as fp; {start}", cluster.profile()]
    if start == "site":
        arguments = ["-m", "farpoint.site", cluster.config_path("site-00")]
    run = subprocess.run([sys.executable, *arguments], cwd=tmp_path, capture_output=True, text=True)
    assert run.returncode and "install a C compiler" in run.stderr
