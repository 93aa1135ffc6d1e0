"""A remembered program gives what the rules give, and a block gives what its steps give."""

import contextlib
import random

import pytest
import torch

from farpoint.site.policy.labels import (
    OPEN,
    BlockRule,
    Label,
    Rule,
    Source,
    ValuesNeeded,
    census,
    rule_for,
)
from farpoint.site.policy.labels.label import Tiling, interned, of_field
from farpoint.site.policy.labels.rows import Rows
from farpoint.wire.instructions import Input
from farpoint.wire.tensors import layout_of, view
from tests.compiler.blocks import trace
from tests.gate import programs
from tests.gate.families import FAMILIES
from tests.gate.wards import MIN_RECORDS, LocalWard

SOURCE = Source("ward", MIN_RECORDS)
DATASET_RECORDS = 4096


def batch_label(tensor, entries, is_whole):
    """A batch that is as long as its dataset is counted, and judged as the whole of it."""
    rows = Rows(entries if isinstance(entries, range) else tuple(entries))
    form = of_field(
        SOURCE, "x", len(tensor) if is_whole else DATASET_RECORDS, tensor[0].nbytes
    ).form
    tiling = Tiling(tensor[0].nbytes, len(tensor))
    return Label(interned(form.but(support=rows.support, tiling=tiling)), rows)


def step_by_step(traced, labels, rule_of):
    block = traced.block
    labels = dict(zip(block.inputs, labels, strict=True))
    storages = dict(zip(block.inputs, traced.inputs, strict=True))
    for step in block.steps:
        kernel = step.kernel
        places = zip(step.operands, kernel.operands, step.offsets, strict=True)
        new = rule_of(kernel).apply(
            [labels[slot] for slot in step.operands],
            step.offsets,
            [layout_of(storages[slot]).span_bytes for slot in step.operands],
            [traced.values[s.index] if isinstance(s, Input) else s for s in step.scalars],
            [view(storages[slot], layout, offset) for slot, layout, offset in places],
        )
        changed = [step.operands[index] for index in kernel.written] + list(step.results)
        labels.update(zip(changed, new, strict=True))
        for slot, layout in zip(step.results, kernel.results, strict=True):
            storages[slot] = torch.zeros(layout.span_bytes, dtype=torch.uint8)
    return [labels[slot] for slot in block.written + block.outputs]


def plainly(labels):
    return [(label.form, label.rows and tuple(label.rows.entries)) for label in labels]


def block_rule(traced):
    return BlockRule(traced.block, [layout.span_bytes for layout in traced.layouts])


def agreed(rule, traced, labels):
    result = rule.apply(labels, traced.values, traced.inputs)
    assert plainly(result) == plainly(step_by_step(traced, labels, rule_for))
    assert plainly(result) == plainly(step_by_step(traced, labels, Rule))
    return result


def positions_of(traced, tensors):
    contents = [tensor.flatten().tolist() for tensor in tensors]
    return [i for i, tensor in enumerate(traced.inputs) if tensor.flatten().tolist() in contents]


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.parametrize("size", [1, 2, 12])
@pytest.mark.parametrize("name", ["mlp", "cnn_2d", "cox_by_gather"])
def test_training_blocks_with_changing_batches(name, size, is_whole, monkeypatch):
    if is_whole and name == "cox_by_gather":
        # It computes an index for the whole dataset. A site would cut the block to count that.
        monkeypatch.setattr(census, "is_due", lambda *_: False)
    torch.manual_seed(0)
    ward, rng = LocalWard(), random.Random(size)
    ward.data = {field: tensor[:size].clone() for field, tensor in ward.data.items()}
    model, loss_of = FAMILIES[name](ward)
    optimizer = torch.optim.SGD(model.parameters(), 0.01, 0.9, foreach=True)

    def step():
        optimizer.zero_grad()
        loss = loss_of(slice(None))
        loss.backward()
        optimizer.step()
        return [loss, *(parameter.grad for parameter in model.parameters())]

    step()
    traced = trace(step, as_input=lambda: rng.random() < 0.5)
    fields = positions_of(traced, ward.data.values())
    rule, labels, forms = block_rule(traced), [OPEN] * len(traced.inputs), set()
    for number in range(12):
        entries = rng.choices(range(rng.choice([3, 50, 500])), k=size)
        for index in fields:
            mismatched = number == 11 and index == fields[0]
            held = [entry + mismatched for entry in entries]
            labels[index] = batch_label(traced.inputs[index].view(size, -1), held, is_whole)
        result = agreed(rule, traced, labels)
        for slot, label in zip(traced.block.written, result, strict=False):
            labels[traced.block.inputs.index(slot)] = label
        forms.add(tuple(label.form for label in result))
    assert len(forms) > 1


@pytest.mark.parametrize("is_whole", [False, True])
def test_random_blocks(is_whole):
    records, tested = torch.rand(programs.ROWS, programs.WIDTH).double() + 1, 0
    for seed in range(180):
        rng = random.Random(seed)
        try:
            traced = trace(lambda seed=seed: programs.run(seed, records, length=6))
        except Exception as error:
            assert "depend on values" in str(error)
            continue
        if any(rule_for(step.kernel).reads_values for step in traced.block.steps):
            continue
        rule = block_rule(traced)
        for population in (1000, 1000, 30, 4, None):
            labels = [OPEN] * len(traced.inputs)
            entries = range(seed, seed + programs.ROWS)
            if population:
                entries = rng.choices(range(population), k=programs.ROWS)
            for index in positions_of(traced, [records]):
                labels[index] = batch_label(records, entries, is_whole)
            with contextlib.suppress(ValuesNeeded):
                agreed(rule, traced, labels)
                tested += 1
    assert tested > 200
