"""What a site does with its catalogue and its audit log when it starts, before it answers."""

import errno
import logging
from pathlib import Path

from farpoint.errors import OperationFailed, SetupError
from farpoint.site.catalogue import Catalogue
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.migration import migrate_grants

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
