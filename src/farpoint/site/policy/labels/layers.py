"""Rules for the layers and losses of networks, forward and backward."""

import dataclasses
import math

from farpoint.site.policy.labels import rows
from farpoint.site.policy.labels.arithmetic import Results, RuleFunction, each, named
from farpoint.site.policy.labels.call import Call, NoRule
from farpoint.site.policy.labels.flow import LAYER, Axes, broadcast, flow
from farpoint.site.policy.labels.label import Kind
from farpoint.site.policy.labels.view import View, derived
from farpoint.wire.operations import MEAN, NO_REDUCTION, STATISTICS, SUM

_REDUCTIONS = (NO_REDUCTION, MEAN, SUM)
"""Some kernels take any other number as no reduction."""
_SQUEEZING = ("binary_cross_entropy", "binary_cross_entropy_backward")
"""These line their operands up after dropping axes of size 1, which is not broadcasting."""
_PADDING_MASK = 1
_WORKSPACE = "the workspace of mkldnn_rnn_layer is of use to its backward pass only"


def layer(*results: str, **operands: str) -> RuleFunction:
    """A layer whose tensors have these leading axes. Weights have none: any use mixes them."""
    return lambda call: each(call, named(call, **operands), results, LAYER)


def per_record(*results: str, **operands: str) -> RuleFunction:
    """The same for an operation that has no weights."""
    return lambda call: each(call, named(call, **operands), results)


def batch_norm(call: Call) -> Results:
    """Records on the channel axis stay apart, which is how InstanceNorm uses this."""
    source: View = call["input"]
    axes, channel = range(len(source.shape)), (1,)
    training = call.arguments.get("training", not call.family.endswith("no_training"))
    tensors = call.tensors("input", *(STATISTICS if training else ()))
    operands = [(source, axes), *((view, channel) for view in tensors.values())]
    if not training:
        return [
            flow(call, operands, axes, call.shape, LAYER),
            *_unused_statistics(call, list(tensors.values())),
        ]
    weighted = source if source.rows is None else source.but(form=source.form.but(modelled=True))
    statistic = flow(call, [(weighted, axes)], channel, source.shape[1:2])
    for name in call.tensors().keys() & STATISTICS:
        update = dataclasses.replace(call, family="running_statistics", target=call[name])
        running = call[name]
        if running.form.modelled and running.form.weights and statistic.kind is Kind.AGGREGATE:
            # A full batch covers what a short one left, as it does in the weights.
            running = running.but(form=derived(Kind.AGGREGATE, [running]), rows=None)
        terms = [(running, channel), (statistic, channel)]
        call.updates[name] = flow(update, terms, channel, statistic.shape)
    reserve = _unused_statistics(call, [statistic])[2:]
    return [flow(call, operands, axes, call.shape, LAYER), statistic, statistic, *reserve]


def _unused_statistics(call: Call, views: list[View]) -> Results:
    return each(call, [(view, ()) for view in views], [()])[1:]


def batch_norm_backward(call: Call) -> Results:
    axes, channel = range(len(call["input"].shape)), (1,)
    training = call.arguments.get("train", call.arguments.get("update"))
    unused = STATISTICS if training else ("save_mean", "save_invstd", "save_var")
    statistics = call.tensors("grad_out", "input", "reserve", *unused).values()
    operands = [(call["grad_out"], axes), (call["input"], axes)]
    return each(call, [*operands, *((v, channel) for v in statistics)], [axes, channel], LAYER)


def layer_norm(call: Call) -> Results:
    axes = range(len(call["input"].shape) - len(call["normalized_shape"]))
    operands = named(call, input=axes, grad_out=axes, mean=axes, rstd=axes, weight=(), bias=())
    return each(call, operands, [axes, ()] if "grad_out" in call.arguments else [axes], LAYER)


