"""Times compiled blocks against plain PyTorch, in turns, with no network and no executor.

python -m tests.compiler.measure_replay reference adamw --threads 1
"""

import argparse
import statistics
import time

import torch

from farpoint.site.compiler import compile_block
from tests.compiler import blocks, workloads

ROUNDS, ROUND_SECONDS = 7, 0.1


def seconds_a_call(function):
    began, calls = time.perf_counter(), 0
    while time.perf_counter() - began < ROUND_SECONDS:
        function()
        calls += 1
    return (time.perf_counter() - began) / calls


def measure(name, threads):
    torch.manual_seed(0)
    plain = getattr(workloads, name)()
    traced = blocks.trace(plain, as_input=lambda: True)
    compile_ms = []
    for _ in range(2):
        began = time.perf_counter()
        runner = compile_block(traced.block, traced.layouts, threads)
        compile_ms.append(1e3 * (time.perf_counter() - began))
    inputs, outputs = traced.fresh_inputs(), [None] * len(traced.block.outputs)

    def replay():
        outputs[:] = runner.run(inputs, outputs, traced.values)

    with torch.inference_mode():
        torch.manual_seed(1)
        replay()
        torch.manual_seed(1)
        expected = blocks.one_by_one(traced.block, traced.fresh_inputs(), traced.values)
        assert blocks.bits(outputs) == blocks.bits(expected)
    plain_s, replay_s = [], []
    for _ in range(ROUNDS):
        plain_s.append(seconds_a_call(plain))
        with torch.inference_mode():
            replay_s.append(seconds_a_call(replay))
    plain_us, replay_us = (1e6 * statistics.median(times) for times in (plain_s, replay_s))
    print(
        f"{name}: plain {plain_us:,.0f} us, replay {replay_us:,.0f} us, "
        f"{plain_us / replay_us:.2f} times; {runner.native_steps} of {len(traced.block.steps)} "
        f"steps native; peak {runner.peak_bytes:,} bytes; "
        f"compiled in {compile_ms[0]:.0f} ms, then {compile_ms[1]:.0f} ms"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    for workload in options.workloads:
        measure(workload, options.threads)
