"""Decides whether a sum over records may run, what it costs, and whether its result is open."""

from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass

from farpoint.config import MIN_RECORDS_FLOOR
from farpoint.errors import ObjectLost, ReleaseRefused
from farpoint.site.catalogue import Catalogue
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.audit_chain import RELEASE
from farpoint.site.policy.budgets import Budgets
from farpoint.site.policy.gate import Gate
from farpoint.site.policy.labels import OPEN, Label, of_aggregate
from farpoint.site.policy.privacy import overruns
from farpoint.site.policy.privacy.records import Records
from farpoint.wire.passes import Pass, Rows

_PASSES_MAX = 64
"""Open at a time in one session. To forget one only starts the next sooner."""
_LOWERED = "the steward has lowered your budget, or the dataset's cap, below what is spent"


@dataclass(frozen=True, slots=True)
class Admission:
    records: Records
    is_private: bool
    label: Label
    """The result's: open if it is paid for, and otherwise an aggregate."""


class SumGate:
    """One for each session, beside its `Gate`."""

    def __init__(self, gate: Gate, catalogue: Catalogue, audit: Audit, researcher: str) -> None:
        self._audit = audit
        self._gate = gate
        self._budgets = Budgets(catalogue)
        self._catalogue = catalogue
        self.researcher = researcher
        self._passes: dict[Hashable, Pass] = {}

    def admit(
        self, records: Records, rows: int, noise: float, captured: Sequence[Label]
    ) -> Admission:
        source = records.source
        self.require(records)
        grant = self._gate.grant_for_sum(source)
        if grant.release == "private":
            if not noise:
                self._refuse(records, "your grant is private, so a sum needs noise")
            if not all(label.is_open for label in captured):
                self._refuse(records, "the function reads a tensor that comes from protected data")
            if error := overruns.refusal(self._catalogue, self.researcher, source.dataset):
                self._gate.refuse(error, [source.dataset], 0, "researcher")
            return Admission(records, True, OPEN)
        if rows < (needed := max(grant.min_records, MIN_RECORDS_FLOOR)):
            self._refuse(records, f"it has {rows} rows, and your grant asks for {needed}")
        counts = [self._gate.records_behind(label) for label in captured if not label.is_open]
        if not all(counts):
            self._refuse(records, "the function reads a protected tensor that is no aggregate")
        sources = {source}.union(*(label.sources for label in captured))
        return Admission(records, False, of_aggregate(sources, min([rows, *counts])))

    def require(self, records: Records) -> None:
        """Raises once the steward has withdrawn any of them."""
        self._gate.require_records([records.label])

    def has_ended(self, admission: Admission) -> bool:
        """Whether the steward has taken back the grant, or records, since the sum was admitted."""
        try:
            self.require(admission.records)
        except ObjectLost:
            return True
        if admission.is_private:
            return not self._gate.has_grant(admission.records.source)
        return self._gate.revoked(admission.label) is not None

    def charging(self, admission: Admission, rows: Rows, noise: float) -> Callable[[], None] | None:
        """The disk work that pays for a sum, or None if its pass is paid for already."""
        if not admission.is_private:
            return None
        records = admission.records
        if records.numbering not in self._passes:
            if len(self._passes) >= _PASSES_MAX:
                self._passes.clear()
            self._passes[records.numbering] = Pass(records.count)
        current = self._passes[records.numbering]

        def charge() -> None:
            try:
                self._budgets.charge(records.source.dataset, self.researcher, cost)
            except ReleaseRefused as error:
                self._gate.refuse(error, [records.source.dataset], 0, "researcher")
            current.add(rows, noise)

        if cost := current.cost(rows, noise):
            return charge
        self.label(admission)
        current.add(rows, noise)
        return None

    def count_death(self, admission: Admission, lock: int) -> None:
        """Of a process that had begun on the records. It waits for the disk."""
        if admission.is_private:
            terms = (self.researcher, admission.records.source.dataset, lock)
            overruns.Overruns(self._catalogue, self._audit, *terms).add(overruns.DIED)

    def auditing(self, admission: Admission, size_bytes: int) -> Callable[[], None] | None:
        """The disk work that logs an open result, or None if the log needs none."""
        kind = self._gate.event(RELEASE, admission.records.source, "a private sum")
        if not admission.is_private or self._audit.try_tally(kind, size_bytes):
            return None
        return lambda: self._audit.write(kind, size_bytes)

    def label(self, admission: Admission) -> Label:
        """The grant may have ended meanwhile, and an open result passes no gate again."""
        self.require(admission.records)
        if admission.is_private:
            if not self._budgets.covers_spent(self._gate.grant_for_sum(admission.records.source)):
                self._refuse(admission.records, _LOWERED)
        elif denial := self._gate.revoked(admission.label):
            raise denial
        return admission.label

    def _refuse(self, records: Records, reason: str) -> None:
        error = ReleaseRefused(f"this sum over {records.source.dataset!r} is refused: {reason}")
        self._gate.refuse(error, [records.source.dataset], 0, "researcher")
