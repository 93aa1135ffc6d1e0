"""Rules for factories, elementwise operations, reductions, scans and products."""

from collections.abc import Callable, Sequence

from farpoint.site.policy.labels.call import Call, NoRule
from farpoint.site.policy.labels.flow import LAYER, PLAIN, Axes, Manner, Operands, broadcast, flow
from farpoint.site.policy.labels.label import OPEN, ZEROS, Kind
from farpoint.site.policy.labels.view import View, sealed, whole_axes

Results = Sequence[View | None]
RuleFunction = Callable[[Call], Results]

NORM_ORDER_MAX = 2
"""Higher orders approach the largest element."""


def each(call: Call, operands: Operands, axes: Sequence[Axes], manner: Manner = PLAIN) -> Results:
    """The results, given the axes of each. The last axes stand for all that follow."""
    return [
        None if shape is None else flow(call, operands, axes[min(i, len(axes) - 1)], shape, manner)
        for i, shape in enumerate(call.shapes)
    ]


def named(call: Call, **axes: Axes) -> Operands:
    """Every tensor argument. Records are sealed if the rule did not expect one of them."""
    tensors = call.tensors()
    if not tensors.keys() <= axes.keys():
        raise NoRule
    return [(view, axes[name]) for name, view in tensors.items()]


def without_rule(call: Call) -> Results:
    """Any element may depend on any other."""
    reason = "has no rule for records. Write it with other operations"
    return each(call, [(view, ()) for view in call.tensors().values()], [()], Manner(reason=reason))


def zeros(call: Call) -> Results:
    """Sites fill new memory with zeros, so `empty` belongs here too."""
    return [View(ZEROS, call.shape)]


def constant(call: Call) -> Results:
    return [View(OPEN.form, call.shape, even=whole_axes(call.shape))]


def noise(call: Call) -> Results:
    """Independent draws. Tensors other than the one that gives the shape are parameters."""
    drawn_from_self = call.family in ("poisson", "native_dropout") or (
        call.family == "bernoulli" and "p" not in call.arguments
    )
    operands = call.tensors() if drawn_from_self else call.tensors("self")
    source = View(OPEN.form.but(noisy=True), call.shape, even=whole_axes(call.shape))
    return _pointwise(call, [*operands.values(), source])


def _pointwise(call: Call, views: Sequence[View], manner: Manner = PLAIN) -> Results:
    axes = range(len(call.shape))
    return each(call, [broadcast(view, axes, call.shape) for view in views], [axes], manner)


def elementwise(call: Call) -> Results:
    if isinstance(scalars := call.arguments.get("scalars"), View) and scalars.kind is not Kind.OPEN:
        # It holds a number for each tensor of a `_foreach_` call, not for each element.
        raise NoRule
    return _pointwise(call, list(call.tensors().values()))


def overwrite(call: Call) -> Results:
    """`copy_` and `fill_`, whose results owe nothing to `self`."""
    return _pointwise(call, list(call.tensors("self").values()))


def lookup(name: str) -> RuleFunction:
    """Elementwise in this argument, whose values are looked up in the other."""

    def rule(call: Call) -> Results:
        axes = range(len(call.shape))
        return each(
            call, [(v, axes if n == name else ()) for n, v in call.tensors().items()], [axes]
        )

    return rule


def _reduce(call: Call, manner: Manner) -> Results:
    shape, dim = call["self"].shape, call.arguments.get("dim")
    dims = [dim] if isinstance(dim, int) else dim or range(len(shape))
    gone = {call.axis(item, len(shape)) for item in dims}
    axes = all_but(len(shape), list(gone))
    if not call.arguments.get("keepdim"):
        axes = [axis for axis in axes if axis is not None]
    # An empty `dim` means every axis to most kernels, but none to `any` and `all`.
    if call.shape != tuple(shape[axis] if isinstance(axis, int) else 1 for axis in axes):
        raise NoRule
    return each(call, named(call, self=range(len(shape))), [axes], manner)


def reduction(call: Call) -> Results:
    return _reduce(call, PLAIN)


def selection(call: Call) -> Results:
    return _reduce(call, Manner(picks=True))


def norm(call: Call) -> Results:
    order = call.arguments.get("ord", call.arguments.get("p"))
    return _reduce(call, Manner(picks=not call.trace.ask(_is_low_order, order)))


