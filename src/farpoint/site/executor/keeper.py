"""The process that recovers a site's disks at its start, and then scrubs them.

Both read every researcher's records, so they run in no process that serves a session.
"""

import functools
import os
import socket
import threading
import time
from typing import NoReturn

from farpoint.config import SiteConfig
from farpoint.errors import SetupError
from farpoint.site import orders
from farpoint.site.catalogue import Catalogue, Embedded
from farpoint.site.policy.acts import Acts
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.grants import Grants
from farpoint.site.policy.logged_writes import logged_writes
from farpoint.site.policy.recovery import recover_policy, recover_records
from farpoint.site.store import Scrubber, Store
from farpoint.wire import frames


def open_store(config: SiteConfig, catalogue: Catalogue) -> Store:
    return Store(
        config.stores,
        config.run_dir,
        catalogue,
        config.researcher_disk_bytes,
        config.cache_bytes,
        log=functools.partial(logged_writes, config.state),
        is_serving=True,
    )


def _end_with_door(pipe: socket.socket) -> NoReturn:
    try:
        pipe.recv(1)
    finally:
        os._exit(0)


def main(config: SiteConfig, pipe: socket.socket, *, recovers: bool) -> NoReturn:
    threading.Thread(target=_end_with_door, args=[pipe], daemon=True).start()
    began_at = time.monotonic()
    try:
        catalogue = Embedded.of(config)
        store = open_store(config, catalogue)
        audit = Audit(config.state, catalogue)
        if recovers:
            store.note_start(began_at)
            recover_policy(config.state, catalogue, audit)
            recover_records(config, catalogue, audit, store)
    except SetupError as error:
        pipe.sendall(frames.framed(orders.Ready(str(error))))
        os._exit(1)
    pipe.sendall(frames.framed(orders.Ready()))
    acts = Acts(config, catalogue, Grants(catalogue), audit, lambda: store)
    Scrubber(store, config.run_dir, acts.purge).run()
