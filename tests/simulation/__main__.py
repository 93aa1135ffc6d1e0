"""Run many seeds: `python -m tests.simulation --seeds 100000 --jobs 10`.

`--first N --seeds 1` repeats one seed, with its traceback.
"""

import argparse
import collections
import functools
import gc
import itertools
import multiprocessing
import sys
import time
import traceback

import torch

from farpoint.client.dispatch import inference
from tests.simulation import fuzz, run
from tests.simulation.checkers import Violation

_SEEDS_A_TASK = 50


def _run(run_seed, seeds):
    counts, failures = collections.Counter(), []
    began_s = time.process_time()
    for seed in seeds:
        try:
            counts.update(run_seed(seed))
        except (Violation, Exception) as error:
            failures.append(f"seed {seed}: {error!r:.300}")
            if len(seeds) == 1:
                traceback.print_exc()
    counts["cpu_s"] = time.process_time() - began_s
    return counts, failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--fuzz", action="store_true", help="mutate instructions instead")
    parser.add_argument("--disks", action="store_true", help="add flips, and full and slow disks")
    arguments = parser.parse_args()
    run_seed = functools.partial(run.run_seed, has_disk_faults=arguments.disks)
    run_seeds = functools.partial(_run, fuzz.run_seed if arguments.fuzz else run_seed)
    torch.set_num_threads(1)
    seeds = range(arguments.first, arguments.first + arguments.seeds)
    tasks = [seeds[at : at + _SEEDS_A_TASK] for at in range(0, len(seeds), _SEEDS_A_TASK)]
    # Signatures are numbered by the process. With numbers of one width, a seed's bytes, and so
    # its timing, do not depend on the seeds before it.
    inference._numbers = itertools.count(1 << 16)
    # The first run imports half of PyTorch, which the workers then inherit.
    run_seeds(range(2))
    gc.freeze()
    totals, failed, began_s = collections.Counter(), 0, time.monotonic()
    with multiprocessing.get_context("fork").Pool(arguments.jobs) as pool:
        for counts, failures in pool.imap_unordered(run_seeds, tasks):
            totals.update(counts)
            failed += len(failures)
            for failure in failures:
                print(failure, flush=True)
    each_ms = 1000 * totals.pop("cpu_s") / len(seeds)
    print(", ".join(f"{name} {count:.0f}" for name, count in sorted(totals.items())))
    print(f"{len(seeds)} seeds, {failed} failed")
    print(f"{time.monotonic() - began_s:.0f} s, {each_ms:.0f} ms of CPU a seed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
