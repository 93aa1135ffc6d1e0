"""A batch's sum in which some elements rest on too few records, as padded series give.

It may not leave as it is. But other batches may fill it, and a model may compute with it.
"""

import math
import operator
from collections.abc import Sequence

import torch
from torch import Tensor

from farpoint.site.policy.labels import census, groups, pieces, rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.extremes import CHANNELS_MAX
from farpoint.site.policy.labels.label import Form, Kind, Role
from farpoint.site.policy.labels.pooling import TRAINING
from farpoint.site.policy.labels.trace import Ref, Value
from farpoint.site.policy.labels.view import View, derived
from farpoint.wire import allow_list

ADDING = ("add", "lerp")
_FILLING = ("copy", "where", "index_put", "_index_put_impl")
DWARFED = 1e-4
"""Beside a term that is this many times as large, such as a softmax's, a term hides nothing."""


def is_uneven(view: View) -> bool:
    return bool(view.form.summed_over) and len(view.factors) == 1


def are_features(call: RuleCall) -> bool:
    """Whether such a sum meets a gradient or records, which have to be summed again to leave."""
    views = _inputs(call)
    lead = next(filter(is_uneven, views), None)
    return lead is not None and any(_is_individual(call, view, lead) for view in views)


def _inputs(call: RuleCall) -> list[View]:
    return call.tensors("self") if call.family in ("copy", "fill") else call.tensors()


def carried(call: RuleCall, value: Value) -> Value:
    """A result's label, which remembers such a sum in its rows.

    Once a layer has mixed the elements, only their values can tell whether it is still there.
    So it is too with one record that has filled in for others."""
    forms = [view.form for view in call.tensors()]
    is_kept = bool(value.rows) and value.form.role not in TRAINING
    repeats_sum = any(form.repeats_sum for form in forms)
    may_repeat = any(form.may_repeat for form in (value.form, *forms))
    may_repeat = may_repeat or repeats_sum or _spreads_one_record(call)
    form = value.form.but(
        repeats_sum=is_kept and repeats_sum and call.family not in census.MIXING,
        may_repeat=is_kept and may_repeat and not value.form.is_ripe,
    )
    return Value(form, value.rows)


