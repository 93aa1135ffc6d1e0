"""Turns a result's label into its storage's, which a partial write shares with what was there."""

from dataclasses import dataclass

from farpoint.site.policy.labels import geometry, rows
from farpoint.site.policy.labels.call import Call
from farpoint.site.policy.labels.flow import flow
from farpoint.site.policy.labels.geometry import Factor, Placement
from farpoint.site.policy.labels.label import ZEROS, Form, Kind, Tiling
from farpoint.site.policy.labels.trace import Trace, Value
from farpoint.site.policy.labels.view import View, axisless, derived, extended, sealed
from farpoint.wire.layout import Layout

BUFFER_ROWS_MAX = 1 << 16
"""Records are followed into a buffer of zeros with up to this many rows."""


@dataclass(frozen=True, slots=True)
class Destination:
    old: Value
    size_bytes: int
    offset_bytes: int
    layout: Layout

    @classmethod
    def fresh(cls, layout: Layout) -> "Destination":
        return cls(Value(ZEROS), layout.span_bytes, 0, layout)

    def locate(self, tiling: Tiling) -> Placement | None:
        return geometry.locate(self.layout, self.offset_bytes, tiling)

    def spans(self, tiling: Tiling) -> Factor | None:
        return geometry.span(self.layout, self.offset_bytes, tiling)


def write(trace: Trace, name: str, to: Destination, new: View) -> Value:
    """The storage's label after the operation `name` has written `new` into it."""
    layout = to.layout
    if layout.elements == 0:
        return to.old
    if geometry.fills(layout, to.offset_bytes, to.size_bytes):
        tiling, peers = (
            geometry.tiling_of(layout, f) if f else None for f in (new.factor, new.peers)
        )
        level = () if new.factor or new.form.zero else new.even
        even = geometry.merged([geometry.tiling_of(layout, factor) for factor in level])
        form = new.form.but(tiling=tiling, peers=peers, even=even)
        if form.recipe:
            axes = geometry.within_records(layout, new.factor)
            steps = [] if geometry.is_in_order(axes) else [f"write {axes}"]
            form = form.but(recipe=extended(form.recipe, *steps), recipe_dtype=layout.dtype)
        if name == "copy_" and form.kind is Kind.PARTIAL and form.modelled and form.support > 1:
            # This is how InstanceNorm, for one, updates its running statistics.
            form = form.but(weights=True)
        return Value(form, new.rows)
    call = Call(trace, name, "cat", {}, [])
    old = View(axisless(to.old.form), (), to.old.rows)
    if Kind.SEALED in (old.kind, new.kind) or new.peers or to.old.form.peers:
        return Value(sealed([old, new], (), f"{name} writes a part of all pairs of records").form)
    if old.kind is Kind.RECORDS or new.factor or (old.form.zero and new.kind is Kind.PARTIAL):
        if (value := _write_records(call, to, old, new)) is not None:
            return value
        if any(view.kind is Kind.RECORDS and view.form.support > 1 for view in (old, new)):
            cause = f"{name} writes to some records of a tensor and not to others"
            return Value(sealed([old, new], (), cause).form)
        cause = f"{name} was given one record"
        old, new = (v.without_axis(cause) if v.kind is Kind.RECORDS else v for v in (old, new))
    if old.form.zero and new.form.zero:
        return to.old
    result = flow(call, [(old, ()), (new, ())], (), ())
    even = geometry.merged([t for t in _candidates(to, new) if _stays_even(to, new, t)])
    return Value(result.form.but(even=even, recipe=None), result.rows)


def _candidates(to: Destination, new: View) -> list[Tiling]:
    guesses = [geometry.tiling_around(to.layout, factor, to.size_bytes) for factor in new.even]
    return [*to.old.form.even, *(tiling for tiling in guesses if tiling)]


def _stays_even(to: Destination, new: View, tiling: Tiling) -> bool:
    factor = to.spans(tiling)
    return factor is not None and new.is_even_along(factor) and _was_even(to.old.form, tiling)


def _was_even(form: Form, tiling: Tiling) -> bool:
    wanted = Factor(0, tiling.period_bytes, tiling.count)
    return form.zero or any(wanted.within(Factor(0, t.period_bytes, t.count)) for t in form.even)


