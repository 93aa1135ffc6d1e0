"""Labels as bytes, for saved datasets and shared objects."""

import msgspec

from farpoint.errors import OperationFailed
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.label import (
    OPEN,
    UNLIMITED,
    Form,
    Kind,
    Label,
    Role,
    Source,
    Tiling,
    interned,
)
from farpoint.site.policy.labels.rows import Entry, Ids, Rows, holding
from farpoint.site.policy.labels.trace import Trace
from farpoint.site.policy.labels.view import read
from farpoint.site.policy.labels.write import Destination, write
from farpoint.wire.layout import Layout


class _Range(msgspec.Struct, omit_defaults=True):
    start: int
    stop: int
    step: int
    without: frozenset[int] = frozenset()


class _Encoded(msgspec.Struct, omit_defaults=True):
    form: Form
    rows: _Range | tuple[Entry, ...] | None
    also: frozenset[int] = frozenset()


class _Labels(msgspec.Struct, tag_field="version", tag=2):
    """A change to the meaning of a form's fields needs a new version, and a reader for this one."""

    labels: dict[str, _Encoded]


class _FormV1(msgspec.Struct):
    """The fields of version 1 that still mean something."""

    kind: Kind
    sources: frozenset[Source] = frozenset()
    least: int = UNLIMITED
    support: int = 0
    cause: str = ""
    tiling: Tiling | None = None
    peers: Tiling | None = None
    recipe: tuple[str, ...] | None = None
    shuffled: bool = False
    weights: bool = False


class _EncodedV1(msgspec.Struct):
    form: _FormV1
    rows: _Range | tuple[Entry, ...] | None


class _LabelsV1(msgspec.Struct, tag_field="version", tag=1):
    labels: dict[str, _EncodedV1]


def encode(labels: dict[str, Label]) -> bytes:
    return msgspec.msgpack.encode(_Labels({name: _encoded(item) for name, item in labels.items()}))


def _encoded(label: Label) -> _Encoded:
    if label.rows is None:
        return _Encoded(label.form, None)
    entries, also = label.rows.entries, label.rows.also
    if isinstance(entries, range):
        return _Encoded(label.form, _Range(entries.start, entries.stop, entries.step), also)
    if isinstance(entries, Ids):
        start, stop = entries[0], entries[-1] + 1
        withdrawn = frozenset(range(start, stop)).difference(entries)
        return _Encoded(label.form, _Range(start, stop, 1, withdrawn), also)
    return _Encoded(label.form, entries, also)


def decode(data: bytes) -> dict[str, Label]:
    try:
        decoded = msgspec.msgpack.decode(data, type=_Labels | _LabelsV1)
    except msgspec.DecodeError:
        raise OperationFailed(
            "the labels of this value are damaged, or a newer version of Farpoint wrote them"
        ) from None
    if isinstance(decoded, _LabelsV1):
        return {name: _upgraded(old) for name, old in decoded.labels.items()}
    return {
        name: Label(interned(item.form), _rows(item.rows, item.also))
        for name, item in decoded.labels.items()
    }


def _rows(entries: _Range | tuple[Entry, ...] | None, also: frozenset[int]) -> Rows | None:
    if isinstance(entries, _Range):
        every, without = range(entries.start, entries.stop, entries.step), entries.without
        kept = Ids(each for each in every if each not in without) if without else every
        return Rows(kept, also, distinct=True)
    return None if entries is None else Rows(entries, also)


def _upgraded(item: _EncodedV1) -> Label:
    """What could leave still can, and nothing else."""
    old, rows = item.form, _rows(item.rows, frozenset())
    if old.kind is Kind.OPEN:
        return OPEN
    role = Role.WEIGHTS if old.weights else Role.DATA
    if old.recipe and old.kind is Kind.RECORDS:
        role = Role.RAW
    elif old.recipe and old.support > 1:
        role = Role.SUMMARY  # Only partials with a recipe were running totals.
    if rows and (old.shuffled or old.peers):
        rows = holding(rows, rows)
    held = () if old.kind is Kind.AGGREGATE else old.sources
    form = Form(
        *(old.kind, old.sources, old.least, old.support, old.cause, role),
        datasets=frozenset(source.dataset for source in held),
        tiling=old.tiling,
        peers=old.peers,
        blended=old.peers is not None,
    )
    return Label(interned(form), None if old.kind is Kind.SEALED else rows)


def of_copy(label: Label, offset_bytes: int, layout: Layout, name: str) -> Label:
    """The label of a contiguous copy of a view of a storage, which the request `name` makes."""
    trace, tiling = Trace(), label.form.tiling
    size_bytes = tiling.period_bytes * tiling.count if tiling else layout.span_bytes
    view = read(trace, trace.label(0, label), size_bytes, offset_bytes, layout, name)
    to = Destination.fresh(Layout.contiguous(layout.dtype, layout.shape))
    return write(RuleCall(trace, name), to, view).label()