def _spreads_one_record(call: RuleCall) -> bool:
    """Whether one whole record is written into several rows of a batch."""
    if call.family not in _FILLING:
        return False
    if not all(index.varying for index in call.arguments.get("indices", ()) if index):
        return False
    views = [view for view in call.tensors() if view.rows and view.role not in TRAINING]
    sizes = {math.prod(v.shape[axis] for axis in v.varying) for v in views if not v.factors}
    return any(view.elements // view.factors[0].length in sizes for view in views if view.factors)


def fitted(call: RuleCall, value: Value, elements: int, beside: Form | None) -> Value:
    """A result's label, which remembers that a loss compares a parameter with such a sum.

    A penalty on the means of sparse units differs, since its gradient goes back through records.
    The result's storage has this many elements, of which `beside` labels those that are left."""
    form = value.form.but(is_direct=False, fits_sum=False)
    if form.kind is not Kind.AGGREGATE:
        return Value(form, value.rows)
    forms = [view.form for view in _inputs(call)]
    gradients = [each for each in forms if each.role is Role.GRADIENT]
    is_direct = form.role is Role.GRADIENT and all(each.is_direct for each in gradients)
    meets_sum = is_direct and call.has_sum_of_all
    is_mixed = call.family in census.MIXING and call.family not in allow_list.LOSSES
    fits_sum = (meets_sum or any(each.fits_sum for each in forms)) and not is_mixed
    fits_sum = (fits_sum and elements > CHANNELS_MAX) or bool(beside and beside.fits_sum)
    return Value(form.but(is_direct=is_direct, fits_sum=fits_sum), value.rows)


def is_sum_of_all(view: View) -> bool:
    """Whether it is such a sum of the whole dataset, which no other batch can fill."""
    form = view.form
    return is_uneven(view) and all(0 < each.records <= form.summed_over for each in form.sources)


def _is_individual(call: RuleCall, view: View, lead: View) -> bool:
    if view.role is Role.GRADIENT:
        return True
    if view.factors:
        return not (is_uneven(view) or view.form.by_group)
    is_term = call.family in (*ADDING, "stack") and _may_join(view, lead, lead.shape)
    return bool(view.rows) and not (is_term or view.form.is_ripe)


def as_sum(view: View) -> View:
    """The label that it would have if its terms had not been read."""
    if not is_uneven(view):
        return view
    count = view.form.summed_over
    if count < view.form.min_records:
        few = view.with_form(by_group=False, summed_over=0, repeats_sum=True)
        return few.without_axis(view.form.cause)
    form = derived(Kind.AGGREGATE, [view], least=count, role=Role.SUMMARY, repeats_sum=True)
    return view.but(form=form, rows=None, factors=())


def added(call: RuleCall, views: Sequence[View]) -> View | None:
    """Its total with other batches' sums: an aggregate once no group has just a few records."""
    members = pooled(call, views, call.shape)
    if members is None:
        return None
    lead = next(filter(is_uneven, views))
    held = call.trace.compute(rows.united, *(view.rows for view in views if view.rows))
    count = max(
        call.trace.ask(groups.support_up_to, held, lead.form),
        *(
            min(view.form.summed_over or view.form.records, lead.form.min_records)
            for view in views
            if view.form.sources
        ),
    )
    if count >= lead.form.min_records and call.trace.ask(
        are_hidden, members, lead.form.min_records
    ):
        return View(derived(Kind.AGGREGATE, views, least=count, role=Role.SUMMARY), call.shape)
    support = call.trace.ask(groups.support_up_to, members, lead.form)
    form = derived(Kind.RECORDS, views, support=support, cause=lead.form.cause, role=Role.SUMMARY)
    return View(form.but(by_group=True, summed_over=count), call.shape, members, lead.factors)


def pooled(call: RuleCall, views: Sequence[View], shape: Sequence[int]) -> Ref | None:
    """The records of each group in the total of these sums, if that is all that they are."""
    terms = [v for v in views if v.form.sources and (v.rows or not v.form.is_empty)]
    lead = next(filter(is_uneven, terms), None)
    if lead is None or not all(_may_join(view, lead, shape) for view in terms):
        return None
    needed, [factor] = lead.form.min_records, lead.factors
    by_mask = [view for view in terms if view.factors and not is_uneven(view)]
    if by_mask and _is_weighted(call):
        return None

    def undwarfed(view: View) -> Ref | None:
        """An uneven sum may have been scaled down, and then fills no group that a mask made."""
        found = view.rows
        for other in by_mask if is_uneven(view) else ():
            values = call.values(view.operand), call.values(other.operand)
            found = call.trace.compute(_members_shown, found, *values, factor.axis)
        return found

    members = undwarfed(lead)
    for view in (view for view in terms if view is not lead):
        more = undwarfed(view)
        if not view.factors:
            records = view.rows or call.trace.compute(rows.anonymous, needed)
            values = call.values(view.operand), call.values(lead.operand)
            more = call.trace.compute(_where_shown, records, *values, factor.axis, needed)
        members = call.trace.compute(groups.pooled, members, more, True, needed)
    return members


def _is_weighted(call: RuleCall) -> bool:
    return call.family == "lerp" or call.trace.ask(operator.ne, call.arguments.get("alpha", 1), 1)


def _may_join(view: View, lead: View, shape: Sequence[int]) -> bool:
    if view.shape != shape or view.operand < 0:
        return False
    if view.factors:
        return view.factors == lead.factors and view.form.by_group and not view.form.blended
    return view.role is Role.SUMMARY and view.kind is not Kind.SEALED


def _where_shown(
    source: rows.Rows, total: Tensor, beside: Tensor, axis: int, needed: int
) -> rows.Rows:
    """A sum's records, in each group in which it is not dwarfed by the sum beside it."""
    records = tuple(sorted(source.counted))[:needed]
    is_shown = _are_shown(total, beside, axis)
    held = frozenset(record for record in source.held if record >= 0)
    return rows.Rows(tuple(records if each else rows.BLANK for each in is_shown), held)


def _members_shown(members: rows.Rows, total: Tensor, beside: Tensor, axis: int) -> rows.Rows:
    return rows.kept(members, _are_shown(total, beside, axis))


def _are_shown(total: Tensor, beside: Tensor, axis: int) -> list[bool]:
    def largest(values: Tensor) -> Tensor:
        lines = values.detach().movedim(axis, 0)
        parts = (
            (piece if piece.is_complex() else piece.double()).abs().reshape(len(piece), -1)
            for piece in pieces.along(lines, [0])
        )
        return torch.cat([part.nan_to_num_(0, 0).amax(1) for part in parts])

    return (largest(total) > DWARFED * largest(beside)).tolist()


def are_hidden(members: rows.Rows, needed: int) -> bool:
    return not any(0 < length < needed for length in groups.lengths(members))
