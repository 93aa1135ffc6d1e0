"""Harvests calls and has workers mutate them. `python -m tests.operations.campaign` runs it all."""

import argparse
import collections
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch

from farpoint.site.kernels.trial_launcher import guard_allocator
from tests.operations.calls import load_calls, save_calls

HERE = Path(__file__).parent
QUIET_AND_SERIAL = {"OMP_NUM_THREADS": "1", "TORCH_CPP_LOG_LEVEL": "ERROR"}


def mutate(calls_path, names, *options, workers=1):
    """The workers' findings, and their counts of cases for each operation."""

    def work(share):
        return subprocess.run(
            [sys.executable, "-m", "tests.operations.mutation_worker", calls_path, *options],
            input="\n".join(names[share::workers]),
            env=os.environ | QUIET_AND_SERIAL | {"LD_PRELOAD": str(guard_allocator())},
            cwd=HERE.parent.parent,
            stdout=subprocess.PIPE,
            text=True,
            check=True,
        ).stdout

    with ThreadPoolExecutor(workers) as pool:
        output = "".join(pool.map(work, range(workers)))
    lines = [json.loads(line) for line in output.splitlines()]
    return [line for line in lines if "fault" in line], [line for line in lines if "cases" in line]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=Path, help="a file that keeps the harvest between runs")
    parser.add_argument("--only", default="", help="a pattern for the operations' names")
    parser.add_argument("--mutations", default="3000", help="for each operation")
    parser.add_argument("--workers", type=int, default=4)
    options, worker_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        path = options.calls or Path(folder) / "calls.msgpack"
        if not path.exists():
            from tests.operations.harvest import harvest_calls

            dtypes = (torch.float32, torch.int64, torch.complex64, torch.bool, torch.bfloat16)
            save_calls(harvest_calls(10, 10, dtypes)[0], path)
        names = sorted(name for name in load_calls(path) if re.search(options.only, name))
        worker_options += ["--mutations", options.mutations]
        findings, counts = mutate(path, names, *worker_options, workers=options.workers)
    for finding in findings:
        print(json.dumps(finding))
    cases, ran = (sum(count[key] for count in counts) for key in ("cases", "ran"))
    faults = collections.Counter(finding["fault"].split(" operand")[0] for finding in findings)
    print(f"{len(counts)} operations, {cases} calls, {ran} gave results; faults: {dict(faults)}")
    sys.exit(any(fault != "slow" for fault in faults))


if __name__ == "__main__":
    main()
