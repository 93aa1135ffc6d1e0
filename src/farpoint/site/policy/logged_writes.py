"""What the audit log says of each dataset, for the first start after an upgrade."""

import contextlib
import sqlite3
from pathlib import Path

import msgspec

from farpoint.errors import OperationFailed
from farpoint.site.policy.audit_chain import FILE_NAME, Entry
from farpoint.site.store import LoggedWrite

_WRITES = ("import", "append", "withdraw", "save", "erase", "delete")


def logged_writes(state: Path) -> dict[str, LoggedWrite]:
    """It changes nothing, whereas `Audit` would mend a log that is behind."""
    found = {}
    try:
        if (path := state.absolute() / FILE_NAME).exists():
            with contextlib.closing(sqlite3.connect(f"{path.as_uri()}?mode=rw", uri=True)) as log:
                if log.execute("PRAGMA user_version").fetchone() == (0,):
                    return {}
                for (text,) in log.execute(
                    "SELECT CAST(entry AS BLOB) FROM entries ORDER BY number"
                ):
                    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                        entry = msgspec.json.decode(text, type=Entry)
                        if entry.event in _WRITES and entry.datasets:
                            is_import = entry.event in _WRITES[:3]
                            found[entry.datasets[0]] = LoggedWrite(entry.time, is_import)
    except (sqlite3.Error, OSError) as error:
        raise OperationFailed(
            f"the upgrade cannot read {FILE_NAME} ({error}), which tells the site's own datasets "
            "from others: the steward must mend it, or name each store to `farpoint site claim`"
        ) from error
    return found
