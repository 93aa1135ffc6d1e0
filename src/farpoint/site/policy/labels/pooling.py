"""Combines values that have no record axis: open values, aggregates and partials.

To a site, `scan + mean` and `weights + gradient` are the same operation, but only the second may
leave. Roles tell them apart: gradients add up with weights, and summaries with summaries.
Anything else stays as individual as its most individual operand.
"""

import math
import operator
from collections.abc import Sequence

from torch import Tensor

from farpoint.site.policy.labels import extremes, masks, rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.label import Kind, Role
from farpoint.site.policy.labels.trace import Value
from farpoint.site.policy.labels.view import Shape, View, derived

UPDATES = frozenset({"add", "sub", "lerp", "addcmul", "addcdiv", "maximum", "minimum"})
"""The operations with which optimizers fold a batch into their state."""
_PASSED_ON = {Role.SORTED: Role.DATA, Role.COLUMN: Role.RAW}
TRAINING = (Role.GRADIENT, Role.WEIGHTS)


def ripened(view: View) -> View:
    if not view.form.is_ripe:
        return view
    form = derived(Kind.AGGREGATE, [view], least=view.form.support, role=view.role)
    return view.but(form=form.but(is_empty=view.form.is_empty), rows=None)


def rides(views: Sequence[View]) -> bool:
    """Weights that have seen too few records make nothing that is computed with them individual."""
    return any(view.role is Role.WEIGHTS for view in views)


def role_of(call: RuleCall, views: Sequence[View], shape: Shape, role: Role | None = None) -> Role:
    """The result's role. For data it is `role`, or else what the most individual operands share."""
    protected = [view for view in views if view.form.sources]
    if not protected:
        return Role.NOISE if any(view.role is Role.NOISE for view in views) else Role.DATA
    data = [view for view in protected if view.role not in TRAINING]
    if "_backward" in call.family or any(view.role is Role.GRADIENT for view in protected):
        # The gradient of `logcumsumexp` adds logarithms where others multiply.
        if call.family not in UPDATES or any(view.form.blended for view in data):
            return Role.GRADIENT
        if not any(view.rows or view.role is Role.SUMMARY for view in data):
            bases = [view for view in views if view.role is not Role.GRADIENT]
            is_state = any(view.elements == math.prod(shape) for view in bases)
            return Role.WEIGHTS if is_state else Role.GRADIENT
    # An optimizer's step makes weights of an aggregate, such as a bias that began as a mean.
    is_step = call.family in UPDATES and call.name.endswith("_") and shape and rides(protected)
    if not data or (is_step and data == [views[0]] and data[0].kind is Kind.AGGREGATE):
        return Role.WEIGHTS
    leading = [v for v in data if v.kind is Kind.RECORDS] or [v for v in data if v.rows] or data
    roles = {view.role for view in leading}
    if role is None or (role is Role.SUMMARY and roles == {Role.POSITIONS}):
        roles = {_PASSED_ON.get(each, each) for each in roles}
        if call.family == "cat" and roles == {Role.RAW, Role.GROUPS}:
            return Role.RAW
        return roles.pop() if len(roles) == 1 else Role.DATA
    return role


def combine(call: RuleCall, views: Sequence[View], shape: Shape, role: Role | None = None) -> View:
    """The label of a result of these views."""
    role = role_of(call, views, shape, role)
    if sealed := [view for view in views if view.kind is Kind.SEALED]:
        return View(derived(Kind.SEALED, views, cause=sealed[0].form.cause), shape)
    picked = [view for view in views if extremes.is_picked(view)]
    if picked and all(v in picked or not (v.rows or v.role in TRAINING) for v in views):
        form = derived(Kind.PARTIAL, views, cause=picked[0].form.cause, role=Role.WEIGHTS)
        value = carrying(call, Value(form, picked[0].rows), picked)
        return View(form, shape, value.rows)
    if call.family in UPDATES and role in TRAINING:
        return added(call, views, shape, role)
    if terms := _terms_of_total(call, views, shape):
        is_state = call.name.endswith("_") and views[0].role is Role.WEIGHTS
        return added(call, views, shape, Role.WEIGHTS if is_state else role, terms)
    views = [ripened(view) for view in views]
    partials = [view for view in views if view.rows]
    # State that is computed from weights, as a spectral norm's vectors are, catches up with them.
    has_caught_up = (
        role is Role.WEIGHTS
        and call.family not in ("", "cat", "stack")
        and any(view.kind is Kind.AGGREGATE for view in views)
    )
    if not partials or has_caught_up:
        kind = Kind.AGGREGATE if any(view.form.sources for view in views) else Kind.OPEN
        return View(derived(kind, views, role=role, is_empty=_are_empty(views)), shape)
    data = [view for view in partials if view.role is not Role.WEIGHTS] or partials
    # A gradient is its loss's records', or its batch's if a mask left the loss none.
    counted = [view for view in data if view.form.support and role is Role.GRADIENT]
    leading = [view for view in counted if view.role is Role.GRADIENT] or counted or data
    lead = min(leading, key=lambda view: view.form.support)
    form = derived(Kind.PARTIAL, views, support=lead.form.support, cause=lead.form.cause, role=role)
    value = carrying(call, Value(form.but(is_empty=_are_empty(views)), lead.rows), partials)
    if lead.form.support == 1 and role not in TRAINING:
        value = masks.applied(call, value, [(view, ()) for view in views], None, 1)
    return View(value.form, shape, value.rows)


