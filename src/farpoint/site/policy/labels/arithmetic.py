"""Rules for factories, elementwise operations, reductions, products, layers and losses."""

import dataclasses
import math
from collections.abc import Callable, Sequence

from farpoint.site.policy.labels import extremes, groups, masks, pooling, terms, uneven
from farpoint.site.policy.labels.batches import keeps_rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.flow import (
    Axes,
    blurred,
    broadcast,
    flow,
    guess,
    on_either_axis,
    summed,
)
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import OPEN, Kind, Role
from farpoint.site.policy.labels.masks import IMAGE_ELEMENTS_MIN, Operands
from farpoint.site.policy.labels.view import View, scattered
from farpoint.wire.operations import MEAN, STATISTICS, SUM

Results = Sequence[View | None]
RuleFunction = Callable[[RuleCall], Results]

RECORDS_PER_CLASS_MIN = 2
"""With fewer for each distinct value, `unique` lists the records' values, not their classes."""
CLASSES_MAX = 256
_MOVES = frozenset({"flip", "roll", "constant_pad_nd", "repeat"})


def each(call: RuleCall, operands: Operands, axes: Axes, role: Role | None = None) -> Results:
    return [None if s is None else flow(call, operands, axes, s, role) for s in call.shapes]


def without_rule(call: RuleCall, role: Role | None = Role.DATA) -> Results:
    """Keeps records apart, which is right for all that works within each record."""
    views = call.tensors()
    role = None if call.family in _MOVES else role
    results = [None if s is None else guess(call, views, s, role) for s in call.shapes]
    if call.arguments.keys() & {"dim", "dims", "pad"} and not _crosses_records(call):
        return results
    # It may have moved values from one row to another.
    return [view and blurred(call, view) for view in results]


def moving_axes(call: RuleCall) -> Results:
    """Operations that have no rule, and may put the records on another axis."""
    return [view and on_either_axis(call, view) for view in without_rule(call)]


def matrices(call: RuleCall) -> Results:
    """A matrix's rows may be a result's columns, but a batch of matrices stays in order."""
    views = call.tensors()
    batch_axes = max(len(view.shape) for view in views) - 2
    is_batch = all(
        factor.axis < batch_axes == len(view.shape) - 2 for view in views for factor in view.factors
    )
    return without_rule(call) if is_batch else moving_axes(call)


def _crosses_records(call: RuleCall) -> bool:
    if call.family == "renorm":  # It works along every axis but the one that it names.
        return any({f.axis} != call.axes(len(v.shape)) for v in call.tensors() for f in v.factors)
    return any(f.axis in call.axes(len(v.shape)) for v in call.tensors() for f in v.factors)


def layer(*summing: int) -> RuleFunction:
    """Works on each record of a batch. These results, its weights' gradients, sum over them."""

    def rule(call: RuleCall) -> Results:
        views = call.tensors()
        results = [
            None if s is None else (summed if at in summing else guess)(call, views, s, Role.DATA)
            for at, s in enumerate(call.shapes)
        ]
        parameters = [call.arguments.get(name) for name in ("weight", "bias")]
        is_by_element = call.family.startswith(masks.WEIGHTED)
        if not is_by_element and any(isinstance(it, View) and it.factors for it in parameters):
            results = [view and on_either_axis(call, view) for view in results]
        return results if keeps_rows(call) else [view and blurred(call, view) for view in results]

    return rule


def convolution_gradient(call: RuleCall) -> Results:
    """An input channel may be a dummy column, as in a class-conditional network."""
    found = list(layer(1, 2)(call))
    if (weights := found[1]) is not None:
        source: View = call["input"]
        names = ["record", "channel", *range(len(source.shape) - 2)]
        axes = ["channel"] if call["transposed"] else ["output", "channel"]
        axis = terms.rare_axis(call, [(source, names)], axes, weights)
        if axis is not None:
            of_weights = dataclasses.replace(call, shapes=[weights.shape])
            found[1] = _in_rows(of_weights, call.tensors(), [axis])
    return found


