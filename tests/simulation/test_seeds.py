"""The quick set. It runs as the script does, so `--first N --seeds 1` repeats any failure."""

import os
import subprocess
import sys
from pathlib import Path


def simulate(*arguments, hash_seed="0"):
    finished = subprocess.run(
        [sys.executable, "-m", "tests.simulation", *map(str, arguments)],
        cwd=Path(__file__).parents[2],
        env={**os.environ, "PYTHONHASHSEED": hash_seed},
        capture_output=True,
        text=True,
    )
    assert finished.returncode == 0, finished.stdout + finished.stderr
    counts = finished.stdout.splitlines()[-3].split(", ")
    return {name: int(count) for name, count in map(str.split, counts)}


def test_random_programs_under_random_faults_keep_every_promise():
    counts = simulate("--seeds", 600)
    assert counts["checked"] > 2 * counts["errors"] > 0
    faults = {"reset", "cut", "pause", "door_crash", "executor_crash", "power_loss", "client_death"}
    assert all(counts[name] >= 10 for name in [*faults, "replays", "saves", "old_folders"])


def test_flipped_bytes_and_full_and_slow_disks_break_no_promise():
    counts = simulate("--disks", "--seeds", 150)
    assert counts["checked"] > 2 * counts["errors"]
    assert all(counts[name] >= 20 for name in ("flips", "refused_writes", "slow_reads_and_writes"))


def test_a_seed_runs_alike_whatever_ran_before_it():
    seeds = ("--first", 1000, "--seeds", 100)
    assert simulate(*seeds, "--jobs", 1) == simulate(*seeds, "--jobs", 2, hash_seed="1")


def test_mutated_instructions_give_errors_or_end_only_their_session():
    counts = simulate("--fuzz", "--seeds", 300)
    assert min(counts["ended"], counts["survived"]) >= 50
