"""Several flows of messages over one channel, each in its own order.

A message waits in its flow, and goes to the channel a chunk at a time, so a long one holds up no
other flow. While the receiver's link is full, the receiver names an allowance. A message within
it goes at once, and is granted afterwards. A longer one goes as the receiver grants its bytes.
Credit belongs to one connection, and starts afresh with the next.
"""

import math
from collections import deque
from collections.abc import Callable, Collection
from typing import Protocol

from farpoint.wire import frames
from farpoint.wire.channel import Channel
from farpoint.wire.delays import DelayMeter
from farpoint.wire.limits import CHUNK_BYTES, KIB
from farpoint.wire.network import Connection
from farpoint.wire.window import UNPROVEN_BYTES, Window

_ALLOWANCES_UNGRANTED_MAX = 4
"""A mean at every step sends about three messages before the first one's grant is back."""
_STAMP_S, _STAMP_BYTES_MIN, _QUIET_STAMP_S = 0.01, 4 * KIB, 0.5
"""A stamp goes before a chunk this often, or seldom if the chunks are few and short."""


class Share(Protocol):
    """A researcher's part of the sending site's link."""

    @property
    def researcher(self) -> str: ...

    @property
    def is_limited(self) -> bool: ...

    def defers(self, flow: "Outflow") -> bool:
        """If so, it calls the flow's `take` when it is the flow's turn."""

    def count(self, size_bytes: int) -> None:
        """This much has been sent."""


class Gauge(Protocol):
    """A site's, which follows the queues before its link. A client has none."""

    @property
    def wants_echoes(self) -> bool: ...

    def came_in(self, queue_s: float, size_bytes: int, party: str) -> None: ...

    def went_out(self, queue_s: float, size_bytes: int, party: str) -> None: ...


class Outflow:
    def __init__(
        self, owner: "Multiplexer", number: int, delivered: Callable[[], None], share: Share | None
    ) -> None:
        self.number = number
        self.delivered = delivered
        self.share = share
        self.waiting_bytes = 0
        self.owed_bytes = self.unannounced_bytes = 0
        """The receiver has been asked for the first, and not yet for the second."""
        self._owner = owner
        self._messages: deque[tuple[bytes, memoryview]] = deque()
        self._first_bytes = 0
        """The whole length of the first message, part of which may have gone."""

    @property
    def party(self) -> str | None:
        """None for a receiver whose own link is full, since that explains any queue it reports."""
        return self._owner.party if self._owner.allowance_bytes is None else None

    @property
    def ready_bytes(self) -> int:
        """What the receiver lets it send now, of its first message."""
        if not self._messages:
            return 0
        lead, payload = self._messages[0]
        size_bytes, allowance = len(lead) + len(payload), self._owner.allowance_bytes
        if size_bytes == self._first_bytes and self.number in self._owner.held:
            return 0
        if allowance is None:
            return size_bytes
        credit_bytes = self.waiting_bytes - self.owed_bytes - self.unannounced_bytes
        if self._first_bytes <= allowance:
            is_allowed = size_bytes <= credit_bytes + _ALLOWANCES_UNGRANTED_MAX * allowance
            return size_bytes if is_allowed else 0
        return min(size_bytes, credit_bytes)

    def send(self, message: bytes | memoryview, lead: bytes = b"") -> None:
        """Send `lead` and `message` as one."""
        size_bytes = len(lead) + len(message)
        assert size_bytes
        owner, share = self._owner, self.share
        if not self._messages:
            is_free = owner.allowance_bytes is None and not (share and share.is_limited)
            if is_free and size_bytes <= owner.channel.room_bytes and self.number not in owner.held:
                owner.write(self, lead, memoryview(message), True)
                return
            self._first_bytes = size_bytes
        self._messages.append((lead, memoryview(message)))
        self.waiting_bytes += size_bytes
        owner.offer(self, size_bytes)

    def take(self, bytes_max: int) -> int:
        """Send up to this much, if the receiver and the channel let it. Gives how much went."""
        size_bytes = min(self.ready_bytes, bytes_max, self._owner.channel.room_bytes)
        if size_bytes <= 0:
            return 0
        lead, payload = self._messages.popleft()
        is_last = size_bytes == len(lead) + len(payload)
        if not is_last:
            cut = max(size_bytes - len(lead), 0)
            self._messages.appendleft((lead[size_bytes:], payload[cut:]))
            lead, payload = lead[:size_bytes], payload[:cut]
        elif self._messages:
            self._first_bytes = sum(map(len, self._messages[0]))
        self.waiting_bytes -= size_bytes
        self._owner.write(self, lead, payload, is_last)
        return size_bytes

    def drop_unstarted(self) -> int:
        """Gives how many messages will now never be sent. They are the last."""
        messages = self._messages
        kept = int(bool(messages) and sum(map(len, messages[0])) < self._first_bytes)
        dropped = len(messages) - kept
        for _ in range(dropped):
            self.waiting_bytes -= sum(map(len, messages.pop()))
        self._owner.withdraw(self)
        return dropped

    def clear(self) -> None:
        self._messages.clear()
        self.waiting_bytes = 0


