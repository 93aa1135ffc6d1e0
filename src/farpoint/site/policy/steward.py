"""What a data steward does to a site, running or stopped.

An act that widens access is in the audit log before it takes effect. An act that narrows it takes
effect first, so a log that cannot be written never keeps a door open.
"""

import contextlib
import functools
import math
import os
import time
from collections.abc import Collection, Iterator, Mapping
from typing import TYPE_CHECKING

from farpoint.accounting import cost_of
from farpoint.config import SiteConfig, check_name
from farpoint.errors import AccessDenied, ObjectLost, OperationFailed, SetupError
from farpoint.site.catalogue import Embedded
from farpoint.site.policy import terms
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.budgets import Budgets, default_budget
from farpoint.site.policy.grants import STALE_SECONDS_MAX, Grant, Grants, Release, grant_on_record
from farpoint.site.policy.migration import migrate_grants
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.layout import Layout

if TYPE_CHECKING:
    import torch

    from farpoint.site.store import Description, Store, Writer

_IDS_LOGGED_MAX = 100


class Steward:
    def __init__(self, config: SiteConfig) -> None:
        if config.state.exists() and config.state.stat().st_uid != os.geteuid():
            # Root could write here, but the site could not read what root had written.
            uid = config.state.stat().st_uid
            raise SetupError(
                f"{config.state} belongs to user {uid}: run this as the site's own user, "
                f"for example with sudo -u '#{uid}'"
            )
        self._config = config
        self.catalogue = Embedded.of(config)
        migrate_grants(config.state, self.catalogue)
        self.grants = Grants(self.catalogue)
        self.budgets = Budgets(self.catalogue)
        self.audit = Audit(config.state, self.catalogue)

    @functools.cached_property
    def store(self) -> "Store":
        # Imported late: revoking and the stop switch must not wait for PyTorch to load.
        from farpoint.site.store import Store

        return Store(self._config.stores, self._config.run_dir, self.catalogue)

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
    ) -> Iterator["Writer"]:
        """Stream protected data in. Overwriting moves the grants; a new dataset has none."""
        size_bytes = sum(layout.elements * layout.item_bytes for layout in layouts.values())
        if append:
            if overwrite:
                raise SetupError("appending and overwriting exclude each other: choose one")
            self.import_named(name)
            with self.store.appender(name, layouts, descriptions) as writer:
                yield writer
            ids = writer.record_ids
            self._record("append", "", [name], f"records {ids[0]} to {ids[-1]}", size_bytes)
            return
        with self.store.writer(
            name, layouts, owner=None, overwrite=overwrite, descriptions=descriptions
        ) as writer:
            yield writer
            try:
                self.store.describe(name)
            except ObjectLost:
                pass
            except AccessDenied:
                # An interrupted deletion may have left grants on this name.
                self._revoke_all(name)
        self._record("import", "", [name], f"{len(writer.record_ids)} records", size_bytes)
        self.grants.carry_over(name, writer.description.version)
        if overwrite:
            self._purge()

    def withdraw(
        self, name: str, ids: Collection[int], version: str | None = None
    ) -> list["Description"]:
        """Erase records from an import and from all that holds them. It gives those saves.

        With a `version`, it is refused if the import has been replaced since the ids were chosen.
        """
        self.store.withdraw(name, version or self.import_named(name).version, ids)
        try:
            return self._purge()
        finally:
            listed = ", ".join(map(str, sorted(ids)[:_IDS_LOGGED_MAX]))
            self._record("withdraw", "", [name], f"{len(set(ids))} records, ids {listed}")

    def delete_dataset(self, name: str) -> None:
        """Delete an import or any researcher's save, with its grants and copies of its records."""
        try:
            owner = self._describe(name).owner
        except (ObjectLost, OperationFailed):
            owner = entry.owner if (entry := self.store.entry(name)) else None
        # The data first: on a full disk, that is what makes room to write the rest.
        self.store.delete(name, owner=owner)
        try:
            if owner is None:
                self._purge()
        finally:
            self._revoke_all(name)
            self._record("delete", owner or "", [name])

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
        self.grants.put(grant)
        # A steward who gives one researcher more than the cap has chosen to let that much leave.
        budgets = cost_of(grant.epsilon, grant.delta) / default_budget()
        if epsilon is not None and budgets > self.budgets.cap(dataset):
            self.set_cap(dataset, math.ceil(budgets))
        if earlier:
            _outwait_cached_grants()
        return grant

    def revoke(self, dataset: str, researcher: str) -> None:
        if not self.grants.revoke(dataset, researcher):
            raise SetupError(
                f"{researcher!r} has no grant on {dataset!r}: `farpoint site grants` lists them"
            )
        self._narrowed("revoke", researcher, [dataset])

    def set_cap(self, dataset: str, budgets: float) -> None:
        """Let all of a dataset's researchers together spend this many default budgets."""
        if not 0 <= budgets < math.inf:
            raise SetupError(f"the cap must be a number of budgets, 0 or more, not {budgets}")
        self.import_named(dataset)
        self._record("cap", "", [dataset], f"{budgets:g} default budgets for all researchers")
        self.budgets.set_cap(dataset, budgets)

    def stop_releases(self, stopped: bool) -> None:
        if stopped:
            self.grants.stop_releases(True)
            self._narrowed("stop-releases", "", [])
        else:
            self._record("resume-releases", "", [])
            self.grants.stop_releases(False)

    def block(self, name: str) -> None:
        """End the sessions or links of whoever has a certificate in that name, and admit none."""
        check_name("researcher", name)  # Every site's name fits this rule too.
        self.grants.block(name, True)
        self._narrowed("block", name, [])

    def unblock(self, name: str) -> None:
        if name not in self.grants.blocked():
            raise SetupError(f"{name!r} is not blocked: `farpoint site grants` lists who is")
        self._record("unblock", name, [])
        self.grants.block(name, False)
        _outwait_cached_grants()

    def accept_audit_losses(self) -> None:
        """Let the log verify again after it came back old or empty. The loss stays on record."""
        self._record("accept-loss", "", [])
        self.audit.accept_losses()

    def _narrowed(self, event: str, researcher: str, datasets: list[str]) -> None:
        _outwait_cached_grants()
        try:
            self._record(event, researcher, datasets)
        except OperationFailed as error:
            raise OperationFailed(f"it has taken effect, but is not logged: {error}") from error

    def import_named(self, name: str) -> "Description":
        found = self._describe(name)
        if owner := found.owner:
            raise SetupError(f"{name!r} is {owner}'s own save: this is only for imports")
        return found

    def _purge(self) -> list["Description"]:
        # Imported late, since labels need PyTorch.
        from farpoint.site.policy.withdrawals import purge

        _outwait_cached_grants()
        # It sweeps what dead writers left, but passes over a dataset that it cannot mend.
        self.store.recover()
        saves = purge(self.store, self._config.run_dir, self.store.list())
        for save in saves:
            self._record("erase", save.owner or "", [save.name], "it held records that are gone")
        return saves

    def _describe(self, name: str) -> "Description":
        try:
            return self.store.describe(name)
        except AccessDenied:
            raise SetupError(
                f"{self._config.name} has no dataset {name!r}: `farpoint site datasets` lists them"
            ) from None

    def _revoke_all(self, dataset: str) -> None:
        for grant in self.grants.list():
            if grant.dataset == dataset and self.grants.revoke(dataset, grant.researcher):
                self._record("revoke", grant.researcher, [dataset], "its dataset is gone")

    def _record(
        self, event: str, researcher: str, datasets: list[str], what: str = "", size_bytes: int = 0
    ) -> None:
        # Stewards run as the site's user, through sudo, which notes who they are.
        who = os.environ.get("SUDO_USER") or f"user {os.getuid()}"
        detail = f"{what}; by {who}" if what else f"by {who}"
        self.audit.record(event, researcher, datasets, detail=detail, size_bytes=size_bytes)


def _outwait_cached_grants() -> None:
    """So that a change is in force in every executor by the time that its command returns."""
    time.sleep(STALE_SECONDS_MAX)
