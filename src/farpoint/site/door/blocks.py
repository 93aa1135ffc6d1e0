"""Tells the door whom the steward has blocked. The door itself never waits for the disk."""

import logging
import time
from collections.abc import Callable
from typing import NoReturn

from farpoint.errors import FarpointError
from farpoint.site.policy.grants import BLOCKS_READ_EVERY_S, Grants

_log = logging.getLogger(__name__)


def watch(grants: Grants, known: list[str], changed: Callable[[list[str]], None]) -> NoReturn:
    """While the catalogue cannot be read, the blocks stay as they are."""
    is_failing = False
    while True:
        time.sleep(BLOCKS_READ_EVERY_S)
        try:
            names = grants.blocked()
        except FarpointError as error:
            if not is_failing:
                _log.error("%s", error)
            is_failing = True
            continue
        is_failing = False
        if names != known:
            changed(known := names)
