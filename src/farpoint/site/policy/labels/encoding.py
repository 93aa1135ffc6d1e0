"""Labels as bytes, for saved datasets and shared objects."""

import msgspec

from farpoint.errors import OperationFailed
from farpoint.site.policy.labels.label import Form, Kind, Label, interned
from farpoint.site.policy.labels.pooling import ripened
from farpoint.site.policy.labels.rows import Entry, Rows
from farpoint.site.policy.labels.trace import Trace
from farpoint.site.policy.labels.view import read
from farpoint.site.policy.labels.write import Destination, write
from farpoint.wire.layout import Layout


class _Range(msgspec.Struct):
    start: int
    stop: int
    step: int


class _Encoded(msgspec.Struct):
    form: Form
    rows: _Range | tuple[Entry, ...] | None


class _Labels(msgspec.Struct, tag_field="version", tag=1):
    """A change to the meaning of a form's fields needs a new version, and a reader for this one."""

    labels: dict[str, _Encoded]


def encode(labels: dict[str, Label]) -> bytes:
    return msgspec.msgpack.encode(_Labels({name: _encoded(item) for name, item in labels.items()}))


def _encoded(label: Label) -> _Encoded:
    entries = label.rows.entries if label.rows else None
    if isinstance(entries, range):
        return _Encoded(label.form, _Range(entries.start, entries.stop, entries.step))
    return _Encoded(label.form, entries)


def decode(data: bytes) -> dict[str, Label]:
    try:
        decoded = msgspec.msgpack.decode(data, type=_Labels)
    except msgspec.DecodeError:
        raise OperationFailed(
            "the labels of this value are damaged, or a newer version of Farpoint wrote them"
        ) from None
    return {name: _decoded(item) for name, item in decoded.labels.items()}


def _decoded(item: _Encoded) -> Label:
    entries = (
        range(*msgspec.structs.astuple(item.rows)) if isinstance(item.rows, _Range) else item.rows
    )
    return Label(interned(item.form), None if entries is None else Rows(entries))


def of_copy(label: Label, offset_bytes: int, layout: Layout, name: str) -> Label:
    """The label of a contiguous copy of a view, which the request `name` makes."""
    trace, tiling = Trace(), label.form.tiling
    size_bytes = tiling.period_bytes * tiling.count if tiling else layout.span_bytes
    view = read(trace, trace.label(0, label), size_bytes, offset_bytes, layout, name)
    if view.kind is Kind.PARTIAL:
        # Without the storage's size, a part of a partial cannot be told from the whole.
        view = ripened(view)
        view = view.but(form=view.form.but(recipe=None))
    if label.is_open and layout != Layout.contiguous(layout.dtype, layout.shape):
        # A share keeps an open value's strides, so the axes of a contiguous copy may not be its.
        view = view.but(even=())
    to = Destination.fresh(Layout.contiguous(layout.dtype, layout.shape))
    return write(trace, name, to, view).label()