def constant(call: RuleCall) -> Results:
    """Autograd starts from `ones_like(loss)`, which is how a site knows gradients."""
    if call.family == "ones_like" and call["memory_format"] and call["self"].elements == 1:
        loss = pooling.ripened(call["self"])
        if loss.form.sources:
            return [loss.with_form(role=Role.GRADIENT)]
    # Autograd fills in a missing gradient with zeros, which must not pass for fresh weights.
    is_gradient = call.family == "zeros_like" and call["self"].role is Role.GRADIENT
    return [View(OPEN.form.but(role=Role.GRADIENT) if is_gradient else OPEN.form, call.shape)]


def noise(call: RuleCall) -> Results:
    """Independent draws. Tensors other than the one that gives the shape are parameters."""
    drawn_from_self = call.family in ("poisson", "native_dropout") or (
        call.family == "bernoulli" and "p" not in call.arguments
    )
    views = call.tensors() if drawn_from_self else call.tensors("self")
    return _pointwise(call, [*views, View(OPEN.form.but(role=Role.NOISE), ())])


def sample(call: RuleCall) -> Results:
    """Row numbers that were drawn by weights on all the records, as a sampler reads them."""
    weights: View = call["self"]
    axes = [*range(len(weights.shape) - 1), "drawn"]
    drawn = View(OPEN.form.but(role=Role.NOISE), ())
    return each(call, [(weights, range(len(axes))), (drawn, ())], axes, Role.DATA)


def _pointwise(call: RuleCall, views: Sequence[View]) -> Results:
    if call.family in uneven.ADDING and (total := uneven.added(call, views)):
        return [total]
    if call.family == "add" and (by_group := groups.added(call, views)):
        return [by_group]
    axes = range(len(call.shape))
    results = each(call, [broadcast(view, axes) for view in views], axes)
    if not masks.is_repeated_column(views):
        return results
    return [
        view.with_form(role=Role.COLUMN)
        if view and len(view.factors) == 1 and view.elements > view.factors[0].length
        else view
        for view in results
    ]


def elementwise(call: RuleCall) -> Results:
    return _pointwise(call, call.tensors())


def multiply_add(call: RuleCall) -> Results:
    """`addcmul` and `addcdiv`, either of whose factors may be a mask."""
    views, factors = call.tensors(), [call["tensor1"], call["tensor2"]]
    if any(view.role in pooling.TRAINING for view in views) or not any(f.rows for f in factors):
        return _pointwise(call, views)
    [term] = _pointwise(dataclasses.replace(call, family="mul"), factors)
    assert term is not None
    return _pointwise(call, [*call.tensors("tensor1", "tensor2"), term])


def diagonal(call: RuleCall) -> Results:
    """`diag_embed`: what lay along the last axis lies along both new ones."""
    source: View = call["self"]
    [result] = without_rule(call)
    if result is None or all(f.axis != len(source.shape) - 1 for f in source.factors):
        return [result]
    axes = [call.arguments.get(name, usual) for name, usual in (("dim1", -2), ("dim2", -1))]
    factors = [Factor(axis % len(call.shape), 1, call.shape[axis]) for axis in axes]
    return [result.with_form(blended=True).but(factors=tuple(factors))]


def overwrite(call: RuleCall) -> Results:
    """`copy_` and `fill_`, whose results owe nothing to `self`."""
    return _pointwise(call, call.tensors("self"))


def reduction(call: RuleCall, adds: bool = False) -> Results:
    source: View = call["self"]
    every, gone = range(len(source.shape)), call.axes(len(source.shape))
    axes = [None if axis in gone else axis for axis in every]
    if not call.arguments.get("keepdim"):
        axes = [axis for axis in axes if axis is not None]
    if call.shape != tuple(1 if axis is None else source.shape[axis] for axis in axes):
        return without_rule(call)  # An empty `dim` means no axis to `any` and `all`.
    if source.form.by_group and source.factors and source.elements == math.prod(call.shape):
        # One record's term of sums by group, summed over its batch of one.
        results = each(call, [(source, every)], axes, Role.SUMMARY)
        return [view and view.with_form(by_group=True) for view in results]
    operands = [(source, every)]
    results = each(call, operands, axes, Role.SUMMARY)
    return [view and _by_terms(call, operands, axes, view) for view in results] if adds else results


