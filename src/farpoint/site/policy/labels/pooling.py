"""Combines values that have no record axis: open values, aggregates and partials.

Partials add up in two cases only, because `a + 0 * b` hides nothing. Values straight from the
data add up if their recipes are equal. Values that have been through a model add up whatever
their weights, since a learning rate is such a weight.
"""

import math
from collections.abc import Sequence

from farpoint.site.policy.labels import rows
from farpoint.site.policy.labels.call import Call
from farpoint.site.policy.labels.label import Kind
from farpoint.site.policy.labels.view import Shape, View, derived, sealed

SUM_ROWS_MAX = 4096
"""A running sum of raw records is followed row by row up to this length."""

UPDATES = frozenset(
    {"add", "sub", "lerp", "addcmul", "addcdiv", "maximum", "minimum"}
    | {"_fused_adam", "_fused_adamw", "_fused_adagrad", "_fused_sgd", "running_statistics"}
)
"""The operations with which accumulation and optimizers fold a batch into their state."""


def ripened(view: View) -> View:
    form = view.form
    if form.is_ripe:
        return view.but(form=derived(Kind.AGGREGATE, [view], least=form.support), rows=None)
    return view


def rescales(call: Call, views: Sequence[View], layer: bool) -> bool:
    return not layer and (
        call.settings() is None or any(view.rows is None or view.form.rescaled for view in views)
    )


def raw_sum(call: Call, views: Sequence[View], shape: Shape) -> View | None:
    """The plain sum of partials with one recipe, if that is what the call computes."""
    terms = [view for view in views if not view.form.zero]
    if call.family != "add" or not terms or not _has_recipe_of(terms[0], terms, shape):
        return None
    number = call["other"] if len(views) == 1 else 0
    if not call.trace.ask(_adds_plainly, call.arguments.get("alpha", 1), number):
        return None
    form = derived(Kind.PARTIAL, views, recipe=terms[0].form.recipe, cause=terms[0].form.cause)
    value = call.trace.rows(form, _short_join, *(term.rows for term in terms))
    return View(value.form, shape, value.rows) if value.rows else None


def _has_recipe_of(first: View, terms: Sequence[View], shape: Shape) -> bool:
    return first.form.recipe is not None and all(
        term.kind is Kind.PARTIAL
        and (term.form.recipe, term.dtype) == (first.form.recipe, first.dtype)
        and _spans(term, shape)
        for term in terms
    )


def _adds_plainly(alpha: object, number: object) -> bool:
    return alpha == 1 and number == 0


def _short_join(*pieces: rows.Rows) -> rows.Rows | None:
    return rows.joined(*pieces) if sum(len(p.entries) for p in pieces) <= SUM_ROWS_MAX else None


def _spans(view: View, shape: Shape) -> bool:
    return math.prod(view.shape) == math.prod(shape)


def combine(call: Call, views: Sequence[View], shape: Shape, layer: bool) -> View:
    """The label of a result of these views. `layer` says that the call applies weights."""
    partials = [view for view in views if view.kind is Kind.PARTIAL]
    aggregates = [view for view in views if view.kind is Kind.AGGREGATE]
    # Weights that were drawn at the site do not make a layer's output vary from row to row.
    noisy = any(view.form.noisy for view in (views[:1] if layer else views))
    if not partials and not aggregates:
        return View(derived(Kind.OPEN, views, noisy=noisy), shape)
    updates = call.family in UPDATES and all(_spans(view, shape) for view in partials)
    weights = any(view.form.weights for view in views) or (
        updates and _updates_state(call, views, shape)
    )
    if not partials:
        agree = all if updates else any
        form = derived(
            Kind.AGGREGATE,
            views,
            pooled=agree(view.form.pooled for view in aggregates),
            owing=agree(view.form.owing for view in aggregates),
            weights=weights,
            noisy=noisy,
        )
        return View(form, shape)
    if not layer and any(_repays(call, aggregate, partials) for aggregate in aggregates):
        return View(derived(Kind.AGGREGATE, views, owing=True, weights=True), shape)
    modelled = all(view.form.modelled for view in partials)
    if updates and modelled and not _is_forward(call, views, shape):
        return _pool(call, views, shape, weights)
    return _narrowest(call, views, shape, layer)


