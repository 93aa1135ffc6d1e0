"""Every allowed operation on the GPU, on the calls in PyTorch's own test samples."""

import collections
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

from farpoint.config import usable_cores
from tests.gpu.machine import HAS_GPU
from tests.operations.calls import save_calls
from tests.operations.harvest import harvest_calls

pytestmark = pytest.mark.filterwarnings("ignore")

FAULTS = ("wrong", "accepted", "not captured", "failed", "crashed")
STAGES = ("began", "tried", "mutated")


def sweep(path, workers, mutations):
    """Outcomes by kind. A worker that dies is started again at the next operation."""

    def run(start):
        while True:
            command = [sys.executable, "-m", "tests.gpu.sweep", path]
            command += map(str, (start, workers, mutations))
            log = path.with_name(f"from-{start}.log")
            with log.open("w") as output:
                ended = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
            lines = [json.loads(line) for line in log.read_text().splitlines() if line[:2] == '["']
            for kind, *rest in lines:
                outcomes[kind].append(rest)
            if not ended.returncode:
                return
            assert lines, ended.stderr
            _, name, call, number = [line for line in lines if line[0] in STAGES][-1]
            outcomes["crashed"].append([name, call, ended.stderr[-1500:]])
            print("crashed:", *outcomes["crashed"][-1])
            start = number + workers

    outcomes = collections.defaultdict(list)
    with ThreadPoolExecutor(workers) as pool:
        list(pool.map(run, range(workers)))
    return outcomes


def test_kernels_equal_plain_pytorch_as_graphs_too_and_refuse_bad_values(tmp_path):
    """A kernel that is trusted to fill its results is given memory full of junk."""
    with torch.random.fork_rng(devices=[]):
        sizes = (6, 3, (torch.float32, torch.int64)) if HAS_GPU else (1, 1, (torch.float32,))
        calls, _ = harvest_calls(*sizes)
    save_calls(calls, tmp_path / "calls")
    outcomes = sweep(tmp_path / "calls", *((min(usable_cores(), 8), 60) if HAS_GPU else (1, 3)))
    for kind, found in outcomes.items():
        names = sorted({name.partition(".")[0] for name, *_ in found})
        print(f"{kind}: {len(found)} calls of {len(names)} operations", *names[:40])
    assert [(kind, *found) for kind in FAULTS for found in outcomes[kind]] == []
    assert len(outcomes["equal"]) > 0.9 * len(outcomes["tried"])
    assert len(outcomes["refused"]) < 0.02 * len(outcomes["tried"])
    assert len(outcomes["replayed"]) > 0.3 * len(outcomes["tried"])