def _terms_of_total(call: RuleCall, views: Sequence[View], shape: Shape) -> list[View]:
    """Summaries add up with each other and into weights, and other partials only with partials."""
    # A running extreme of many positions may be one record, as `amax` of them would.
    is_extreme = call.family in ("maximum", "minimum") and not extremes.may_run(views, shape)
    if call.family not in UPDATES or is_extreme:
        return []
    in_place = call.name.endswith("_")
    terms = [
        view
        for view in views
        if view.form.sources and (view.role is not Role.WEIGHTS or (in_place and view is views[0]))
    ]
    are_summaries = all(term.role in (Role.SUMMARY, Role.WEIGHTS) for term in terms)
    # Only a few records' summary may be spread over a total, and not a total over a record.
    spread = [term for term in terms if term.elements != math.prod(shape)]
    is_spread_safely = in_place and are_summaries and all(ripened(term).rows for term in spread)
    if len(terms) < 2 or (spread and not is_spread_safely):
        return []
    if are_summaries:
        # One record's difference from the mean is no total.
        return terms if call.family != "sub" or rides(terms) else []
    return terms if call.family in ("add", "lerp") and all(term.rows for term in terms) else []


def carrying(call: RuleCall, value: Value, others: Sequence[View]) -> Value:
    """The value, with these partials' records somewhere in it."""
    trace = call.trace
    foreign = [view.rows for view in others if not trace.holds(rows.covers, value.rows, view.rows)]
    return (
        Value(value.form, trace.compute(rows.holding, value.rows, *foreign)) if foreign else value
    )


def added(
    call: RuleCall, views: Sequence[View], shape: Shape, role: Role, terms: Sequence[View] = ()
) -> View:
    """A sum, which rests on all the records of its terms: by default, of all the views."""
    terms = terms or [view for view in views if view.form.sources]
    if not terms:
        return View(derived(Kind.OPEN, views, role=role), shape)
    shown = terms if role in TRAINING else [t for t in terms if not _is_empty(call, t, terms)]
    return _total(call, views, shape, role, shown or terms).with_form(is_empty=not shown)


def _are_empty(views: Sequence[View]) -> bool:
    return {view.form.is_empty for view in views if view.form.sources} == {True}


def _is_empty(call: RuleCall, term: View, terms: Sequence[View]) -> bool:
    """One record's term is read only where it is added to other records'."""
    is_record = term.form.support == 1 and term.operand >= 0 and "float" in term.dtype
    if term.form.is_empty or not is_record or term.elements <= extremes.CHANNELS_MAX:
        return term.form.is_empty
    # An optimizer's step may well be zero, and has a step size.
    if call.family != "add" or call.trace.ask(operator.ne, call.arguments.get("alpha", 1), 1):
        return False
    others = [other.rows for other in terms if other.rows]
    if len(others) == len(terms) and all(
        call.trace.holds(rows.same_records, term.rows, other) for other in others
    ):
        return False
    return call.trace.ask(_is_zero, call.values(term.operand))


def _is_zero(values: Tensor) -> bool:
    """A record that is too large for memory is lent to the rules without its values."""
    return any(values.stride()) and not values.any()


def _total(
    call: RuleCall, views: Sequence[View], shape: Shape, role: Role, terms: Sequence[View]
) -> View:
    if any(term.kind is Kind.AGGREGATE for term in terms):
        return View(derived(Kind.AGGREGATE, views, role=role), shape)
    widest = max(terms, key=lambda term: term.form.support)
    form = derived(Kind.PARTIAL, views, support=widest.form.support, cause=widest.form.cause)
    if widest.form.is_ripe:
        return View(form.but(role=Role.SUMMARY), shape, widest.rows)
    value = Value(form.but(role=role), widest.rows)
    if not all(call.trace.holds(rows.covers, widest.rows, term.rows) for term in terms):
        value = call.trace.rows(value.form, rows.united, *dict.fromkeys(t.rows for t in terms))
    value = carrying(call, value, [view for view in views if view.rows and view not in terms])
    if role in TRAINING and value.form.support >= form.min_records:
        return View(derived(Kind.AGGREGATE, views, least=value.form.support, role=role), shape)
    if role not in TRAINING and value.form.support > max(form.support, 1):
        return View(value.form.but(role=Role.SUMMARY), shape, value.rows)
    return View(value.form, shape, value.rows)
