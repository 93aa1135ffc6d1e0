"""A result's graph and its version counters are those that running the function leaves."""

import gc
import weakref

import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.client.plans.skipping.case import Case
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
        tensors = torch.utils._pytree.tree_leaves(results[-2:])
        model.requires_grad_(False)
        with torch.inference_mode():
            first = drawing(tensors[:1], model)
        return first, drawing([*tensors, sum(each.sum() for each in tensors)], model)

    assert compare(program).replays == WARM_CALLS - 1


def test_a_loss_still_depends_on_the_logits_beside_it(device):
    def program(plan):
        step = plan(training(device, RESULTS["loss and logits"])[1])
        (_, earlier), (loss, logits) = [step() for _ in range(WARM_CALLS)][-2:]
        return [
            outcome(torch.autograd.grad, loss, each, allow_unused=True)
            for each in (logits, earlier)
        ]

    assert compare(program).replays == WARM_CALLS - 1


def test_a_graph_that_was_read_goes_with_its_loss(device):
    model, step = training(device, RESULTS["loss"])
    step = fp.plan(step)
    loss = [step() for _ in range(WARM_CALLS)][-1]
    drawing([loss], model)
    marker = loss.grad_fn.next_functions[0][0].metadata["marker"] = nn.Identity()
    inner = weakref.ref(marker)
    gc.disable()
    try:
        del loss, marker
        assert inner() is None
    finally:
        gc.enable()


def test_an_inner_node_is_pytorchs_own(device):
    def program(plan):
        step = plan(training(device, RESULTS["sum of terms"])[1])
        total, fired = [step() for _ in range(WARM_CALLS)][-1], []
        inner = total.grad_fn.next_functions[0][0]
        inner.register_prehook(lambda gradients: fired.append(len(gradients)))
        return type(total.grad_fn), type(inner), outcome(total.backward), fired

    assert "detach" in compare(program).why_not_skipped


def test_a_step_that_freezes_its_model_again(device):
    def program(plan):
        model, train = training(device, RESULTS["loss"])

        @plan
        def step():
            model.requires_grad_(True)
            loss = train()
            model.requires_grad_(False)
            return loss

        return [step() for _ in range(WARM_CALLS)]

    compare(program)


def test_a_weight_can_be_pruned_once_the_losses_are_dropped(device):
    def program(plan):
        model, step = training(device, RESULTS["loss"])
        step = plan(step)
        for _ in range(WARM_CALLS):
            step()
        model.zero_grad()
        weight = model[0].weight
        weight.data = weight.data[:2].clone()
        weight.square().sum().backward()
        return weight.grad

    compare(program)


def test_a_skipped_call_counts_every_write(device):
    def program(plan):
        total, given = torch.zeros(2, device=device), torch.zeros(2, device=device)
        step = plan(lambda x: (total.add_(1).add_(x.neg_().neg_().neg_()) * 2).relu_())
        results = [step(given) for _ in range(WARM_CALLS)]
        assert_skipped(step)
        return [each._version for each in (total, given, *results)]

    compare(program)


def test_a_skip_that_is_interrupted_once_it_is_sent_has_counted_its_writes(device, monkeypatch):
    def submit_and_interrupt(*arguments):
        submit(*arguments)
        raise KeyboardInterrupt

    total, submit = torch.zeros(2, device=device), Case._submit
    step = fp.plan(lambda: total.add_(1))
    for _ in range(WARM_CALLS):
        step()
    product = (torch.ones_like(total, requires_grad=True) * total).sum()
    monkeypatch.setattr(Case, "_submit", submit_and_interrupt)
    with pytest.raises(KeyboardInterrupt):
        step()
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        product.backward()
