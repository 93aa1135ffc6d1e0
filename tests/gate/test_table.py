"""Every row of the table against its kernel, on calls from PyTorch's own test samples.

Axis 0 of the operands is declared to hold records. Where the rule then claims to know the result,
the kernel must bear it out when the records are reordered, and when one is changed.
"""

import collections
import contextlib

import pytest
import torch

from farpoint.site.policy.labels import OPEN, Kind, Label, Source, rule_for, table
from farpoint.site.policy.labels.label import Form, Tiling
from farpoint.site.policy.labels.rows import Rows
from farpoint.wire.operations import lookup
from farpoint.wire.tensors import layout_of
from tests.operations.calls import tensors_in
from tests.operations.harvest import harvest_calls

SOURCES = frozenset([Source("ward", 2)])
RECORDS_MAX = 20
ORDERED = (
    "cumsum cumprod logcumsumexp _logcumsumexp sort nonzero argmax argmin kthvalue median "
    "nanmedian gather scatter scatter_add scatter_reduce _unsafe_index_put _index_put_impl"
)
"""Their results depend on the records' order, or their samples index along axis 0."""
UNBATCHED = (
    "convolution nll_loss_forward multi_margin_loss_backward multilabel_margin_loss_forward "
    "multilabel_margin_loss_backward glu_backward histogram embedding_dense_backward "
    "_embedding_bag_dense_backward mkldnn_rnn_layer mkldnn_rnn_layer_backward "
    "_weight_norm_interface _weight_norm_interface_backward"
)
"""In some samples axis 0 is a weight's, a sequence's or the classes'."""
FAMILIES = table.RULES.keys() - {*ORDERED.split(), *UNBATCHED.split()}
RELATIVE = ("softmax", "batch_norm")
"""Their rows depend on the whole batch."""


@pytest.fixture(scope="module")
def all_calls():
    with torch.random.fork_rng(devices=[]):
        found = harvest_calls(6, 4, (torch.float32,))[0]
    return [
        call.map_tensors(lambda tensor: tensor.clone(memory_format=torch.contiguous_format))
        for name, variants in found.items()
        if not lookup(name).random and "empty" not in name
        for call in variants
    ]


@pytest.fixture(scope="module")
def calls(all_calls):
    return [
        call
        for call in all_calls
        if table.family_of(lookup(call.name).packet) in FAMILIES and may_have_records_first(call)
    ]


def may_have_records_first(call):
    """In other samples of these families, axis 0 is the classes', or an index counts along it."""
    packet, given = lookup(call.name).packet, call.arguments
    if packet in ("multi_margin_loss", "nll_loss_backward"):
        return given["self"].dim() > 1
    if packet in ("index_add", "index_add_"):
        return given["dim"] % max(given["self"].dim(), 1) != 0
    return packet != "_embedding_bag_backward"


def placements(call):
    """Records on axis 0 of every operand that has an axis of that size, so that none is a mask."""
    tensors = tensors_in(call.arguments)
    for size in {len(tensor) for tensor in tensors if tensor.dim() and tensor.numel()}:
        chosen = [index for index, tensor in enumerate(tensors) if size in tensor.shape]
        is_first = all(tensors[at].shape[0] == size not in tensors[at].shape[1:] for at in chosen)
        if 2 <= size <= RECORDS_MAX and is_first and all(tensors[at].numel() for at in chosen):
            yield tuple(chosen), 0


def outcome(call, chosen, axis, order, sources=SOURCES):
    """Each written or new tensor with its label, when position `i` holds record `order[i]`."""
    call = call.map_tensors(torch.clone)
    tensors = tensors_in(call.arguments)
    labels = [OPEN] * len(tensors)
    for index in chosen:
        tensor = tensors[index].copy_(tensors[index].index_select(axis, torch.tensor(order)))
        tiling = Tiling(tensor.stride(axis) * tensor.element_size(), len(order))
        form = Form(Kind.RECORDS, sources, support=len(order), tiling=tiling)
        labels[index] = Label(form, Rows(tuple(order)))
    kernel, _, scalars = call.prepare()
    sizes = [layout.span_bytes for layout in kernel.operands]
    returned = call.run()
    results = [None if any(r is t for t in tensors) else r for r in returned]
    if not kernel.operation.shapes_depend_on_values(kernel.signature.arguments, kernel.operands):
        kernel = call.prepare(tuple(None if r is None else layout_of(r) for r in results))[0]
    labels = rule_for(kernel).apply(labels, [0] * len(sizes), sizes, scalars, tensors)
    made = [tensors[index] for index in kernel.written] + [r for r in results if r is not None]
    return list(zip(made, labels, strict=False))