def group_norm(call: Call) -> Results:
    if call["input"].shape[0] != call["N"]:
        raise NoRule
    operands = named(call, input="n", grad_out="n", mean="n", rstd="n", weight="", bias="")
    return each(call, operands, ["n", ""] if "grad_out" in call.arguments else ["n"], LAYER)


def attention(call: Call) -> Results:
    shape = call["query"].shape
    operands: list[tuple[View, Axes]] = [(v, "n") for v in call.tensors("attn_mask").values()]
    if (mask := call["attn_mask"]) is not None:
        operands.append(broadcast(mask, ("n", None, None, None), shape))
    return each(call, operands, ["n"])


def fused_attention(call: Call) -> Results:
    """The fast paths of `nn.MultiheadAttention` and `nn.TransformerEncoderLayer` in evaluation."""
    batched = {"src", "query", "key", "value"}
    if call["mask"] is not None and (
        call["mask_type"] == _PADDING_MASK or len(call["mask"].shape) > 2
    ):
        batched.add("mask")
    operands = [(view, "n" if name in batched else "") for name, view in call.tensors().items()]
    return each(call, operands, ["n"], LAYER)


def _batch_second_last(view: View) -> Axes:
    return [None] * (len(view.shape) - 2) + ["n"]


def lstm(call: Call) -> Results:
    """The workspace is opaque, so it is sealed, but it keeps its rows for `lstm_backward`."""
    operands = [
        (view, () if name.startswith("weight") else _batch_second_last(view))
        for name, view in call.tensors().items()
    ]
    state = _batch_second_last(call["hx_"])
    output, hidden, cell = each(
        dataclasses.replace(call, shapes=call.shapes[:3]), operands, [(None, "n"), state], LAYER
    )
    workspace = output
    if output is not None and output.factor:
        workspace = View(derived(Kind.SEALED, [output], cause=_WORKSPACE), (), output.rows)
    return [output, hidden, cell, workspace and workspace.but(even=())]


def lstm_backward(call: Call) -> Results:
    operands = [
        (view, () if name.startswith("weight") else _batch_second_last(view))
        for name, view in call.tensors("workspace").items()
    ]
    workspace, output = call["workspace"], call["output"]
    if workspace.form.cause == _WORKSPACE and workspace.rows and output.factor:
        if call.trace.holds(rows.same_order, workspace.rows, output.rows):
            workspace = View(derived(Kind.AGGREGATE, [workspace]), workspace.shape)
    elif output.factor:
        raise NoRule
    state = _batch_second_last(call["hx_"])
    results: list[Axes] = [(None, "n"), (), (), (), (), state]
    return each(call, [*operands, (workspace, ())], results, LAYER)


def embedding(call: Call) -> Results:
    axes = range(len(call["indices"].shape))
    operands = named(call, indices=axes, grad_output=axes, weight=())
    return each(call, operands, [() if "grad_output" in call.arguments else axes], LAYER)


def pointwise_loss(call: Call) -> Results:
    shape = call["self"].shape
    axes = range(len(shape))
    kept = "grad_output" in call.arguments or call["reduction"] == NO_REDUCTION
    if call["reduction"] not in _REDUCTIONS:
        raise NoRule
    if call.family in _SQUEEZING and any(
        view.shape != shape and math.prod(view.shape) > 1
        for view in call.tensors("weight").values()
    ):
        raise NoRule
    operands = [broadcast(view, axes, shape) for view in call.tensors().values()]
    return each(call, operands, [axes if kept else ()])


def class_loss(call: Call) -> Results:
    """Scores have a class axis after the batch's. Class weights are looked up, so they mix."""
    batch = "n" if len(call["self"].shape) > 1 else ""
    losses = batch if call["reduction"] == NO_REDUCTION else ""
    if call["reduction"] not in _REDUCTIONS:
        raise NoRule
    operands = named(call, self=batch, target=batch, grad_output=losses, weight="", total_weight="")
    return each(call, operands, [batch] if "grad_output" in call.arguments else [losses, ""])
