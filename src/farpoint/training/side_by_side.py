"""Waits for several sites at once."""

from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")


def at_each(sites: Collection[str], work: Callable[[str], T]) -> dict[str, T]:
    """For work that waits for a round trip or a disk. All of it ends before a failure is raised."""
    with ThreadPoolExecutor(max(1, len(sites))) as pool:
        futures = {site: pool.submit(work, site) for site in sites}
    return {site: future.result() for site, future in futures.items()}
