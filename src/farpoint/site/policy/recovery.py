"""What a site does with its catalogue, audit log and store at a start, before it answers."""

import errno
import logging
from pathlib import Path

from farpoint.config import SiteConfig
from farpoint.errors import FarpointError, OperationFailed, SetupError
from farpoint.site.catalogue import Catalogue
from farpoint.site.policy.acts import Acts
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.grants import Grants
from farpoint.site.policy.migration import migrate_grants
from farpoint.site.store import Store

_log = logging.getLogger(__name__)


def recover_policy(state: Path, catalogue: Catalogue, audit: Audit) -> None:
    try:
        migrate_grants(state, catalogue)
    except OperationFailed as error:
        raise SetupError(f"cannot migrate the grants: {error}") from None
    try:
        catalogue.settle()
    except OperationFailed as error:
        # A full disk can still be read. Any other may hide the one copy that is current.
        if getattr(error.__cause__, "errno", None) not in (errno.ENOSPC, errno.EDQUOT):
            raise SetupError(str(error)) from None
        _log.error("%s", error)
    try:
        audit.recover()
    except OperationFailed as error:
        # Releases are refused until it works, and other work can go on.
        _log.error("%s", error)


def recover_records(config: SiteConfig, catalogue: Catalogue, audit: Audit, store: Store) -> None:
    """Finish what a crash interrupted, and erase again what an old disk brought back."""
    acts = Acts(config, catalogue, Grants(catalogue), audit, lambda: store)
    datasets = store.recover()
    try:
        acts.purge(each for each in datasets if not each.is_lost)
    except FarpointError as error:
        # The gate still keeps them from being opened.
        _log.error("could not erase withdrawn records from every save: %s", error)
    acts.finish()
