"""What a data steward does to a site, running or stopped.

An act that widens access is in the audit log before it takes effect. An act that narrows it takes
effect first, so a log that cannot be written never keeps a door open. `acts` sees those,
and imports, through to their entries in the log.
"""

import contextlib
import functools
import logging
import math
import os
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import TYPE_CHECKING

from farpoint.accounting import cost_of
from farpoint.config import SiteConfig, check_name
from farpoint.errors import AccessDenied, ObjectLost, OperationFailed, SetupError
from farpoint.site.catalogue import Embedded, stalls
from farpoint.site.locks import hurrying
from farpoint.site.policy import terms
from farpoint.site.policy.acts import Acts, outwait_cached_grants
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.budgets import Budgets, default_budget
from farpoint.site.policy.grants import Grant, Grants, Release, grant_on_record
from farpoint.site.policy.intents import Act, signed
from farpoint.site.policy.migration import migrate_grants
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.layout import Layout

if TYPE_CHECKING:
    import torch

    from farpoint.site.store import Batch, Description, Entry, Store, Writer

_IDS_LOGGED_MAX = 100
_LOGGING_S_MAX = 10
"""How long a switch that has taken effect waits for its entry in the log."""
_log = logging.getLogger(__name__)


class Steward:
    def __init__(self, config: SiteConfig, *, for_switches: bool = False) -> None:
        """One `for_switches` can revoke, block and stop releases whichever disk has failed."""
        if os.path.exists(config.state) and config.state.stat().st_uid != os.geteuid():
            # Root could write here, but the site could not read what root had written.
            uid = config.state.stat().st_uid
            raise SetupError(
                f"{config.state} belongs to user {uid}: run this as the site's own user, "
                f"for example with sudo -u '#{uid}'"
            )
        self._config, self._is_for_switches = config, for_switches
        self.catalogue = Embedded.of(config, for_switches=for_switches)
        with contextlib.suppress(OSError) if for_switches else contextlib.nullcontext():
            if for_switches:
                self.catalogue.admit(config.state.resolve())
            migrate_grants(config.state, self.catalogue)
        self.grants = Grants(self.catalogue)
        self.budgets = Budgets(self.catalogue)
        self.audit = Audit(config.state, self.catalogue)
        self.acts = Acts(config, self.catalogue, self.grants, self.audit, lambda: self.store)

    @functools.cached_property
    def store(self) -> "Store":
        # Imported late: revoking and the stop switch must not wait for PyTorch to load.
        from farpoint.site.policy.logged_writes import logged_writes
        from farpoint.site.store import Store

        log = functools.partial(logged_writes, self._config.state)
        return Store(self._config.stores, self._config.run_dir, self.catalogue, log=log)

    def add_dataset(
        self,
        name: str,
        fields: Mapping[str, "torch.Tensor"],
        overwrite: bool = False,
        descriptions: Mapping[str, FieldDescription] | None = None,
    ) -> None:
        """Import protected data. Axis 0 of every field is the records."""
        with self.importing(name, self.store.layouts(fields), overwrite, descriptions) as writer:
            for field, tensor in fields.items():
                writer.write(field, tensor)

    def append(self, name: str, fields: Mapping[str, "torch.Tensor"]) -> range:
        """Add records to an import. It gives their ids."""
        with self.importing(name, self.store.layouts(fields), append=True) as writer:
            for field, tensor in fields.items():
                writer.write(field, tensor)
        return writer.record_ids

    @contextlib.contextmanager
    def importing(
        self,
        name: str,
        layouts: Mapping[str, Layout],
        overwrite: bool = False,
        descriptions: Mapping[str, FieldDescription] | None = None,
        append: bool = False,
        write_map: Callable[["Batch"], None] | None = None,
    ) -> Iterator["Writer"]:
        """Stream protected data in. Overwriting moves the grants; a new dataset has none.

        Records that have names need `write_map`, which is called just before they are committed.
        """
        if append and overwrite:
            raise SetupError("appending and overwriting exclude each other: choose one")
        self.acts.finish()
        is_named = write_map is not None
        if append:
            self.import_named(name)
            writing = self.store.appender(name, layouts, descriptions, is_named)
        else:
            writing = self.store.writer(
                name,
                layouts,
                owner=None,
                overwrite=overwrite,
                descriptions=descriptions,
                is_named=is_named,
            )
        with contextlib.ExitStack() as around_commit, writing as writer:
            yield writer
            [batch] = writer.description.records.batches
            what = f"{batch.stop} records"
            if append:
                records = self.import_named(name).records
                batch = records.with_batch(batch.token, batch.stop, is_named).batches[-1]
                what = f"records {batch.start} to {batch.stop - 1}"
            else:
                self._end_stray_grants(name)
            if write_map:
                write_map(batch)
            act = Act(
                "append" if append else "import",
                dataset=name,
                detail=signed(what),
                size_bytes=sum(each.elements * each.item_bytes for each in layouts.values()),
                version=batch.token,
                overwrites=overwrite,
            )
            around_commit.enter_context(self.acts.doing(act))

    def withdraw(
        self, name: str, ids: Collection[int], version: str | None = None
    ) -> list["Description"]:
        """Erase records from an import and from all that holds them. It gives those saves.

        With a `version`, it is refused if the import has been replaced since the ids were chosen.
        """
        if not ids:
            raise SetupError("say which records to withdraw")
        found, listed = self.import_named(name), ", ".join(map(str, sorted(ids)[:_IDS_LOGGED_MAX]))
        act = Act(
            "withdraw",
            dataset=name,
            detail=signed(f"{len(set(ids))} records, ids {listed}"),
            version=version or found.version,
            record=min(set(ids).difference(found.records.withdrawn) or ids),
        )
        self.acts.erased.clear()
        is_done = self.acts.has_effect(act) and self.acts.resume(act)
        self.acts.finish()
        if not is_done:
            with self.acts.doing(act):
                self.store.withdraw(name, act.version, ids)
        return self.acts.erased.copy()

    def delete_dataset(self, name: str) -> None:
        """Delete an import or any researcher's save, with its grants and copies of its records."""
        found: Description | Entry | None
        try:
            found = self._describe(name)
        except (ObjectLost, OperationFailed):
            found = self.store.entry(name)
        except SetupError:
            if not self.acts.resume(act := Act("delete", dataset=name)):
                if self.store.entry(name):
                    self.acts.follow_up(act)
                raise
            self.acts.finish()
            return
        owner, version = (found.owner, found.version) if found else (None, None)
        self.acts.finish()
        with self.acts.doing(Act("delete", owner or "", name, version=version or "")):
            self.store.delete(name, owner=owner)

    def grant(
        self,
        dataset: str,
        researcher: str,
        release: Release | None = None,
        min_records: int | None = None,
        expires: float | None = None,
        epsilon: float | None = None,
    ) -> Grant:
        """Give a grant or change one. `expires` is a Unix time, or infinity for never."""
        check_name("researcher", researcher)
        self.acts.finish()
        entry = self.store.entry(dataset)
        # It then opens nothing but the aggregates that were saved from the deleted import.
        is_for_saves = entry is not None and entry.version is None and release == "aggregates"
        version = "" if is_for_saves else self.import_named(dataset).version
        earlier = grant_on_record(self.catalogue, dataset, researcher)
        grant = terms.revised(
            dataset,
            researcher,
            version,
            earlier,
            release=release,
            min_records=min_records,
            expires=expires,
            epsilon=epsilon,
        )
        self._record("grant", researcher, [dataset], terms.in_words(grant))
        self.grants.put(grant, earlier)
        # A steward who gives one researcher more than the cap has chosen to let that much leave.
        budgets = cost_of(grant.epsilon, grant.delta) / default_budget()
        if epsilon is not None and budgets > self.budgets.cap(dataset):
            self.set_cap(dataset, math.ceil(budgets))
        if earlier:
            outwait_cached_grants()
        return grant

    def revoke(self, dataset: str, researcher: str) -> None:
        act = Act("revoke", researcher, dataset)

        def revoke() -> None:
            if not self.acts.has_effect(act):
                self._do(act, lambda: self.grants.revoke(dataset, researcher))
            elif not self._resumed(act):
                raise SetupError(
                    f"{researcher!r} has no grant on {dataset!r}: `farpoint site grants` lists them"
                )

        self._switch(act, revoke)

    def set_cap(self, dataset: str, budgets: float) -> None:
        """Let all of a dataset's researchers together spend this many default budgets."""
        if not 0 <= budgets < math.inf:
            raise SetupError(f"the cap must be a number of budgets, 0 or more, not {budgets}")
        self.acts.finish()
        self.import_named(dataset)
        self._record("cap", "", [dataset], f"{budgets:g} default budgets for all researchers")
        self.budgets.set_cap(dataset, budgets)

    def stop_releases(self, stopped: bool) -> None:
        if stopped:
            with self.catalogue.stopping():
                self._narrow(Act("stop-releases"), lambda: self.grants.stop_releases(True))
        else:
            self.acts.finish()
            self._record("resume-releases", "", [])
            self.grants.stop_releases(False)

    def block(self, name: str) -> None:
        """End the sessions or links of whoever has a certificate in that name, and admit none."""
        check_name("researcher", name)  # Every site's name fits this rule too.
        self._narrow(Act("block", name), lambda: self.grants.block(name, True))

    def unblock(self, name: str) -> None:
        self.acts.finish()
        if name not in self.grants.blocked():
            raise SetupError(f"{name!r} is not blocked: `farpoint site grants` lists who is")
        self._record("unblock", name, [])
        self.grants.block(name, False)
        outwait_cached_grants()

    def accept_audit_losses(self) -> None:
        """Let the log verify again after it came back old or empty. The loss stays on record."""
        self.acts.finish()
        self._record("accept-loss", "", [])
        self.audit.accept_losses()

    def _narrow(self, act: Act, change: Callable[[], object]) -> None:
        self._switch(act, functools.partial(self._do, act, change))

    def _do(self, act: Act, change: Callable[[], object]) -> None:
        if not (self.acts.has_effect(act) and self._resumed(act)):
            with self.acts.doing(act):
                change()
                outwait_cached_grants()
        self.acts.finish(switches_only=True)

    def _switch(self, act: Act, work: Callable[[], None]) -> None:
        """A write to the log cannot be cancelled, so a command leaves it behind."""
        since = time.monotonic()

        def is_overdue() -> bool:
            nonlocal since
            if not self.acts.has_effect(act):
                since = time.monotonic()
            if time.monotonic() > since + _LOGGING_S_MAX:
                raise OperationFailed(
                    "it has taken effect, but is not logged, since a disk does not answer: "
                    "mend it, and the next command or start will log it"
                )
            return False

        def run() -> None:
            with self._passing_holders(act):
                work()

        if self._is_for_switches:
            stalls.call(self._config.state, run, is_overdue, marks=False)
        else:
            run()

    @contextlib.contextmanager
    def _passing_holders(self, act: Act) -> Iterator[None]:
        """A switch needs no lock. Its entry in the log does, and can follow."""
        with hurrying() as hurry:
            try:
                yield
            except OperationFailed:
                if not (hurry.is_held_up and self.acts.has_effect(act)):
                    raise
                _log.warning("it has taken effect, and the next command or start will log it")

    def _resumed(self, act: Act) -> bool:
        """For a switch that is set already."""
        outwait_cached_grants()
        return self.acts.resume(act)

    def import_named(self, name: str) -> "Description":
        found = self._describe(name)
        if owner := found.owner:
            raise SetupError(f"{name!r} is {owner}'s own save: this is only for imports")
        return found

    def _describe(self, name: str) -> "Description":
        try:
            return self.store.describe(name)
        except AccessDenied:
            raise SetupError(
                f"{self._config.name} has no dataset {name!r}: `farpoint site datasets` lists them"
            ) from None

    def _end_stray_grants(self, name: str) -> None:
        """A deleted dataset's name may have grants, for the sake of what was saved from it."""
        try:
            self.store.describe(name)
        except ObjectLost:
            pass
        except AccessDenied:
            self.acts.revoke_all(name)

    def _record(self, event: str, researcher: str, datasets: list[str], what: str = "") -> None:
        self.audit.record(event, researcher, datasets, detail=signed(what))
