"""Prints what labels and the gate cost on one site's share of the reference step.

Run it with `python -m tests.gate.measure_labels`.
"""

import tempfile
import time
from pathlib import Path

import torch

from farpoint.site.policy.gate import Gate
from farpoint.site.policy.grants import Grant
from farpoint.site.policy.labels import OPEN, BlockRule, Rule, rule_for
from farpoint.site.policy.labels.label import of_field
from farpoint.wire.tensors import layout_of
from tests.compiler import workloads
from tests.compiler.blocks import trace
from tests.gate.test_memoisation import SOURCE, batch_label, step_by_step
from tests.operations.calls import Call
from tests.steward.helpers import steward_in

ROUNDS = 7


def show(what, function, calls, per=1):
    best = float("inf")
    for _ in range(ROUNDS):
        began = time.perf_counter()
        for number in range(calls):
            function(number)
        best = min(best, (time.perf_counter() - began) / calls / per)
    print(f"{what:58}{best * 1e6:10.2f} µs")


class Recorder:
    """Stands in for `rule_for`, and keeps each call with its arguments."""

    def __init__(self):
        self.calls = []

    def __call__(self, kernel):
        self.kernel = kernel
        return self

    def apply(self, *arguments):
        self.calls.append((self.kernel, rule_for(self.kernel).apply, arguments))
        return rule_for(self.kernel).apply(*arguments)


def measure_block():
    traced = trace(workloads.reference())
    block, sizes = traced.block, [layout.span_bytes for layout in traced.layouts]
    batch = [i for i, slot in enumerate(block.inputs) if slot not in block.written]
    rule, labels, inputs = BlockRule(block, sizes), [OPEN] * len(sizes), []
    for _ in range(200):
        entries = torch.randperm(4096)[:32].tolist()
        for index in batch:
            labels[index] = batch_label(traced.inputs[index], entries)
        inputs.append(list(labels))
        for slot, label in zip(block.written, rule.apply(labels, []), strict=False):
            labels[block.inputs.index(slot)] = label
    print(f"{len(block.steps)} calls, {len(sizes)} inputs, {len(block.outputs)} outputs")
    show("the block's labels, for a new batch", lambda n: rule.apply(inputs[n], []), 200)
    show(
        "the block's labels, with nothing remembered",
        lambda _: BlockRule(block, sizes).apply(labels, []),
        1,
    )
    recorder = Recorder()
    step_by_step(traced, labels, recorder)
    calls = recorder.calls
    show("one call's labels", lambda _: [f(*given) for _, f, given in calls], 50, len(calls))
    show(
        "one call's labels, with nothing remembered",
        lambda _: [Rule(kernel).apply(*given) for kernel, _, given in calls],
        1,
        len(calls),
    )
    return labels[0]


def measure_batches():
    scans = torch.zeros(100_000, 16)
    field, batches = of_field(SOURCE, "x", len(scans), 64), torch.randperm(len(scans)).split(32)
    call = Call("index.Tensor", {"self": scans, "indices": [batches[0]]})
    index = rule_for(call.prepare((layout_of(scans[:32]),))[0]).apply
    labels, sizes = [field, OPEN], [scans.nbytes, 256]
    show(
        "scans[rows], 32 new rows",
        lambda n: index(labels, [0, 0], sizes, [], [scans, batches[n]]),
        2000,
    )
    again = [scans, batches[0]]
    show("labels[rows], the same rows", lambda _: index(labels, [0, 0], sizes, [], again), 2000)
    tanh = rule_for(Call("tanh.default", {"self": scans[:32]}).prepare((layout_of(scans[:32]),))[0])
    show(
        "a call on a slice of a dataset",
        lambda n: tanh.apply([field], [n * 2048], sizes[:1], [], [scans]),
        2000,
    )


def measure_release(label):
    with tempfile.TemporaryDirectory() as folder:
        steward = steward_in(Path(folder))
        steward.grants.put(Grant(SOURCE.dataset, "ada", "aggregates"))
        gate = Gate("site", "ada", "stream", steward.grants, steward.budgets, steward.audit, None)
        show("a release, with its audit", lambda _: gate.release(label, 4, "researcher"), 5000)


if __name__ == "__main__":
    torch.set_num_threads(1)
    aggregate = measure_block()
    measure_batches()
    measure_release(aggregate)
