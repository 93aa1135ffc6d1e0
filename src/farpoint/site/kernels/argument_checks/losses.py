"""Losses, whose backward kernels trust that the forward pass checked the targets."""

import torch

from farpoint.site.kernels.argument_checks.arguments import (
    INDEX_TYPES,
    LOW_PRECISION_TYPES,
    Arguments,
    ValueCheck,
    rule,
)
from farpoint.wire import allow_list
from farpoint.wire.operations import NO_REDUCTION


@rule(" ".join(allow_list.LOSSES))
def _reduction(a: Arguments) -> None:
    a.between("reduction", 0, 2)
    if a.grad_output is not None:
        a.typed("self", "float32", "float64", *LOW_PRECISION_TYPES)


def _gradient_fits(a: Arguments, unreduced_elements: int) -> None:
    a.sized("grad_output", unreduced_elements if a.reduction == NO_REDUCTION else 1)


@rule("nll_loss_forward nll_loss_backward nll_loss2d_forward nll_loss2d_backward")
def _negative_log_likelihood(a: Arguments) -> ValueCheck | None:
    shape = a.self.shape
    a.ranked("self", *((4,) if "2d" in a.operation else (1, 2)))
    if len(shape) == 1:
        a.sized("target", 1)
    else:
        a.shaped("target", shape[:1] + shape[2:])
    classes = shape[min(len(shape) - 1, 1)]
    a.sized("weight", classes)
    a.sized("total_weight", 1)
    _gradient_fits(a, a.target.elements)
    if a.grad_output is None or not a.target.elements:
        return None

    def check(call: Arguments) -> None:
        least, most = torch.aminmax(call.target)
        if least.item() < 0 or most.item() >= classes:
            used = call.target[call.target.long() != a.ignore_index]
            Arguments(a.operation, {"target": used}).values_between("target", 0, classes - 1)

    return check


@rule("multi_margin_loss_backward")
def _multi_margin(a: Arguments) -> None:
    _gradient_fits(a, a.target.elements)


@rule("multilabel_margin_loss_forward multilabel_margin_loss_backward")
def _multilabel_margin(a: Arguments) -> ValueCheck:
    a.ranked("self", 0, 1, 2)
    a.sized("target is_target", a.self.elements)
    _gradient_fits(a, a.self.shape[0] if len(a.self.shape) == 2 else 1)
    last = a.self.shape[-1] - 1 if a.self.shape else 0
    return lambda call: call.values_between("target", -1, last)


@rule("_ctc_loss _ctc_loss_backward")
def _connectionist_temporal(a: Arguments) -> ValueCheck:
    a.ranked("log_probs log_alpha", 3)
    a.not_empty("log_probs")
    a.ranked("targets", 1, 2)
    a.typed("targets", *INDEX_TYPES)
    steps, batch, classes = a.log_probs.shape
    a.between("blank", 0, classes - 1)
    a.shaped("grad neg_log_likelihood", (batch,))
    padded = len(a.targets.shape) == 2
    a.require(padded or a.targets.is_contiguous(), "concatenated targets must be contiguous")
    a.require(not padded or a.targets.shape[0] == batch, "targets must have a row for each input")

    def check(call: Arguments) -> None:
        inputs, targets = (torch.as_tensor(x) for x in (call.input_lengths, call.target_lengths))
        lengths = Arguments(a.operation, {"input_lengths": inputs, "target_lengths": targets})
        lengths.sized("input_lengths target_lengths", batch)
        lengths.values_between("input_lengths", 0, steps)
        lengths.values_between("target_lengths", 0, call.targets.shape[-1])
        if padded:
            used = call.targets[torch.arange(call.targets.shape[1]) < targets.reshape(-1, 1)]
        else:
            total = int(targets.sum())
            a.require(total <= len(call.targets), "target_lengths add up to more than the targets")
            used = call.targets[:total]
        Arguments(a.operation, {"targets": used}).values_between("targets", 0, classes - 1)
        if call.log_alpha is not None:
            fits = call.log_alpha.shape == (batch, steps, 2 * int(targets.max()) + 1)
            a.require(fits, "log_alpha is not that of these inputs")

    return check