def summation(call: RuleCall) -> Results:
    """A reduction in which a record shows only by how its terms differ from a constant."""
    return reduction(call, adds=True)


def _by_terms(call: RuleCall, operands: Operands, axes: Axes, result: View) -> View:
    axis = terms.rare_axis(call, operands, axes, result)
    if axis is None:
        return terms.judged(call, operands, axes, result)
    return _in_rows(call, [view for view, _ in operands], [axis])


def _in_rows(call: RuleCall, views: Sequence[View], axes: Sequence[int]) -> View:
    """A gradient whose rows along the first of these axes have too few records."""
    found = scattered(call.trace, guess(call, views, call.shape, Role.DATA), axes, call.name)
    cause = f"{call.name}, which gives some records a row that too few others share,"
    return found.with_form(cause=cause, table_rows=call.shape[axes[0]])


def extreme(call: RuleCall) -> Results:
    """A batch's largest or middle value may leave, but not a whole record's worth of them."""
    source: View = call["self"]
    if call.arguments.get("other") is not None:
        return elementwise(call)
    results = reduction(call)
    axes = call.axes(len(source.shape))
    if results[0] is None or results[0].factors:
        return results
    if not extremes.keeps_positions(call, source, axes):
        return [view and extremes.of_channels(call, source, axes, view) for view in results]
    return [extremes.picked(call, source, call.shape)] * len(results)


def norm(call: RuleCall) -> Results:
    """One of infinite order is an extreme."""
    source: View = call["self"]
    order = call.arguments.get("ord", call.arguments.get("p"))
    is_wide = extremes.is_wide(source, call.axes(len(source.shape)))
    is_extreme = is_wide and order is not None and call.trace.ask(math.isinf, order)
    return extreme(call) if is_extreme else summation(call)


def total(call: RuleCall) -> Results:
    """Histograms and the like, in which every element is counted."""
    return [
        None if s is None else summed(call, call.tensors(), s, Role.SUMMARY) for s in call.shapes
    ]


def least_squares(call: RuleCall) -> Results:
    design: View = call["self"]
    fits_records = [factor.axis for factor in design.factors] == [0] and len(design.shape) == 2
    if not fits_records:
        return without_rule(call)
    # A column that few records have gets their mean.
    operands = [(design, "ki"), (call["b"], "kj"[: len(call["b"].shape)])]
    normal = dataclasses.replace(call, family="mm")
    solution = flow(normal, operands, "ij"[: len(call.shape)], call.shape, Role.SUMMARY)
    return [solution, *total(call)[1:]]