class Multiplexer:
    def __init__(
        self, message_bytes_max: int, now: Callable[[], float], party: str, flows_max: int = 1
    ) -> None:
        """`party` is who is at the other end, and may have `flows_max` messages unfinished."""
        self.party = party
        self.gauge: Gauge | None = None
        self.channel = Channel(
            message_bytes_max,
            self._delivered,
            self._write_backlog,
            flows_max * message_bytes_max,
            Window(UNPROVEN_BYTES),
        )
        self._clocks = DelayMeter()
        """Unlike the meter, it outlasts a connection."""
        self.meter = DelayMeter()
        self.queue_s = 0.0
        """The meter's last reading."""
        self.allowance_bytes: int | None = None
        """None while the receiver takes whatever comes."""
        self.held: frozenset[int] = frozenset()
        """The flows that the receiver has asked to begin no further message."""
        self._now = now
        self._connection: Connection | None = None
        self._flows: dict[int, Outflow] = {}
        self._opened = 0
        self._backlog: dict[Outflow, None] = {}
        """The flows with bytes waiting, in the order of their turns."""
        self._undelivered: deque[Outflow] = deque()
        """For each message that the channel has whole."""
        self._stamped_at = -math.inf
        self._unstamped_bytes = self._unechoed_bytes = 0

    def open(self, delivered: Callable[[], None], share: Share | None = None) -> Outflow:
        """`delivered` is called for each of the flow's messages, once the other end has it all."""
        flow = self._flows[self._opened] = Outflow(self, self._opened, delivered, share)
        self._opened += 1
        return flow

    def close(self, flow: Outflow) -> None:
        assert not flow.waiting_bytes
        del self._flows[flow.number]

    def end(self) -> None:
        """Let go of every message. A turn that is still to come finds nothing to send."""
        self.detach()
        self.channel = Channel(0)
        for flow in self._flows.values():
            flow.clear()
        self._backlog.clear()

    def attach(self, connection: Connection, ack: int) -> None:
        self._connection, self._stamped_at = connection, -math.inf
        self.meter, self.queue_s = DelayMeter(), 0.0
        for flow in self._flows.values():
            flow.owed_bytes = flow.unannounced_bytes = 0
        self._announce_backlog()
        if self.gauge and self._undelivered:
            self._stamp(connection, self._now())
        self.channel.attach(connection, ack, self._now())
        self._write_backlog()

    def detach(self) -> None:
        self._connection = None
        self.channel.detach()

    def allow(self, allowance_bytes: int | None) -> None:
        if allowance_bytes != self.allowance_bytes:
            self.allowance_bytes = allowance_bytes
            self._announce_backlog()
            self._write_backlog()

    def hold(self, flows: Collection[int]) -> None:
        if flows or self.held:
            self.held = frozenset(flows)
            self._write_backlog()

    def grant(self, grant: frames.Grant) -> None:
        if flow := self._flows.get(grant.flow):
            flow.owed_bytes = max(flow.owed_bytes - grant.size_bytes, 0)
            self._write_flows(deque([flow]))

    def on_our_clock(self, their_time: float) -> float:
        """It is late by the quickest stamp's journey, and infinite before the first."""
        return their_time + self._clocks.least_s

    def stamped(self, stamp: frames.Stamp, now: float) -> None:
        self.queue_s, _ = reading = self.meter.read(stamp, now)
        if self.gauge:
            self._clocks.read(stamp, now)
            self.gauge.came_in(*reading, self.party)
        if stamp.wants_echo and self._connection and (echo := self.meter.echo(*reading, now)):
            self._connection.write(frames.framed(echo))

    def echoed(self, echo: frames.Echo) -> None:
        # A receiver's word counts for no more than it was sent.
        size_bytes = min(echo.size_bytes, self._unechoed_bytes)
        self._unechoed_bytes -= size_bytes
        if self.gauge:
            self.gauge.went_out(echo.queue_s, size_bytes, self.party)

    def offer(self, flow: Outflow, size_bytes: int) -> None:
        """The flow has a new message."""
        if (allowance := self.allowance_bytes) is not None:
            flow.unannounced_bytes += size_bytes
            # Short messages are announced together, which saves most of their frames.
            if 2 * flow.unannounced_bytes > allowance:
                self._announce(flow)
        self._backlog[flow] = None
        self._write_flows(deque([flow]))

    def withdraw(self, flow: Outflow) -> None:
        """The flow has dropped messages, so it asks afresh for what is left."""
        if flow.owed_bytes and self._connection:
            self._connection.write(frames.framed(frames.Want(flow.number, "", 0)))
        flow.owed_bytes = flow.unannounced_bytes = 0
        if not flow.waiting_bytes:
            self._backlog.pop(flow, None)
        self._announce_backlog()

    def write(self, flow: Outflow, lead: bytes, payload: memoryview, is_last: bool) -> None:
        now, size_bytes = self._now(), len(lead) + len(payload)
        is_busy = self._unstamped_bytes + size_bytes >= _STAMP_BYTES_MIN
        is_due = now - self._stamped_at >= (_STAMP_S if is_busy else _QUIET_STAMP_S)
        if self._connection and (is_due or self._unstamped_bytes >= CHUNK_BYTES):
            self._stamp(self._connection, now)
        self._unstamped_bytes += size_bytes
        self._unechoed_bytes += size_bytes
        if flow.share:
            flow.share.count(size_bytes)
        self._backlog.pop(flow, None)
        if flow.waiting_bytes:
            self._backlog[flow] = None
        if is_last:
            self._undelivered.append(flow)
        self.channel.send(payload, now, lead, flow.number, is_last=is_last)

    def _stamp(self, connection: Connection, now: float) -> None:
        self._stamped_at, self._unstamped_bytes = now, 0
        wants_echo = self.gauge is not None and self.gauge.wants_echoes
        connection.write(frames.framed(frames.Stamp(now, wants_echo)))

    def _announce_backlog(self) -> None:
        if self.allowance_bytes is not None:
            for flow in self._backlog:
                unasked_bytes = flow.waiting_bytes - flow.owed_bytes
                flow.unannounced_bytes = max(flow.unannounced_bytes, unasked_bytes)
                self._announce(flow)

    def _announce(self, flow: Outflow) -> None:
        if self._connection and flow.unannounced_bytes:
            size_bytes, flow.unannounced_bytes = flow.unannounced_bytes, 0
            flow.owed_bytes += size_bytes
            researcher = flow.share.researcher if flow.share else ""
            self._connection.write(frames.framed(frames.Want(flow.number, researcher, size_bytes)))

    def _write_backlog(self) -> None:
        if self._backlog:
            self._write_flows(deque(self._backlog))

    def _write_flows(self, flows: deque[Outflow]) -> None:
        while flows and (room_bytes := self.channel.room_bytes):
            flow = flows.popleft()
            if flow.ready_bytes > 0 and not (flow.share and flow.share.defers(flow)):
                flow.take(room_bytes)
                if flow.waiting_bytes:
                    flows.append(flow)

    def _delivered(self) -> None:
        self._undelivered.popleft().delivered()
