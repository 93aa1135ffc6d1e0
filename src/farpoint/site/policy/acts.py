"""Sees the steward's acts through, however often their commands are killed.

An act is noted as an intent, takes effect in one atomic step, and is then concluded: all that
follows from it is done, it is logged, and the intent goes. Concluding can be repeated, so any later
command or start does it for an intent that was left. One whose step never happened is dropped.
"""

import contextlib
import functools
import logging
import time
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING

from farpoint.config import SiteConfig
from farpoint.errors import AccessDenied, FarpointError, ObjectLost, OperationFailed
from farpoint.site.catalogue import Catalogue
from farpoint.site.catalogue.interface import Unread
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.grants import STALE_SECONDS_MAX, Grants, grant_on_record
from farpoint.site.policy.intents import Act, Intents, signed

if TYPE_CHECKING:
    from farpoint.site.store import Description, Store

_SWITCHES = ("revoke", "block", "stop-releases")
"""These need neither the store nor PyTorch, and must not wait for them."""
_log = logging.getLogger(__name__)

_Step = Callable[[], object]


class Acts:
    def __init__(
        self,
        config: SiteConfig,
        catalogue: Catalogue,
        grants: Grants,
        audit: Audit,
        store: Callable[[], "Store"],
    ) -> None:
        self._run_dir = config.run_dir
        self._catalogue, self._grants, self._audit, self._store = catalogue, grants, audit, store
        self._intents = Intents(config.state, catalogue)
        self.erased: list[Description] = []
        """The saves that this has erased fields from."""

    @contextlib.contextmanager
    def doing(self, act: Act) -> Iterator[None]:
        """The block is the act's step."""
        with self._intents.begun(act):
            try:
                yield
            except FarpointError:
                # It may have taken effect all the same.
                with _logging_errors(act):
                    self._take_up(act)
                raise
            self._conclude(act, is_logged=False)

    def resume(self, act: Act) -> bool:
        """Finish an earlier try at this act, and say whether there was one that took effect."""
        with contextlib.closing(self._intents.abandoned()) as abandoned:
            found = [
                self._take_up(each)
                for each in abandoned
                if (each.event, each.dataset) == (act.event, act.dataset)
                and act.researcher in (each.researcher, "")
            ]
        return any(found)

    def follow_up(self, act: Act) -> None:
        """Do what follows from an act whose intent is gone, or could never be noted."""
        _try_all(self._sequel(act))

    def finish(self, *, switches_only: bool = False) -> None:
        """Conclude what earlier commands left. One that cannot be yet is logged, and stays."""
        for act in self._intents.abandoned():
            if act.event in _SWITCHES or not switches_only:
                with _logging_errors(act):
                    self._take_up(act)

    def has_effect(self, act: Act) -> bool:
        if act.event == "revoke":
            return grant_on_record(self._catalogue, act.dataset, act.researcher) is None
        if act.event == "block":
            return act.researcher in self._grants.blocked()
        if act.event == "stop-releases":
            return self._grants.is_switch_set()
        if act.event == "withdraw":
            entry = self._store().entry(act.dataset)
            is_same = entry is not None and entry.version == act.version
            return bool(entry and is_same and act.record in entry.records.withdrawn)
        found = self._describe(act.dataset)
        if act.adds_records:
            return bool(found and any(each.token == act.version for each in found.records.batches))
        if found is None or found.version != act.version:
            return act.event == "delete"
        return act.event == "erase" and act.field in found.erased

    def revoke_all(self, dataset: str, *, but_for_saves: bool = False) -> None:
        """The grants on a name that has no dataset."""
        _try_all(
            functools.partial(self._revoke, dataset, grant.researcher)
            for grant in self._grants.list()
            if grant.dataset == dataset and (grant.version or not but_for_saves)
        )

    def purge(self, datasets: Iterable["Description"]) -> None:
        """Erase what these saves hold of records that are gone."""
        # Imported late, since labels need PyTorch.
        from farpoint.site.policy.withdrawals import Withdrawals

        withdrawals = Withdrawals(self._store(), erases=True)

        def erase(save: "Description") -> None:
            if save.is_lost and self._store().has_data(save.name):
                raise ObjectLost(
                    f"the records are out of use, but {save.owner}'s save {save.name!r} cannot be "
                    "read, so it may still hold them: restore or delete it, and run this again"
                )
            if fields := withdrawals.fields_taken(save):
                detail = signed("it held records that are gone")
                act = Act(
                    "erase", save.owner or "", save.name, detail, 0, save.version, 0, fields[0]
                )
                with self.doing(act):
                    self._store().erase(save, fields)
                    self.erased.append(save)
            elif save.erased:
                # It fails while an earlier erasure cannot be finished on some disk.
                self._describe(save.name)

        _try_all(functools.partial(erase, each) for each in datasets if each.owner is not None)

    def _take_up(self, act: Act) -> bool:
        if not self.has_effect(act):
            self._intents.end(act)
            return False
        self._conclude(act, self._is_logged(act))
        return True

    def _conclude(self, act: Act, is_logged: bool) -> None:
        # The intent stays until the catalogue counts the entry, whose loss nothing else would show.
        with contextlib.suppress(Unread):
            _try_all([*self._sequel(act), *([] if is_logged else [lambda: self._record(act)])])
            if is_logged and act.event in _SWITCHES:
                self._audit.anchor()
            self._intents.end(act)

    def _sequel(self, act: Act) -> list[_Step]:
        name = act.dataset
        purge = functools.partial(self._purge_site, name)
        if act.event == "withdraw":
            return [purge, lambda: self._store().withdraw(name, act.version, [act.record])]
        if act.event == "delete" and not act.researcher:
            return [purge, lambda: self._end_grants(name)]
        if act.event == "import":
            purges = [purge] if act.overwrites else []
            return [lambda: self._grants.carry_over(name, act.version), *purges]
        return []

    def _purge_site(self, name: str) -> None:
        from farpoint.site.policy.sweeps import await_sums, await_sweeps
        from farpoint.site.policy.withdrawals import erase_shares, erase_unfinished_saves

        generation = self._catalogue.generation
        outwait_cached_grants()
        store = self._store()
        # Unfinished saves come before the listing, so that none slips between the two. Tidying
        # sweeps what dead writers left.
        _try_all(
            [
                lambda: store.require_confirmed(name),
                lambda: erase_shares(store, self._run_dir),
                lambda: erase_unfinished_saves(store),
                store.tidy,
                lambda: self.purge(store.list()),
                store.require_all_known,
                lambda: await_sweeps(self._run_dir, generation),
                lambda: await_sums(self._run_dir, name, store.entry(name)),
            ]
        )

    def _end_grants(self, dataset: str) -> None:
        """The name may have been imported, or granted for its saves' sake, since the deletion."""
        entry = self._store().entry(dataset)
        if entry is None or entry.owner is not None or self._describe(dataset) is None:
            self.revoke_all(dataset, but_for_saves=True)

    def _revoke(self, dataset: str, researcher: str) -> None:
        with self.doing(Act("revoke", researcher, dataset, signed("its dataset is gone"))):
            self._grants.revoke(dataset, researcher)

    def _describe(self, name: str) -> "Description | None":
        try:
            return self._store().describe(name)
        except AccessDenied:
            return None

    def _is_logged(self, act: Act) -> bool:
        wanted = act.event, act.researcher, act.datasets, act.detail
        # A log that cannot be read must not keep records from being erased.
        with contextlib.suppress(OperationFailed):
            return any(
                entry.time >= act.began
                and (entry.event, entry.researcher, entry.datasets, entry.detail) == wanted
                for entry in self._audit.entries()
            )
        return False

    def _record(self, act: Act) -> None:
        try:
            self._audit.record(
                act.event,
                act.researcher,
                act.datasets,
                detail=act.detail,
                size_bytes=act.size_bytes,
            )
        except Unread:
            raise
        except OperationFailed as error:
            raise OperationFailed(f"it has taken effect, but is not logged: {error}") from error


def outwait_cached_grants() -> None:
    """So that a change is in force in every executor by the time that its command returns."""
    time.sleep(STALE_SECONDS_MAX)


def _try_all(steps: Iterable[_Step]) -> None:
    """One that fails keeps no other from being done. It raises the first error."""
    errors = []
    for step in steps:
        try:
            step()
        except FarpointError as error:
            errors.append(error)
    if errors:
        raise errors[0]


@contextlib.contextmanager
def _logging_errors(act: Act) -> Iterator[None]:
    try:
        yield
    except FarpointError as error:
        _log.error("`%s %s` is unfinished: %s", act.event, act.dataset or act.researcher, error)