def _updates_state(call: Call, views: Sequence[View], shape: Shape) -> bool:
    """Whether an update folds a batch into something that came from elsewhere."""
    bases = [
        view
        for view in views
        if view.kind is not Kind.PARTIAL and _spans(view, shape)
        if not (view.form.pooled or view.form.owing)
    ]
    batch = [
        view.form for view in views if view.form.pooled or view.form.owing or view.form.modelled
    ]
    if call.target is not None:
        return call.target in bases and bool(batch)
    reduced = any(form.kind is Kind.AGGREGATE or form.support > 1 for form in batch)
    return reduced and any(not view.form.zero for view in bases)


def _repays(call: Call, aggregate: View, partials: Sequence[View]) -> bool:
    """Whether a full batch's update covers what an earlier short batch left in these partials."""
    form = aggregate.form
    return form.owing and all(
        view.form.modelled
        and view.form.lap == form.lap
        and (
            view.form.weights or not form.weights or (call.target is view and view.form.support > 1)
        )
        for view in partials
    )


def _is_forward(call: Call, views: Sequence[View], shape: Shape) -> bool:
    """Whether weights are added to a record's activations or a loss, not a gradient to weights."""
    accumulates = call.family == "add" or call.target is not None
    return (not accumulates or any(view.form.weights for view in views)) and any(
        view.kind is Kind.PARTIAL
        and (view.form.support <= 1 or not shape)
        and not view.form.weights
        and (call.target is None or call.target is view)
        for view in views
    )


def _pool(call: Call, views: Sequence[View], shape: Shape, weights: bool) -> View:
    partials = [view for view in views if view.kind is Kind.PARTIAL]
    form = derived(Kind.AGGREGATE, views, pooled=True, weights=weights)
    if any(view.form.pooled and _spans(view, shape) for view in views):
        return View(form, shape)
    partial = derived(
        Kind.PARTIAL, views, modelled=True, weights=weights, cause=partials[0].form.cause
    )
    distinct = list(dict.fromkeys(view.rows for view in partials))
    if len(distinct) == 1:
        return View(partial.but(support=partials[0].form.support), shape, distinct[0])
    value = call.trace.rows(partial, rows.united, *distinct)
    if value.form.support >= form.min_records:
        return View(form.but(least=min(form.least, value.form.support)), shape)
    return View(value.form, shape, value.rows)


def _narrowest(call: Call, views: Sequence[View], shape: Shape, layer: bool) -> View:
    """Anything but adding up leaves a partial as partial as it was. Weights only ride along."""
    partials = [view for view in views if view.kind is Kind.PARTIAL]
    data = [view for view in partials if not view.form.weights] or partials
    lead = min(data, key=lambda view: view.form.support)
    weighted = layer and len(views) > 1
    if not (weighted or all(view.form.modelled for view in data)) and not all(
        call.trace.holds(rows.same_records, lead.rows, view.rows) for view in data
    ):
        cause = (
            f"{call.name} combines values of a few records each, which were not made in the same "
            "way or are not simply added. Put the records in one batch and reduce that"
        )
        return sealed(views, shape, cause)
    modelled = weighted or any(view.form.modelled for view in data)
    scales_state = call.family == "mul" and call.target is not None and call.target not in data
    form = derived(
        Kind.PARTIAL,
        views,
        support=lead.form.support,
        cause=lead.form.cause,
        modelled=modelled,
        rescaled=rescales(call, views, layer),
        weights=lead.form.weights or (modelled and scales_state),
    )
    return View(form, shape, lead.rows)
