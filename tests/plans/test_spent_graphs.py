"""A skipped call's loss has the graph that running the function would have left."""

import gc
import weakref

import pytest
import torch
from torch import nn

import farpoint as fp
from tests.plans.twins import WARM_CALLS, assert_skipped, compare, dataset, network

RESULTS = {
    "loss": lambda logits, loss, total: loss,
    "sum of terms": lambda logits, loss, total: total,
    "loss and logits": lambda logits, loss, total: (loss, logits),
    "logits and sum": lambda logits, loss, total: [logits, total],
}


def training(device, result):
    model, (scans, labels) = network(device, nn.LayerNorm(8)), dataset(device)

    def step():
        model.zero_grad()
        logits = model(scans)
        loss = nn.functional.cross_entropy(logits, labels)
        total = loss + 0.5 * model[0].weight.square().mean()
        total.backward()
        return result(logits, loss, total)

    return model, step


def outcome(function, *args, **kwargs):
    try:
        return repr(function(*args, **kwargs))
    except (AttributeError, RuntimeError) as error:
        return repr(error)


def drawing(tensors, model):
    """All that a tool which draws graphs can read, with nodes numbered by identity."""
    nodes = [each.grad_fn for each in tensors]
    names = {id(parameter): name for name, parameter in model.named_parameters()}
    lines = []
    for node in nodes:
        nodes += [it for it, _ in node.next_functions if it is not None and it not in nodes]
        saved = [name for name in dir(node) if name.startswith("_saved_")]
        lines += [
            (node.name(), type(node).__name__, repr(node).partition(" at ")[0], node.metadata),
            isinstance(node, torch._C._functions.AddmmBackward0),
            [(it and nodes.index(it), output) for it, output in node.next_functions],
            [(name, outcome(getattr, node, name)) for name in [*saved, "absent"]],
            names[id(node.variable)] if hasattr(node, "variable") else None,
        ]
    return lines


@pytest.mark.parametrize("result", RESULTS)
def test_every_node_can_be_read(device, result):
    def program(plan):
        model, step = training(device, RESULTS[result])
        step = plan(step)
        results = [step() for _ in range(WARM_CALLS)]
        assert_skipped(step)
        tensors = torch.utils._pytree.tree_leaves(results[-2:])
        model.requires_grad_(False)
        with torch.inference_mode():
            first = drawing(tensors[:1], model)
        return first, drawing([*tensors, sum(each.sum() for each in tensors)], model)

    compare(program)


def test_a_loss_still_depends_on_the_logits_beside_it(device):
    def program(plan):
        step = plan(training(device, RESULTS["loss and logits"])[1])
        (_, earlier), (loss, logits) = [step() for _ in range(WARM_CALLS)][-2:]
        assert_skipped(step)
        return [
            outcome(torch.autograd.grad, loss, each, allow_unused=True)
            for each in (logits, earlier)
        ]

    compare(program)


def test_a_graph_that_was_read_goes_with_its_loss(device):
    model, step = training(device, RESULTS["loss"])
    step = fp.plan(step)
    loss = [step() for _ in range(WARM_CALLS)][-1]
    assert_skipped(step)
    drawing([loss], model)
    inner = weakref.ref(loss.grad_fn.next_functions[0][0])
    gc.disable()
    try:
        del loss
        assert inner() is None
    finally:
        gc.enable()