def _is_low_order(order: float | None) -> bool:
    return order is None or 0 <= order <= NORM_ORDER_MAX


def histogram(call: Call) -> Results:
    return each(call, named(call, self=range(len(call["self"].shape))), [()])


def scan(call: Call) -> Results:
    """Softmax, cumulative sums and their gradients."""
    axes = range(len(call.shape))
    manner = Manner(scans=call.axis(call["dim"], len(axes)))
    return each(call, [(view, axes) for view in call.tensors().values()], [axes], manner)


def sort(call: Call) -> Results:
    source: View = call["self"]
    axis, factor = call.axis(call["dim"], len(source.shape)), source.factor
    if factor is None or factor.axis != axis:
        return along_dim(call)
    if factor.length != source.shape[axis] or source.form.blanks:
        return [sealed([source], call.shape, "sort mixes the elements of different records")] * 2
    values = source.but(form=source.form.but(shuffled=True, positions=False, recipe=None))
    return [values, values.but(form=values.form.but(positions=True))]


def all_but(dimensions: int, mixed: Sequence[int]) -> Axes:
    return [None if axis in mixed else axis for axis in range(dimensions)]


def along_dim(call: Call) -> Results:
    """Operations that mix along `dim` or `dims`, and keep the other axes."""
    dimensions = len(call.shape)
    dim = call["dim"] if "dim" in call.arguments else call["dims"]
    dims = [dim] if isinstance(dim, int) else dim or range(dimensions)
    axes = all_but(dimensions, [call.axis(item, dimensions) for item in dims])
    return each(call, [(view, axes) for view in call.tensors().values()], [axes])


def mixing_last(count: int) -> RuleFunction:
    """Operations on the last axes, as pooling is, that keep all the axes before them."""

    def rule(call: Call) -> Results:
        axes = range(len(call.shape) - count)
        return each(call, [(view, axes) for view in call.tensors().values()], [axes])

    return rule


def product(result: str, **factors: str) -> RuleFunction:
    """A product written as for `einsum`. Any other operand is a bias."""

    def rule(call: Call) -> Results:
        operands = [(call[name], axes) for name, axes in factors.items()]
        biases = [broadcast(v, result, call.shape) for v in call.tensors(*factors).values()]
        if biases and any(v.factor and axes[v.factor.axis] not in result for v, axes in operands):
            # The bias is added after the records are summed, so it must not count as weights.
            total = flow(call, operands, result, call.shape, LAYER)
            return each(call, [(total, result), *biases], [result])
        return each(call, [*operands, *biases], [result], LAYER)

    return rule


def trilinear(call: Call) -> Results:
    """`nn.Bilinear` and its gradients: each factor lacks the axes that it is expanded along."""
    every = range(len(call["i1"].shape) + len(call["expand1"]))

    def without(argument: str) -> Axes:
        gone = {call.axis(dim, len(every)) for dim in call[argument]}
        return [axis for axis in every if axis not in gone]

    operands = [(call[f"i{number}"], without(f"expand{number}")) for number in (1, 2, 3)]
    return each(call, operands, [without("sumdim")], LAYER)


def distances(call: Call) -> Results:
    """From each point `p` to each point `r`."""
    batch = list(range(len(call.shape) - 2))
    if any(len(view.shape) != len(call.shape) for view in call.tensors().values()):
        raise NoRule
    pairs = [*batch, "p", "r"]
    # PyTorch 2.14 renamed grad to grad_output.
    by_pairs = dict.fromkeys(("grad", "grad_output", "cdist"), pairs)
    operands = named(call, x1=[*batch, "p"], x2=[*batch, "r"], **by_pairs)
    return each(call, operands, [[*batch, "p"] if "cdist" in call.arguments else pairs], LAYER)


def count_of(call: Call, views: Sequence[View]) -> View:
    """The label of a number that all these views' elements decide, such as a result's size."""
    counts = [flow(call, [(view, range(len(view.shape)))], (), ()) for view in views]
    return flow(call, [(count, ()) for count in counts], (), ())


def fused_update(call: Call) -> Results:
    """One parameter's share of a fused optimizer step: any tensor may be folded into any other."""
    operands = [(view, ()) for view in call.tensors().values()]
    for name, view in call.tensors().items():
        call.target = view
        call.updates[name] = flow(call, operands, (), view.shape)
    return [call.updates["self"]]
