"""The wheel, built from the sdist as `python -m build` does, with and without a C compiler."""

import os
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
EXTENSIONS = (
    "farpoint/site/compiler/_tape.abi3.so",
    "farpoint/client/_device_guard.abi3.so",
    "farpoint/client/dispatch/repeats/_repeats.abi3.so",
    "farpoint/client/transport/_alive.abi3.so",
    "farpoint/client/plans/skipping/_tripwires.abi3.so",
)


def built_wheel(tmp_path, compiler):
    project = tmp_path / "project"
    products = shutil.ignore_patterns("*.so", "*.egg-info", "__pycache__")
    shutil.copytree(ROOT / "src", project / "src", ignore=products)
    for name in ("pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, project)
    # The environment's own setuptools, so that the test needs no network.
    command = [sys.executable, "-m", "build", "--no-isolation", project]
    compilers = {"CC": compiler} if compiler == "cc" else {"CC": compiler, "CXX": compiler}
    run = subprocess.run(command, env=os.environ | compilers, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    (wheel,) = project.glob("dist/*.whl")
    return project, zipfile.ZipFile(wheel)


@pytest.mark.parametrize("compiler", ["cc", "no-such-compiler"])
def test_the_wheel_holds_every_module_the_types_and_the_command(tmp_path, compiler):
    project, wheel = built_wheel(tmp_path, compiler)
    names, source = set(wheel.namelist()), project / "src"
    assert {str(path.relative_to(source)) for path in source.rglob("*.py")} <= names
    assert "farpoint/py.typed" in names
    has_compiler = shutil.which(compiler) is not None
    assert all((extension in names) == has_compiler for extension in EXTENSIONS)
    (entry_points,) = (name for name in names if name.endswith("entry_points.txt"))
    assert b"farpoint = farpoint.cli:main" in wheel.read(entry_points)

    wheel.extractall(tmp_path / "installed")
    code = "from farpoint.site.compiler import tape; print(tape.BUILT, tape.__file__)"
    shown = subprocess.check_output([sys.executable, "-c", code], cwd=tmp_path / "installed")
    assert shown.decode().startswith(f"{has_compiler} {tmp_path}")
