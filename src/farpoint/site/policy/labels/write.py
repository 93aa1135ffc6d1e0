"""Turns a result's label into its storage's, which a partial write shares with what was there."""

from dataclasses import dataclass

from farpoint.site.policy.labels import geometry, pooling, rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.label import OPEN, Kind, Role, Tiling
from farpoint.site.policy.labels.trace import Value
from farpoint.site.policy.labels.view import View, derived, read
from farpoint.wire.layout import Layout

COORDINATES_MAX = 8
"""Positions this few are a point or a bounding box, not an outline."""


@dataclass(frozen=True, slots=True)
class Destination:
    old: Value
    size_bytes: int
    offset_bytes: int
    layout: Layout

    @classmethod
    def fresh(cls, layout: Layout) -> "Destination":
        return cls(Value(OPEN.form), layout.span_bytes, 0, layout)

    def spans(self, tiling: Tiling) -> bool:
        """Whether it crosses all these rows, along one axis."""
        place = geometry.locate(self.layout, self.offset_bytes, tiling)
        return place is not None and [f.length for f in place.factors] == [tiling.count]


def write(call: RuleCall, to: Destination, new: View) -> Value:
    """The storage's label after the call has written `new` into it."""
    layout = to.layout
    if layout.elements == 0:
        return to.old
    if not geometry.fills(layout, to.offset_bytes, to.size_bytes):
        return _write_part(call, to, pooling.ripened(new))
    form = new.form
    if new.factors:
        tiling, *peers = (geometry.tiling_of(layout, factor) for factor in new.factors)
        is_mask = layout.dtype == "bool" and form.role not in (Role.GRADIENT, Role.COLUMN)
        role = Role.RAW if is_mask else form.role
        # Code looks for infinite losses one by one, and their absence says nothing of a record.
        steers = call.family == "isinf" and new.elements == tiling.count
        form = form.but(tiling=tiling, peers=peers[0] if peers else None, role=role, steers=steers)
    elif form.kind is Kind.PARTIAL:
        is_verdict = form.role is Role.SUMMARY and (layout.dtype, layout.elements) == ("bool", 1)
        is_point = form.role is Role.POSITIONS and layout.elements <= COORDINATES_MAX
        form = form.but(steers=is_verdict or is_point)
    return Value(form, new.rows)


def _write_part(call: RuleCall, to: Destination, new: View) -> Value:
    trace, before = call.trace, to.old.form
    old = pooling.ripened(View(before.but(tiling=None, peers=None, steers=False), (), to.old.rows))
    views = [old, new]
    held = [view for view in views if view.rows]
    if old.role is new.role is Role.WEIGHTS and call.family in pooling.UPDATES:
        # Parameters that share a buffer are updated one after another.
        return Value(new.form, new.rows)
    is_alike = len(held) < 2 or trace.holds(rows.same_records, old.rows, new.rows)
    has_axis = old.kind is Kind.RECORDS or new.kind is Kind.RECORDS
    if Kind.SEALED in (old.kind, new.kind) or (not has_axis and (is_alike or pooling.rides(held))):
        result = pooling.combine(RuleCall(trace, call.name), views, ())
        return Value(result.form, result.rows)
    role = pooling.role_of(RuleCall(trace, call.name), views, ())
    blended = before.blended or new.form.blended
    form = derived(Kind.RECORDS, views, cause=call.name, role=role, blended=blended)
    if before.table_rows or new.form.table_rows:
        form = form.but(table_rows=to.size_bytes // to.layout.item_bytes)
    is_tiled = before.tiling is not None and before.tiling.count > 1
    if is_tiled and (new.rows is None or trace.holds(rows.includes, old.rows, new.rows)):
        there = read(trace, to.old, to.size_bytes, to.offset_bytes, to.layout, call.name)
        is_in_place = new.rows is None or trace.holds(rows.covers, there.rows, new.rows)
        kept = old.rows if is_in_place else trace.compute(rows.holding, old.rows, new.rows)
        form = form.but(support=before.support, tiling=before.tiling, peers=before.peers)
        return Value(form, kept)
    if old.rows is None and len(new.factors) == 1:
        tiling = geometry.tiling_of(to.layout, new.factors[0])
        tile_bytes = tiling.period_bytes * tiling.count
        if tile_bytes and to.size_bytes % tile_bytes == 0 and to.spans(tiling):
            return Value(form.but(support=new.form.support, tiling=tiling), new.rows)
    value = trace.rows(form, rows.united, *(view.rows for view in held))
    places = to.size_bytes // to.layout.item_bytes
    is_total = call.family == "add" and role is Role.SUMMARY
    if is_total and value.form.support >= max(form.min_records, 2 * places):
        # Totals for each class, for example: there are too few of them to be one for each record.
        return Value(derived(Kind.AGGREGATE, views, least=value.form.support, role=role))
    return Value(value.form.but(tiling=Tiling(to.size_bytes, 1)), value.rows)