def _write_records(call: Call, to: Destination, old: View, new: View) -> Value | None:
    tiling = to.old.form.tiling or _guess_tiling(to, new)
    if tiling is None:
        return None
    column = Factor(0, 1, tiling.count)
    old = old.but(shape=(tiling.count,))
    if old.kind is Kind.RECORDS:
        old = old.but(factor=column)
    elif _was_even(to.old.form, tiling):
        old = old.but(even=(column,))
    factor = to.spans(tiling)
    if factor is None:
        return _write_some_rows(call, to, old, new, tiling)
    if new.factor not in (None, factor):
        return None
    even = (column,) if new.is_even_along(factor) else ()
    new = new.but(shape=old.shape, factor=column if new.factor else None, even=even)
    if new.factor and old.factor and not call.trace.holds(rows.same_order, old.rows, new.rows):
        return None
    result = flow(call, [(old, "n"), (new, "n")], "n", old.shape)
    return Value(
        result.form.but(tiling=tiling if result.factor else None, recipe=None), result.rows
    )


def _guess_tiling(to: Destination, new: View) -> Tiling | None:
    if new.factor:
        return geometry.tiling_around(to.layout, new.factor, to.size_bytes)
    span_bytes = to.layout.span_bytes
    return None if to.size_bytes % span_bytes else Tiling(span_bytes, to.size_bytes // span_bytes)


def _write_some_rows(
    call: Call, to: Destination, old: View, new: View, tiling: Tiling
) -> Value | None:
    """Whole rows of records, copied into a buffer of zeros or over other records."""
    trace, place = call.trace, to.locate(tiling)
    if place is None or place.factors != ((new.factor,) if new.factor else ()):
        return None
    row_bytes = new.elements_per_row * to.layout.item_bytes
    if (
        new.rows is None
        or new.form.weights
        or not (old.factor or old.form.zero)
        or old.form.shuffled
        or tiling.count > BUFFER_ROWS_MAX
        or row_bytes * tiling.count != to.size_bytes
        or geometry.overlaps_itself(to.layout)
    ):
        return None
    length, step = (new.factor.length, place.steps[0]) if new.factor else (1, 1)
    before = old.rows or trace.compute(rows.blank, tiling.count)
    covered = trace.rows(old.form, rows.sliced, before, place.first, length, step)
    form = joint_form([old, new] if old.factor else [new])
    if covered.form.support and (call.name != "copy_" or form.modelled):
        return None
    unlike = covered.form.support and not _are_alike([old, new])
    if new.factor and old.factor and (unlike or not may_join([old, new])):
        return None
    incoming = new.rows if new.factor else trace.compute(rows.as_one_row, new.rows)
    in_order = geometry.is_in_order(geometry.within_records(to.layout, new.factor))
    if not in_order or old.form.recipe_dtype not in ("", to.layout.dtype):
        form = form.but(recipe=None)
    form = form.but(tiling=tiling, recipe_dtype=to.layout.dtype if form.recipe else "")
    return trace.rows(form, rows.replaced, before, incoming, place.first, step)


def joint_form(pieces: list[View]) -> Form:
    """The form of records put side by side along their axis, before they are counted."""
    alike = _are_alike(pieces)
    return derived(
        Kind.RECORDS,
        pieces,
        cause="joining records",
        recipe=pieces[0].form.recipe if alike and not pieces[0].form.modelled else None,
        modelled=all(piece.form.modelled for piece in pieces),
        rescaled=any(piece.form.rescaled for piece in pieces),
        uneven=not alike or any(piece.form.uneven for piece in pieces),
        shuffled=any(piece.form.shuffled for piece in pieces),
        split=any(piece.form.split for piece in pieces),
        owing=any(piece.form.owing for piece in pieces),
    )


def _are_alike(pieces: list[View]) -> bool:
    if len(pieces) == 1 or all(piece.form.modelled for piece in pieces):
        return True
    dtypes = {piece.dtype for piece in pieces if piece.dtype}
    recipes = {piece.form.recipe for piece in pieces}
    return len(dtypes) <= 1 and len(recipes) == 1 and None not in recipes


def may_join(pieces: list[View]) -> bool:
    """Whether no piece could have been weighted up to stand out from a batch.

    Raw pieces that were prepared in different ways must be single records, as in augmentation, or
    each large enough to hide in, as when datasets are mixed. A model's outputs for short batches
    may be joined, as they may be added, but to a full batch only as the last layer gave them.
    """
    short = [piece.form.support < piece.form.min_records for piece in pieces]
    if all(piece.form.modelled for piece in pieces):
        return all(short) or not any(short) or not any(piece.form.rescaled for piece in pieces)
    return _are_alike(pieces) or not any(piece.factor for piece in pieces) or not any(short)
