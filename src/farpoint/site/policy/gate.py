"""The one place that decides what a session may open, and what may leave the site.

Labels say what a value owes to which datasets. The gate holds them against the grants in force
at that moment, and writes the audit log before anything is handed over.
"""

import functools
import itertools
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple, NoReturn

from msgspec.structs import replace
from torch import Tensor

from farpoint.errors import AccessDenied, FarpointError, OperationFailed, ReleaseRefused
from farpoint.site.policy.audit import Audit, EventKind
from farpoint.site.policy.budgets import Budgets
from farpoint.site.policy.grants import Grant, Grants
from farpoint.site.policy.labels import Kind, Label, Source, encoding, holds_any
from farpoint.site.policy.labels.label import (
    FORMS_CACHED_MAX,
    Form,
    interned,
    of_aggregate,
    of_field,
)
from farpoint.site.policy.labels.rows import Ids
from farpoint.site.policy.save_names import SaveNames, as_asked
from farpoint.site.policy.withdrawals import Withdrawals, lost
from farpoint.site.store import Description, Records, Store, Timing
from farpoint.site.store.reader import Stored, StoredView
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Budget, DatasetInfo

_SHARED = "shared"
_IMPORTS_CACHED_MAX = 4


class Gate:
    """One for each session. Methods that reach the disk block, so call them on a worker thread."""

    def __init__(
        self,
        site_name: str,
        researcher: str,
        stream_id: str,
        grants: Grants,
        budgets: Budgets,
        audit: Audit,
        store: Store,
    ) -> None:
        self._site_name = site_name
        self._researcher = researcher
        self._stream_id = stream_id
        self._grants = grants
        self._audit = audit
        self._budgets = budgets
        self._store = store
        self._names = SaveNames(researcher, grants, store)

    def try_release(self, label: Label, size_bytes: int, destination: str) -> bool:
        """Let a value go if that needs no disk. Otherwise `release` must decide."""
        if not label.form.sources:
            return True
        datasets, sources, records = _terms(label.form)
        for source in sources:
            if not _permits(self._grants.find(source.dataset, self._researcher), source, records):
                return False
        kind = EventKind("release", (self._researcher, datasets, self._stream_id), destination)
        return not self._grants.releases_stopped() and self._audit.try_tally(kind, size_bytes)

    def release(self, label: Label, size_bytes: int, destination: str) -> None:
        """Returns only if the value may go to `destination`: "researcher", or a site's name."""
        if self.try_release(label, size_bytes, destination):
            return
        self._check_release(label.form, size_bytes, destination)
        self._audit.tally(
            "release",
            self._researcher,
            _terms(label.form).datasets,
            size_bytes=size_bytes,
            destination=destination,
            stream=self._stream_id,
        )
        # The log's disk may have taken any time, and a steward may have acted meanwhile.
        self._check_release(label.form, size_bytes, destination)

    def revoked(self, label: Label) -> FarpointError | None:
        """The error for a value whose researcher has lost a grant that it needs."""
        try:
            for source in _terms(label.form).sources:
                self._covering(source, fresh=False)
        except AccessDenied as error:
            return lost("this value") if Withdrawals(self._store).takes(label) else error
        return None

    def has_grant(self, source: Source) -> bool:
        """Of any kind."""
        return self._grants.find(source.dataset, self._researcher) is not None

    def open(self, name: str, revision: str | None = None) -> tuple[Stored, dict[str, Label]]:
        """A saved field that held records since withdrawn has no label."""
        try:
            with self._names.finding(name) as name:
                # Opening may copy the dataset to an empty folder, so strangers are refused first.
                found = self._store.describe(name)
                if found.owner != self._researcher and not self._grant_on(found):
                    raise Store.unavailable(name)
                stored = self._store.open(name, revision)
                labels = self._labels(stored.description)
        except AccessDenied as error:
            self.refuse(error, [name], 0, "")
        size_bytes = sum(each.layout.span_bytes for each in stored.readers.values())
        self._record("open", [name, *_datasets(labels.values())], size_bytes)
        return stored, labels

    def save(
        self,
        name: str,
        fields: Mapping[str, tuple[Tensor | StoredView, Label, int, Layout]],
        overwrite: bool,
        still_wanted: Callable[[], bool],
        timing: Timing | None = None,
    ) -> None:
        """Each field is a view, then its storage's label, its byte offset and its layout."""
        of_copy = functools.cache(encoding.of_copy)
        labels = {
            field: of_copy(label, offset, layout, "save")
            for field, (_, label, offset, layout) in fields.items()
        }
        tensors = {field: tensor for field, (tensor, *_) in fields.items()}
        self.require_records(labels.values())
        sources = self._require_grants(labels.values(), "")
        check = functools.partial(self.require_records, labels.values())

        def is_wanted() -> bool:
            self._names.check_place(name)
            return still_wanted()

        try:
            with self._names.placing(name) as name:
                saved = self._store.save(
                    name,
                    tensors,
                    owner=self._researcher,
                    provenance=encoding.encode(labels),
                    overwrite=overwrite,
                    still_wanted=is_wanted,
                    timing=timing,
                    on_start=check,
                )
        except OperationFailed:
            # A withdrawal may have cancelled it.
            check()
            raise
        if sources and (taken := Withdrawals(self._store).fields_taken(saved)):
            self._store.erase(saved, taken)
        self._record_done(
            "save", [name, *sources], sum(each.span_bytes for each in saved.fields.values())
        )

    def require_records(self, labels: Iterable[Label]) -> None:
        """Raises if a value holds records that have been withdrawn or deleted."""
        if any(map(Withdrawals(self._store).takes, set(labels))):
            raise lost("the value")

    def delete(self, name: str, timing: Timing | None = None) -> None:
        try:
            with self._names.finding(name) as name:
                self._store.delete(name, owner=self._researcher, timing=timing)
        except AccessDenied as error:
            self.refuse(error, [name], 0, "")
        self._record_done("delete", [name], 0)

    def catalogue(self) -> list[DatasetInfo]:
        """The researcher's own saves, and the imports on which they have a grant."""
        found = {}
        # In name order, so a save comes after the import that it stands beside, and hides it.
        for item in self._store.list_for(self._researcher, self._grants.datasets(self._researcher)):
            if item.owner == self._researcher:
                name = as_asked(item.name)
                found[name] = self._info(replace(item, name=name), None)
            elif grant := self._grant_on(item):
                found[item.name] = self._info(item, grant)
        return [found[name] for name in sorted(found)]

    def open_for_sums(self, name: str, revision: str | None) -> tuple[Stored, Source, DatasetInfo]:
        """Any grant allows it, since the records stay out of the session's objects."""
        try:
            with self._names.finding(name) as stored_name:
                found = self._store.describe(stored_name)
            if found.owner == self._researcher:
                raise AccessDenied(f"{name!r} is your own save: open it with `site.dataset`")
            grant = self._grant_on(found)
            stored = self._store.open(name, revision) if grant else None
            if not grant or not stored or stored.version != found.version:
                raise Store.unavailable(name)
        except AccessDenied as error:
            self.refuse(error, [name], 0, "")
        self._record("open", [name], 0)
        return stored, _source(stored.description, grant), self._info(stored.description, grant)

    def grant_for_sum(self, source: Source) -> Grant:
        """The grant in force at this moment, if releases are not stopped."""
        try:
            grant = self._in_force(source, fresh=True)
        except AccessDenied as error:
            self.refuse(error, [source.dataset], 0, "researcher")
        if grant.release == "private" and self._grants.releases_stopped(fresh=True):
            self.refuse(self._stopped(), [source.dataset], 0, "researcher")
        return grant

    def records_behind(self, label: Label) -> int:
        """How many records a value is an aggregate of: 0 if it is none."""
        return _terms(label.form).records

    def event(self, event: str, source: Source, detail: str) -> EventKind:
        """For the audit log: something that a private sum tells its researcher."""
        holder = (self._researcher, (source.dataset,), self._stream_id)
        return EventKind(event, holder, "researcher", detail)

    def ended(self, source: Source) -> AccessDenied | None:
        """The error for every value from an import, once its grant has ended or become private."""
        for fresh in (False, True):
            grant = self._grants.find(source.dataset, self._researcher, fresh=fresh)
            if grant and grant.release == "aggregates":
                return None
        if grant:
            return self._only_sums(source.dataset)
        # The records of an import that is gone are taken back as withdrawn ones.
        entry = self._store.entry(source.dataset)
        return self._no_grant(source.dataset) if entry and entry.version == source.version else None

    def pack(self, label: Label, offset: int, layout: Layout, to: str) -> bytes:
        """The label of a contiguous copy of a view, for the researcher `to` to adopt."""
        copy = encoding.of_copy(label, offset, layout, "share")
        if sources := self._require_grants([copy], to):
            self._record("share", sources, layout.elements * layout.item_bytes, to)
        return encoding.encode({_SHARED: copy})

    def unpack(self, packed: bytes) -> Label:
        """Adoption. From here on the adopter's own grants apply."""
        label = encoding.decode(packed)[_SHARED]
        self.require_records([label])
        if sources := self._require_grants([label], ""):
            self._record("adopt", sources, 0)
        return self._on_own_terms(label)

    def _labels(self, dataset: Description) -> dict[str, Label]:
        if dataset.owner == self._researcher:
            saved = encoding.decode(dataset.provenance)
            withdrawals = Withdrawals(self._store)
            gone = {*dataset.erased, *withdrawals.fields_taken(dataset)}
            if not (kept := [field for field in dataset.fields if field not in gone]):
                raise lost(f"the save {dataset.name!r}")
            current = withdrawals.brought_up_to_date
            return {
                field: self._on_own_terms(current(self._carried_over(saved[field])))
                for field in kept
            }
        grant = self._grant_on(dataset)
        if grant is None:
            raise Store.unavailable(dataset.name)
        if grant.release == "private":
            raise self._only_sums(dataset.name)
        source, ids = replace(_source(dataset, grant), by_id=True), _ids(dataset.records)
        return {
            field: of_field(source, field, ids, item.span_bytes // item.shape[0])
            for field, item in dataset.fields.items()
        }

    def _carried_over(self, label: Label) -> Label:
        """A saved aggregate outlives its import, under whatever grant its dataset's name has."""
        current = {}
        for source in label.sources:
            grant = self._grants.find(source.dataset, self._researcher, fresh=True)
            if grant and grant.version != source.version:
                current[source] = replace(source, version=grant.version, withdrawals=0)
        if not current or any(holds_any(label, each.dataset, None) for each in current):
            return label
        form = label.form.but(sources=frozenset(current.get(each, each) for each in label.sources))
        # A running total's rows would be taken for those of the new import.
        return of_aggregate(form.sources, form.records) if form.is_ripe else Label(form, label.rows)

    def _on_own_terms(self, label: Label) -> Label:
        if not label.form.sources:
            return label
        sources = frozenset(
            replace(item, min_records=self._covering(item, fresh=False).min_records)
            for item in _terms(label.form).sources
        )
        return Label(interned(label.form.but(sources=sources)), label.rows)

    def _grant_on(self, dataset: Description) -> Grant | None:
        grant = self._grants.find(dataset.name, self._researcher, fresh=True)
        return (
            grant if grant and dataset.owner is None and grant.version == dataset.version else None
        )

    def _covering(self, source: Source, fresh: bool = True) -> Grant:
        """The grant that lets the researcher hold a pointer to a value from that import."""
        grant = self._in_force(source, fresh)
        if grant.release == "aggregates":
            return grant
        if not fresh:
            return self._covering(source)
        raise self._only_sums(source.dataset)

    def _no_grant(self, dataset: str) -> AccessDenied:
        return AccessDenied(
            f"this value comes from dataset {dataset!r} at {self._site_name}, on which "
            f"{self._researcher} has no grant, or one that has ended. Ask the site's steward"
        )

    def _only_sums(self, dataset: str) -> AccessDenied:
        return AccessDenied(
            f"your grant on {dataset!r} at {self._site_name} is private, so it gives no pointer to "
            f"the records or to values computed from them. Use `site.private({dataset!r}).sum` or "
            "`fp.Privacy`, or ask the steward for an aggregates grant"
        )

    def _stopped(self) -> ReleaseRefused:
        return ReleaseRefused(
            f"the steward of {self._site_name} has stopped all releases. Ask them why"
        )

    def _info(self, dataset: Description, grant: Grant | None) -> DatasetInfo:
        info = DatasetInfo(dataset.name, dataset.fields, dataset.owner)
        if grant:
            terms = (grant.release, grant.min_records, grant.expires)
            described = dict.fromkeys(dataset.fields, FieldDescription()) | dataset.descriptions
            # A fact may come from a single record.
            described = {field: replace(each, facts=()) for field, each in described.items()}
            info = DatasetInfo(dataset.name, dataset.fields, None, *terms, described)
        if grant and grant.release == "private":
            balance = self._budgets.balance(dataset.name, self._researcher)
            info = replace(info, budget=Budget(grant.epsilon, grant.delta, *balance))
        ids = dataset.records.ranges()
        return replace(
            info,
            import_id=dataset.version,
            record_ids=ids,
            appends=dataset.appends,
            revision=dataset.revision,
            is_lost=dataset.is_lost,
        )

    def _in_force(self, source: Source, fresh: bool) -> Grant:
        """The grant in force on the import that a value comes from."""
        grant = self._grants.find(source.dataset, self._researcher, fresh=fresh)
        if grant is None:
            raise self._no_grant(source.dataset)
        if grant.version == source.version:
            return grant
        if not fresh:
            return self._in_force(source, fresh=True)
        raise AccessDenied(
            f"this value comes from an import of {source.dataset!r} that the steward of "
            f"{self._site_name} has since replaced. Open the dataset again and recompute it"
        )

    def _require_grants(self, labels: Iterable[Label], destination: str) -> list[str]:
        labels = list(labels)
        datasets = _datasets(labels)
        try:
            for source in frozenset().union(*(label.sources for label in labels)):
                self._covering(source)
        except AccessDenied as error:
            self.refuse(error, datasets, 0, destination)
        return datasets

    def _check_release(self, form: Form, size_bytes: int, destination: str) -> None:
        datasets, sources, _ = _terms(form)
        for source in sources:
            self._check_afresh(form, source, size_bytes, destination)
        if self._grants.releases_stopped():
            self.refuse(self._stopped(), datasets, size_bytes, destination)

    def _check_afresh(self, form: Form, source: Source, size_bytes: int, destination: str) -> None:
        datasets, _, records = _terms(form)
        try:
            grant = self._covering(source)
        except AccessDenied as denial:
            self.refuse(denial, datasets, size_bytes, destination)
        if not _permits(grant, source, records):
            error = ReleaseRefused(f"this may not leave {self._site_name}: {_reason(form, grant)}")
            self.refuse(error, datasets, size_bytes, destination)

    def refuse(
        self, error: FarpointError, datasets: Iterable[str], size_bytes: int, destination: str
    ) -> NoReturn:
        self._audit.tally(
            "refusal",
            self._researcher,
            tuple(datasets),
            size_bytes=size_bytes,
            destination=destination,
            detail=str(error),
            stream=self._stream_id,
        )
        raise error from None

    def _record_done(self, event: str, datasets: list[str], size_bytes: int) -> None:
        try:
            names = list(dict.fromkeys(datasets))
            self._audit.record_done(event, self._researcher, names, size_bytes)
        except OperationFailed as error:
            raise OperationFailed(f"it has taken effect, but is not confirmed: {error}") from error

    def _record(self, event: str, datasets: list[str], size_bytes: int, to: str = "") -> None:
        names = list(dict.fromkeys(datasets))
        self._audit.record(event, self._researcher, names, size_bytes=size_bytes, destination=to)


class _Terms(NamedTuple):
    datasets: tuple[str, ...]
    sources: tuple[Source, ...]
    records: int
    """That the value is an aggregate of: 0 if it is none."""


@functools.lru_cache(maxsize=FORMS_CACHED_MAX)
def _terms(form: Form) -> _Terms:
    sources = tuple(sorted(form.sources, key=lambda source: source.dataset))
    datasets = tuple(dict.fromkeys(source.dataset for source in sources))
    return _Terms(datasets, sources, form.records)


def _source(dataset: Description, grant: Grant) -> Source:
    withdrawals = len(dataset.records.withdrawals)
    return Source(dataset.name, grant.min_records, dataset.version, withdrawals)


@functools.lru_cache(maxsize=_IMPORTS_CACHED_MAX)
def _ids(records: Records) -> range | Ids:
    ranges = [range(*each) for each in records.ranges()]
    return ranges[0] if len(ranges) == 1 else Ids(itertools.chain(*ranges))


def _datasets(labels: Iterable[Label]) -> list[str]:
    return sorted({source.dataset for label in labels for source in label.sources})


def _permits(grant: Grant | None, source: Source, records: int) -> bool:
    return (
        grant is not None
        and grant.release == "aggregates"
        and grant.version == source.version
        and records >= grant.min_records
    )


def _reason(form: Form, grant: Grant) -> str:
    needed = max(grant.min_records, form.min_records)
    cure = f"Reduce over at least {needed} distinct records, with a sum or a mean for example"
    if form.kind is Kind.RECORDS:
        return f"{form.cause} gives separate values for each record, which never leave. {cure}"
    if form.fits_sum:
        return (
            f"it was fitted to a sum in which some elements rest on under {needed} records. "
            "Leave those elements out before you take the sum"
        )
    if form.kind is Kind.SEALED:
        return f"it is sealed, because {form.cause}"
    if records := _terms(form).records:
        return (
            f"it rests on an aggregate of {records} records, and your grant on {grant.dataset!r} "
            f"now asks for {grant.min_records}. Open the dataset again and recompute it"
        )
    return (
        f"{form.cause}, so it singles out {form.support} of the {needed} distinct records that it "
        f"must be spread over. {cure}, or accumulate or train on more of them first"
    )
