"""The bandwidth cap: when bytes have passed the wires of the sites at a connection's ends.

A wire is one direction of a site's link. Its clock says when it is next free, and each chunk books
the slot after that. A flow reads no more while its slot is far off, so busy flows take turns, a
chunk each. As in fair queueing, a flow that sends little goes ahead of them, though it still pays.

The clocks are in memory that all emulator processes share, without a lock, whose holder could be
descheduled. When two bookings race, a wire forgets at most what was queued on it at that moment.
"""

import mmap

from farpoint.cluster.emulator.commands import Settings

CLOCK_BYTES_PER_SITE = 2 * 8
CHUNK_BYTES_MAX = 256 * 1024
CHUNK_BYTES_MIN = 1500
CHUNK_S = 0.001
SPARSE_BYTES_MAX = 4096
# Booking this far ahead keeps a wire busy when the emulator wakes late.
LOOKAHEAD_S = 0.005


class Wires:
    def __init__(self, settings: Settings) -> None:
        self.free_at = memoryview(mmap.mmap(settings.clocks_fd, 0)).cast("d")
        self._bytes_per_s = settings.bytes_per_s
        self._outbound = {site: 2 * index for index, site in enumerate(settings.bytes_per_s)}

    def between(self, sender: str, receiver: str) -> dict[int, float]:
        """The capped wires that a flow crosses, with their rates. Researchers have none."""
        ends = [end for end in ((sender, 0), (receiver, 1)) if end[0] in self._outbound]
        return {self._outbound[end] + inbound: self._bytes_per_s[end] for end, inbound in ends}


class Pacer:
    """One flow's use of its wires, of which it crosses at least one."""

    def __init__(self, wires: Wires, sender: str, receiver: str) -> None:
        self._crossed = wires.between(sender, receiver)
        self._bytes_per_s = min(self._crossed.values())
        chunk_bytes = int(self._bytes_per_s * CHUNK_S)
        self.chunk_bytes = min(max(chunk_bytes, CHUNK_BYTES_MIN), CHUNK_BYTES_MAX)
        self._sparse_bytes = min(self.chunk_bytes - 1, SPARSE_BYTES_MAX)
        self._free_at = wires.free_at
        self._turn_ends = 0.0
        self._turn_bytes = 0

    def book(self, size: int, now: float) -> float:
        """When the last of `size` bytes, offered now, has passed."""
        free_at = self._free_at
        slot_ends = unhindered = now + size / self._bytes_per_s
        for wire, bytes_per_s in self._crossed.items():
            free_at[wire] = ends = max(free_at[wire], now) + size / bytes_per_s
            slot_ends = max(slot_ends, ends)
        if now >= self._turn_ends:
            self._turn_ends, self._turn_bytes = slot_ends, 0
        self._turn_bytes += size
        if self._turn_bytes <= self._sparse_bytes:
            return unhindered
        return slot_ends