def unique(call: RuleCall) -> Results:
    """The classes and their counts are aggregates. The inverse has a value for each record."""
    source: View = call["self"]
    results = list(without_rule(call, Role.SUMMARY))
    if math.prod(call.shape) <= min(CLASSES_MAX, source.form.support // RECORDS_PER_CLASS_MIN):
        results[::2] = total(call)[::2]
    return [_renumbered(source, view) if at == 1 else view for at, view in enumerate(results)]


def _renumbered(source: View, view: View | None) -> View | None:
    """Raw classes under other numbers may still be an index."""
    is_raw = view and view.factors and view.shape == source.shape and source.role is Role.RAW
    return view.with_form(role=Role.RAW) if view and is_raw else view


def buckets(call: RuleCall) -> Results:
    return [_renumbered(call["self"], view) for view in without_rule(call)]


def scan(call: RuleCall) -> Results:
    """Softmax, cumulative sums and their gradients."""
    if not _crosses_records(call):
        return without_rule(call, Role.SUMMARY if "cum" in call.family else Role.DATA)
    results = without_rule(call, Role.SUMMARY)
    return [view.with_form(blended=True) if view and view.factors else view for view in results]


def ranks(call: RuleCall) -> Results:
    """`searchsorted`. A rank among records depends on them all, and in one scan it is a place."""
    ordered: View = call["sorted_sequence"]
    is_image = ordered.kind is Kind.PARTIAL and ordered.elements >= IMAGE_ELEMENTS_MIN
    [result] = without_rule(call, Role.POSITIONS if is_image else Role.DATA)
    if isinstance(call["self"], View):
        result = _renumbered(call["self"], result)
    is_ranked = ordered.kind is Kind.AGGREGATE or any(
        factor.axis == len(ordered.shape) - 1 for factor in ordered.factors
    )
    return [result.with_form(blended=True) if result and result.factors and is_ranked else result]


def sort(call: RuleCall) -> Results:
    values, positions = without_rule(call)
    if values and values.role is Role.DATA and (_crosses_records(call) or not values.factors):
        values = extremes.ranked(call, call["self"], values.with_form(role=Role.SORTED))
    return [values, positions]


def product(result: str, **factors: str) -> RuleFunction:
    """A product written as for `einsum`. Any other operand is a bias."""

    def rule(call: RuleCall) -> Results:
        operands: list[tuple[View, str]] = [(call[name], axes) for name, axes in factors.items()]
        found = flow(call, operands, result, call.shape, Role.DATA)
        for view, names in operands:
            free = [result.index(names[axis]) for axis in view.varying if names[axis] in result]
            # A row of a chosen matrix, such as a graph's, may pick a few records.
            is_chosen = found.role is Role.SUMMARY and view.kind is Kind.OPEN
            if free and (is_chosen or groups.is_table_lookup(call, view, found, free)):
                picked = guess(call, [view for view, _ in operands], call.shape, Role.DATA)
                found = scattered(call.trace, picked, free, call.name)
        found = _by_terms(call, operands, result, found)
        if found.kind is Kind.PARTIAL and all(
            view.rows and view.role is not Role.WEIGHTS for view, _ in operands
        ):
            # It may sum over one record's parts, as the update of a codebook does.
            found = found.with_form(role=Role.SUMMARY) if found.role is Role.DATA else found
        if not (biases := call.tensors(*factors)):
            return [found]
        # A layer's bias is not a term of a running total, but the target of `addmm_` is.
        adding = dataclasses.replace(call, family="add" if call.name.endswith("_") else "")
        return _pointwise(adding, [found, *biases])

    return rule


def trilinear(call: RuleCall) -> Results:
    """`nn.Bilinear` and its gradients: each factor lacks the axes that it is expanded along."""
    every = range(len(call["i1"].shape) + len(call["expand1"]))

    def without(argument: str) -> Axes:
        gone = {dim % len(every) for dim in call[argument]}
        return [axis for axis in every if axis not in gone]

    operands = [(call[f"i{number}"], without(f"expand{number}")) for number in (1, 2, 3)]
    found = flow(call, operands, without("sumdim"), call.shape, Role.DATA)
    return [_by_terms(call, operands, without("sumdim"), found)]


def distances(call: RuleCall) -> Results:
    """From each point `p` to each point `r`, or the gradient for the first points."""
    batch = list(range(len(call.shape) - 2))
    operands = [
        broadcast(call["x1"], [*batch, "p", None]),
        broadcast(call["x2"], [*batch, "r", None]),
    ]
    operands += [(view, [*batch, "p", "r"]) for view in call.tensors("x1", "x2")]
    axes = [*batch, "p"] if "cdist" in call.arguments else [*batch, "p", "r"]
    return each(call, operands, axes, Role.DATA)


def batch_norm(call: RuleCall) -> Results:
    """Records on the channel axis stay apart, which is how InstanceNorm uses this."""
    source = groups.as_features(call["input"])
    axes, channel = range(len(source.shape)), (1,)
    operands = [(source, axes), *((view, channel) for view in call.tensors("input"))]
    is_training = call.arguments.get("training", not call.family.endswith("no_training"))
    if is_training and source.form.sources:
        # Running statistics take in a batch as weights take in its gradient.
        term = summed(call, [source], source.shape[1:2]).with_form(role=Role.GRADIENT)
        for name in STATISTICS:
            if (running := call.arguments.get(name)) is not None:
                call.updates[name] = pooling.added(call, [running, term], term.shape, Role.WEIGHTS)
    statistics = [
        None if shape is None else flow(call, operands, channel[: len(shape)], shape, Role.DATA)
        for shape in call.shapes[1:]
    ]
    result = flow(call, operands, axes, call.shape, Role.DATA)
    return [_normalised(call, result) if is_training else result, *statistics]


def batch_norm_backward(call: RuleCall) -> Results:
    axes, channel = range(len(call["input"].shape)), (1,)
    operands: list[tuple[View, Axes]] = [(call["grad_out"], axes), (call["input"], axes)]
    operands += [(view, channel) for view in call.tensors("grad_out", "input", "reserve")]
    first, *others = [
        None if shape is None else flow(call, operands, channel if at else axes, shape)
        for at, shape in enumerate(call.shapes)
    ]
    return [first and _normalised(call, first), *others]


def _normalised(call: RuleCall, view: View) -> View:
    """A batch's statistics reach each of its rows, and those of a few records are no aggregate."""
    is_few = view.form.support < view.form.min_records
    return blurred(call, view) if is_few and any(f.axis != 1 for f in view.factors) else view


def loss(call: RuleCall) -> Results:
    """A class loss's second result is the total weight of its targets."""
    views = masks.unignored(call)
    if call["reduction"] in (MEAN, SUM):
        return [summed(call, views, call.shape, Role.SUMMARY), *total(call)[1:]]
    result = guess(call, views, call.shape, Role.SUMMARY)
    weights = call.arguments.get("weight")
    is_by_class = weights is not None and weights.factors and call.family not in masks.WEIGHTED
    return [blurred(call, result) if is_by_class else result, *total(call)[1:]]


def broadcasting(rule: RuleFunction, role: Role) -> RuleFunction:
    """A rule that takes the records' axes from one operand, for a kernel that broadcasts them."""

    def broadcasting_rule(call: RuleCall) -> Results:
        views, axes = call.tensors(), range(len(call.shape))
        records = [view for view in views if view.factors]
        if not axes or all(
            len(view.shape) == len(axes) and view.factors == records[0].factors for view in records
        ):
            return rule(call)
        return each(call, [broadcast(view, axes) for view in views], axes, role)

    return broadcasting_rule


def transposed(call: RuleCall) -> Results:
    """Copies whose axes are in another order."""
    source: View = call["self"]
    count = len(source.shape)
    order = list(range(count))
    if call.family == "permute_copy":
        order = [dim % count for dim in call["dims"]]
    elif count > 1 and call.arguments.get("k", 1) % 2:
        named = call.arguments.get("dim0", 0), call.arguments.get("dim1", 1)
        one, other = call.arguments.get("dims", named)
        order[one], order[other] = order[other], order[one]
    moved = flow(call, [(source, range(count))], order, call.shape)
    is_flipped = call.family == "rot90" and _crosses_records(call)
    return [blurred(call, moved) if is_flipped else moved]


def fused_update(call: RuleCall) -> Results:
    """One parameter's share of a fused optimizer step: any tensor may be folded into any other."""
    update = dataclasses.replace(call, family="add")
    folded = flow(update, [(view, ()) for view in call.tensors()], (), call.shape)
    gradient = call["grads"]
    call.updates |= dict.fromkeys(call.arguments, folded) | {"grads": gradient}
    return [folded]
