import re
import subprocess
import sys
from pathlib import Path

EXAMPLES = Path(__file__).parents[2] / "examples"


def output_of(name, folder):
    script = EXAMPLES / name
    run = subprocess.run([sys.executable, script], cwd=folder, capture_output=True, text=True)
    assert run.returncode == 0, run.stderr
    assert "PlanWarning" not in run.stderr
    return run.stdout


def test_pointers(tmp_path):
    output = output_of("pointers.py", tmp_path)
    assert "difference 1.0 common 1.5" in output
    assert "refused:" in output and "['atlas', 'chest']" in output


def test_plan(tmp_path):
    output = output_of("plan.py", tmp_path)
    losses = re.search(r"epoch 2: losses \[(.*), (.*)\]", output).groups()
    assert max(map(float, losses)) < 0.2
    assert int(re.search(r"(\d+) of 96", output)[1]) >= 90


def test_unet(tmp_path):
    scores = re.findall(r"Dice at site-0\d: (.*)", output_of("unet.py", tmp_path))
    assert len(scores) == 3 and min(map(float, scores)) > 0.85
