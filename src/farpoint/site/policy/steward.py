"""What a data steward does to a site, running or stopped.

An act that widens access is in the audit log before it takes effect. An act that narrows it takes
effect first, so a log that cannot be written never keeps a door open.
"""

import contextlib
import datetime
import functools
import math
import os
import time
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, Literal

from farpoint.config import MIN_RECORDS_DEFAULT, SiteConfig, check_name
from farpoint.errors import AccessDenied, ObjectLost, SetupError
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.grants import Grant, Grants
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.layout import Layout

if TYPE_CHECKING:
    import torch

    from farpoint.site.store import Description, Store, Writer

_LAST_EXPIRY = datetime.datetime(9999, 1, 1, tzinfo=datetime.UTC).timestamp()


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
        self.grants = Grants(config.state)
        self.audit = Audit(config.state)

    @functools.cached_property
    def store(self) -> "Store":
        # Imported late: revoking and the stop switch must not wait for PyTorch to load.
        from farpoint.site.store import Store

        return Store(self._config.stores, self._config.run_dir)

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

    @contextlib.contextmanager
    def importing(
        self,
        name: str,
        layouts: Mapping[str, Layout],
        overwrite: bool = False,
        descriptions: Mapping[str, FieldDescription] | None = None,
    ) -> Iterator["Writer"]:
        """Stream protected data in. Overwriting moves the grants; a new dataset has none."""
        with self.store.writer(
            name, layouts, owner=None, overwrite=overwrite, descriptions=descriptions
        ) as writer:
            yield writer
            try:
                self.store.describe(name)
            except AccessDenied:
                # An interrupted deletion may have left grants on this name.
                self._revoke_all(name)
        size_bytes = sum(layout.elements * layout.item_bytes for layout in layouts.values())
        records = next(iter(layouts.values())).shape[0]
        self._record("import", "", [name], f"{records} records", size_bytes)
        self.grants.carry_over(name, self._describe(name).version)

    def delete_dataset(self, name: str) -> None:
        """Delete an import or any researcher's save, and every grant on it."""
        try:
            owner = self._describe(name).owner
        except ObjectLost:
            owner = None
        # The data first: on a full disk, that is what makes room to write the rest.
        self.store.delete(name, owner=owner)
        self._revoke_all(name)
        self._record("delete", owner or "", [name])

    def grant(
        self,
        dataset: str,
        researcher: str,
        release: Literal["aggregates"] | None = None,
        min_records: int = MIN_RECORDS_DEFAULT,
        expires: float | None = None,
    ) -> None:
        """Let a researcher compute on a dataset, until the Unix time `expires`."""
        check_name("researcher", researcher)
        if release not in (None, "aggregates"):
            raise SetupError(f'release must be "aggregates" or left out, not {release!r}')
        if type(min_records) is not int or not 1 <= min_records < 2**62:
            raise SetupError(f"min_records must be a whole number from 1 up, not {min_records!r}")
        if expires is not None and not time.time() < expires < _LAST_EXPIRY:
            raise SetupError("the grant's expiry must be a time in the future")
        found = self._describe(dataset)
        if owner := found.owner:
            raise SetupError(f"{dataset!r} is {owner}'s own save: only imports can be granted")
        terms = f"aggregates over at least {min_records} records" if release else "nothing"
        terms += " may leave"
        if expires is not None:
            until = datetime.datetime.fromtimestamp(math.ceil(expires), datetime.UTC)
            terms += f", until {until.isoformat()}"
        self._record("grant", researcher, [dataset], terms)
        self.grants.put(Grant(dataset, researcher, release, min_records, expires, found.version))

    def revoke(self, dataset: str, researcher: str) -> None:
        if not self.grants.revoke(dataset, researcher):
            raise SetupError(
                f"{researcher!r} has no grant on {dataset!r}: `farpoint site grants` lists them"
            )
        self._record("revoke", researcher, [dataset])

    def stop_releases(self, stopped: bool) -> None:
        if stopped:
            self.grants.stop_releases(True)
            self._record("stop-releases", "", [])
        else:
            self._record("resume-releases", "", [])
            self.grants.stop_releases(False)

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
