"""Researchers' activity as rates, for `site top` and `status`."""

from collections.abc import Mapping
from typing import TYPE_CHECKING

import msgspec

from farpoint.cli import shared
from farpoint.wire.activity import Activity

if TYPE_CHECKING:
    from rich.table import Table

INTERVAL_S = 3.0
"""Executors report once a second, so rates over less time are rough."""
_WAITS = {
    "core_wait_s": "cores",
    "link_wait_s": "link",
    "transfer_wait_s": "other sites",
    "disk_wait_s": "disk",
    "memory_wait_s": "memory",
}


def per_second(added: Activity) -> dict[str, float]:
    totals = msgspec.structs.asdict(added)
    elapsed_s = totals.pop("at_s")
    return {name: total / elapsed_s if elapsed_s > 0 else 0.0 for name, total in totals.items()}


def table(title: str, added: Mapping[str, Activity]) -> "Table":
    """A row for each name. A wait is a part of the time, summed over the researcher's sessions."""
    header = [title, "steps/s", "cores", "sent/s", "received/s"]
    header += [f"waits for {what}" for what in _WAITS.values()]
    rows = (
        [
            name,
            f"{rates['steps']:.1f}",
            f"{rates['cpu_s']:.2f}",
            shared.size_text(round(rates["sent_bytes"])),
            shared.size_text(round(rates["received_bytes"])),
            *(f"{rates[wait]:.0%}" for wait in _WAITS),
        ]
        for name, rates in zip(added, map(per_second, added.values()), strict=True)
    )
    return shared.table(header, rows)