def by_record(tensor, label):
    """The values in each record's rows. Rows of several or unknown records are left out."""
    period, count = label.form.tiling.period_bytes // tensor.element_size(), label.form.tiling.count
    flat = tensor.as_strided((tensor.numel(),), (1,))
    rows = flat.view(-1, count, period).unbind(1)
    if len(label.rows.entries) != count or label.rows.also:
        return {}
    pairs = zip(label.rows.entries, rows, strict=True)
    return {entry: row for entry, row in pairs if isinstance(entry, int)}


def same(a, b):
    return a.shape == b.shape and torch.allclose(a + 0.0, b + 0.0, 1e-2, 1e-3, equal_nan=True)


def contradictions(call, chosen, axis, confirmed):
    size = tensors_in(call.arguments)[chosen[0]].shape[axis]
    straight = list(range(size))
    first = outcome(call, chosen, axis, straight)
    variants = [[*straight[1:], 0]]
    if not any(word in call.name for word in RELATIVE):
        variants.append([1, *straight[1:]])
    for order in variants:
        for (a, a_label), (b, b_label) in zip(
            first, outcome(call, chosen, axis, order), strict=False
        ):
            kinds = {a_label.form.kind, b_label.form.kind}
            if kinds == {Kind.OPEN} or (kinds == {Kind.AGGREGATE} and 0 in order):
                is_right = same(a, b) or "index" in call.name
            elif kinds == {Kind.RECORDS} and not a_label.form.peers:
                left, right = by_record(a, a_label), by_record(b, b_label)
                is_right = all(same(left[key], right[key]) for key in left.keys() & right.keys())
            else:
                continue
            confirmed[table.family_of(lookup(call.name).packet)] += 1
            if not is_right:
                yield f"{call} with records on axis {axis} of {chosen}: {a_label.form.kind}"


def test_kernels_bear_out_their_rules(calls):
    confirmed, wrong = collections.Counter(), []
    for call in calls:
        for chosen, axis in placements(call):
            try:
                wrong += contradictions(call, chosen, axis, confirmed)
            except (RuntimeError, IndexError):
                continue  # Reordering made the operands invalid.
    print(confirmed.total(), "results of", len(confirmed), "of", len(table.RULES), "families")
    assert not wrong, "\n".join(wrong)
    assert len(confirmed) > 0.65 * len(FAMILIES)


def unnamed_changes(call, operand, axis, size):
    """Says of each result that changes with record 0 whether it does so where that is not named."""
    too_few = frozenset([Source("ward", RECORDS_MAX + 1)])
    orders = list(range(size)), [1, *range(1, size)]
    first, second = (outcome(call, (operand,), axis, order, too_few) for order in orders)
    for (a, label), (b, _) in zip(first, second, strict=False):
        if a.shape != b.shape or same(a, b):
            continue
        if not label.rows or 0 not in label.rows.held:
            yield True
        elif label.form.tiling and not label.form.peers:
            left, right = by_record(a, label), by_record(b, label)
            yield any(not same(left[record], right[record]) for record in left.keys() - {0})


def test_every_row_names_the_records_that_change_it_on_whatever_axis_they_lie(all_calls):
    verdicts = collections.defaultdict(list)
    for call in all_calls:
        for operand, tensor in enumerate(tensors_in(call.arguments)):
            for axis, size in enumerate(tensor.shape):
                if tensor.is_floating_point() and tensor.numel() and 2 <= size <= RECORDS_MAX:
                    with contextlib.suppress(RuntimeError, IndexError):
                        verdicts[call.name] += unnamed_changes(call, operand, axis, size)
    assert not [name for name, found in verdicts.items() if any(found)]
    assert sum(map(len, verdicts.values())) > 5000
