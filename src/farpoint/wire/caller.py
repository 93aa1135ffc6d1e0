"""The dialling end of a leased stream: a client's to a site, or a site's to a peer.

It renews the lease, and dials afresh whenever the connection breaks or goes quiet. It ends, for
good, on a refusal or after a whole lease of silence.
"""

import math
import secrets
from collections import deque
from typing import Protocol

from msgspec.structs import replace

from farpoint import errors
from farpoint.wire import frames
from farpoint.wire.activity import Activity
from farpoint.wire.limits import (
    BEAT_S,
    CHUNK_BYTES,
    CLOCK_DRIFT_MAX,
    FRAME_BYTES_MAX,
    LEASE_S,
    MESSAGE_BYTES_MAX,
    STALL_GRACE_S,
    VERSION,
)
from farpoint.wire.multiplexer import Multiplexer
from farpoint.wire.network import Connection, Network, Throttle
from farpoint.wire.replies import Failure

_QUIET_S = 3.0
_RENEWAL_LAG_S_MAX = 10.0
"""Renewals or beats this late are stuck in the connection's buffers, or on a one-way link."""
_BEAT_LATE_S = 1.2 * BEAT_S
"""Then any bytes from the site bring a renewal."""
_BEAT_WAIT_S_MAX = 5.0
"""A beat that seems to have waited longer may come from a site whose clock has stood still."""
_URGENT_LAG_S_MAX = 0.9
"""Frees that are behind over a chunk for this long are in a window too wide for its link."""
_REDIAL_S = 0.45
_PATIENT_REDIAL_S = 3.0
"""While a dial is pending and the lease has time. More handshakes would sink a busy site."""
_URGENT_AFTER_S = LEASE_S - 6
_DIAL_TIMEOUT_S = 10.0
_HANG_UPS_MAX = 5
_FROZEN_S_MIN = 2.0
_SURVIVABLE_S = LEASE_S - 3
"""A freeze this long can lose a lease by itself."""


class Owner(Protocol):
    def connected(self) -> None:
        """The site accepted a connection. Urgent messages sent before may have been lost."""

    def message(self, data: bytes | memoryview) -> None: ...

    def ended(self, failure: Failure) -> None: ...


class _Nobody:
    """The owner of an abandoned stream."""

    def connected(self) -> None: ...

    def message(self, data: bytes | memoryview) -> None: ...

    def ended(self, failure: Failure) -> None: ...


class Caller:
    def __init__(
        self,
        network: Network,
        site: str,
        owner: Owner,
        threads: int = 1,
        name: str = "this process",
        message_bytes_max: int = MESSAGE_BYTES_MAX,
    ) -> None:
        """`name` is what messages call this end. `message_bytes_max` bounds what it takes."""
        self._name = name
        self.id = secrets.token_hex(16)
        self.round_trip_s: float | None = None
        self._round_trip_s_min = math.inf
        self.stamp = 0.0
        """The site's clock at its latest beat."""
        self.clock_lead_s = -math.inf
        """How far the site's clock is ahead of ours, less the delay of the quickest recent beat."""
        self.link_sharers = 1.0
        self.is_link_scarce = False
        self.activity: Activity | None = None
        self.incarnation: str | None = None
        """The run of the site that accepted the stream."""
        self.predecessor: str | None = None
        """The session's last stream before this one that the site accepted."""
        self._network = network
        self._site = site
        self._owner = owner
        self._threads = threads
        self.flows = Multiplexer(message_bytes_max, network.now, site)
        self._flow = self.flows.open(lambda: None)
        self._reader = frames.FrameReader(frames.decode_site_frame, FRAME_BYTES_MAX)
        self._dials: dict[Connection, float] = {}
        self._connection: Connection | None = None
        self._is_accepted = False
        self._is_closing = False
        self.is_ended = False
        self.is_in_a_hurry = False
        """Whether to dial often even while the lease has time."""
        self._required_incarnation: str | None = None
        self._attempt = 0
        self._hang_ups, self._began_at = 0, network.now()
        self._heard_at = self._renewed_at = network.now()
        self._ticked_at = self._heard_at
        self._frozen_s, self._thawed_at = 0.0, -math.inf
        """How long this process has lately not run, and until when."""
        self._opened_at = self._dialled_at = self._beaten_at = float("-inf")
        self._stamped_by = self._echoed_at = float("-inf")
        """By our clock: the latest that the site can have made `stamp`, and our last renewal."""
        self._is_lagging = self._is_worn = False
        self._urgent: deque[tuple[float, int]] = deque()
        """When each recent urgent message was written, and after how many bytes of chunks."""

    def send(self, message: bytes | memoryview) -> None:
        self._flow.send(message)

    def pace(self) -> Throttle | None:
        """For the present connection, if there is one."""
        return self._connection.pace() if self._connection else None

    def reconnect(self) -> None:
        """Move to a fresh connection. This one serves until that is open."""
        self._is_worn = True

    def send_urgent(self, message: bytes) -> None:
        if self._is_accepted:
            self._write(frames.Urgent(message))
            self._urgent.append((self._network.now(), self.flows.channel.written_bytes))

    def require_incarnation(self, incarnation: str) -> None:
        """End unless the stream is, or will be, accepted by that run of the site."""
        if (self.incarnation or self._required_incarnation or incarnation) == incarnation:
            self._required_incarnation = incarnation
        else:
            message = f"{self._site} has restarted, and what was sent to it is lost"
            self.end(Failure.of(errors.ObjectLost, message))

    def close(self) -> None:
        """Ask the site to end the stream. The owner hears `ended` when it has."""
        self._is_closing = True
        self.flows.detach()
        if self._attempt == 0:
            self.end(Failure.of(errors.ObjectLost, f"the session at {self._site} is closed"))
        else:
            self._write(frames.Close())

    def abandon(self, failure: Failure) -> None:
        """End at once for the owner, but go on dialling until the site has heard of it too."""
        if not self.is_ended:
            owner, self._owner = self._owner, _Nobody()
            self.close()
            owner.ended(failure)

    def end(self, failure: Failure) -> None:
        if self.is_ended:
            return
        self.is_ended = True
        if errors.LeaseExpired.__name__ in (failure.kind, *failure.other_kinds):
            failure = self._blaming_any_freeze(failure)
        if self.incarnation:
            failure = failure.also(errors.ObjectLost)
        self._write(frames.Close())
        self._hang_up()
        self._cancel_dials()
        self.flows.end()
        self._owner.ended(failure)

    def tick(self) -> None:
        if self.is_ended:
            return
        now = self._note_any_freeze()
        if now - self._heard_at >= LEASE_S:
            message = f"{self._site} was silent for {LEASE_S:.0f} s, a whole lease"
            if self.incarnation:
                self.end(Failure.of(errors.SiteUnreachable, message).also(errors.LeaseExpired))
            else:
                cure = ": check its address, and any firewall on the way"
                self.end(
                    self._blaming_any_freeze(Failure.of(errors.SiteUnreachable, message + cure))
                )
            return
        for dial in [dial for dial, at in self._dials.items() if now - at > _DIAL_TIMEOUT_S]:
            del self._dials[dial]
            dial.close()
        while self._urgent and now - self._urgent[0][0] > _URGENT_LAG_S_MAX:
            if self._urgent.popleft()[1] - self.flows.channel.acknowledged_bytes > CHUNK_BYTES:
                self.flows.channel.is_clogged = self._is_worn = True
        is_quiet = now - max(self._heard_at, self._opened_at) > _QUIET_S
        lacks_beats = now - max(self._beaten_at, self._opened_at) > _RENEWAL_LAG_S_MAX
        if self._connection is None or is_quiet or lacks_beats or self._is_lagging or self._is_worn:
            self._redial(now)
        else:
            self._cancel_dials()

    def opened(self, connection: Connection) -> None:
        del self._dials[connection]
        self._cancel_dials()
        self._hang_up()
        self._connection = connection
        self._reader = frames.FrameReader(frames.decode_site_frame, FRAME_BYTES_MAX)
        self._opened_at = self._network.now()
        self._is_lagging = self._is_worn = False
        self._attempt += 1
        opening = frames.Opening(
            self.id,
            self._attempt,
            self.incarnation,
            self.flows.channel.received,
            self._threads,
            self.predecessor,
        )
        self._write(frames.Hello(VERSION, frames.raw(opening)))
        if self._is_closing:
            self._write(frames.Close())
        else:
            self._renew(self._opened_at)

    def received(self, connection: Connection, data: bytes) -> None:
        now = self._heard_at = self._network.now()
        self.flows.meter.received_bytes += len(data)
        try:
            for frame in self._reader.feed(data):
                if connection is self._connection:
                    self._handle(connection, frame, now)
        except errors.ProtocolError as error:
            self.end(Failure.of(errors.ProtocolError, f"{self._site}: {error}"))
        self.flows.channel.answer()
        if now - self._echoed_at > _BEAT_LATE_S:
            self._renew(now)

    def closed(self, connection: Connection, failure: Failure | None) -> None:
        self._dials.pop(connection, None)
        was_current = connection is self._connection
        if was_current:
            self._hang_up()
            self._hang_ups += 1
        is_overdue = self.incarnation is None and self._network.now() - self._began_at >= LEASE_S
        if failure is None and is_overdue and self._hang_ups >= _HANG_UPS_MAX:
            # Handshakes break the silence. A reset may also have overtaken the site's alert.
            failure = Failure.of(
                errors.SiteUnreachable,
                f"every connection to {self._site} has ended after its handshake: check any "
                "firewall on the way, and that the certificate is current and the consortium's",
            )
        if failure:
            self.end(failure)
        elif was_current:
            self._redial(self._network.now())

    def _note_any_freeze(self) -> float:
        """Gives the time."""
        now = self._network.now()
        if (gap_s := now - self._ticked_at) >= _FROZEN_S_MIN:
            is_continued = self._ticked_at - self._thawed_at < _FROZEN_S_MIN
            self._frozen_s, self._thawed_at = gap_s + is_continued * self._frozen_s, now
        self._ticked_at = now
        return now

    def _blaming_any_freeze(self, failure: Failure) -> Failure:
        if self._note_any_freeze() - self._thawed_at > LEASE_S:
            return failure
        freeze = f"{self._name} was frozen or asleep for {self._frozen_s:.0f} s"
        if self._frozen_s < _SURVIVABLE_S:
            return replace(failure, message=f"{failure.message} ({freeze} of that time)")
        message = (
            f"{freeze}, or in one call that kept Python's interpreter lock, so its lease of "
            f"{LEASE_S:.0f} s at {self._site} ran out"
        )
        return Failure.of(errors.LeaseExpired, message)

    def _handle(self, connection: Connection, frame: frames.SiteFrame, now: float) -> None:
        match frame:
            case frames.Chunk():
                message = self.flows.channel.receive(frame, now)
                if message is not None:
                    self._owner.message(message)
            case frames.Ack():
                self.flows.channel.acknowledge(frame.ack, now)
            case frames.Stamp():
                self.flows.stamped(frame, now)
            case frames.Grant():
                self.flows.grant(frame)
            case frames.Echo():
                self.flows.echoed(frame)
            case frames.Beat():
                self._beat(connection, frame, now)
            case frames.Refusal():
                self.end(frame.failure)

    def _beat(self, connection: Connection, beat: frames.Beat, now: float) -> None:
        drift_s = (now - self._beaten_at) * CLOCK_DRIFT_MAX
        self.clock_lead_s = max(self.clock_lead_s - drift_s, beat.stamp - now)
        self._beaten_at, self.stamp, self.link_sharers = now, beat.stamp, beat.link_sharers
        self._stamped_by = max(beat.stamp - self.clock_lead_s, now - _BEAT_WAIT_S_MAX)
        self._renew(now)
        self.activity, self.is_link_scarce = beat.activity, beat.is_link_scarce
        # While dials are pending, a cut may have held this beat for most of the lease. But it is
        # younger than its connection, and a hurry that went on would fill a thin link with dials.
        if self._dials:
            self._renewed_at = max(self._renewed_at, self._opened_at + beat.lease_left_s - LEASE_S)
        else:
            self._renewed_at = now + beat.lease_left_s - LEASE_S
        self._is_lagging = (
            beat.lease_left_s < LEASE_S - _RENEWAL_LAG_S_MAX and now - self._opened_at > _QUIET_S
        )
        self.flows.hold(beat.held_flows)
        if self._is_accepted:
            self.flows.channel.acknowledge(beat.ack, now)
            wait_s = LEASE_S - beat.lease_left_s - BEAT_S - self._round_trip_s_min
            self.flows.channel.renewal_waited(wait_s)
            self.flows.allow(beat.allowance_bytes)
            return
        self.require_incarnation(beat.incarnation)
        if not self._is_closing and not self.is_ended:
            # Chunks wait for this, so that none ever reaches a site that has restarted.
            self._is_accepted = True
            self.incarnation = beat.incarnation
            self.round_trip_s = now - self._opened_at
            self._round_trip_s_min = min(self._round_trip_s_min, self.round_trip_s)
            self.flows.allow(beat.allowance_bytes)
            self.flows.attach(connection, beat.ack)
            self._owner.connected()

    def _renew(self, now: float) -> None:
        """It needs no fresh beat, which may be behind seconds of chunks or other handshakes."""
        if self._beaten_at > -math.inf:
            self._echoed_at = now
            age_s = max(now - self._stamped_by, 0) * (1 - CLOCK_DRIFT_MAX)
            self._write(frames.Renew(self.stamp, self.flows.channel.received, age_s))

    def _redial(self, now: float) -> None:
        renewed_at = self._renewed_at
        if now - renewed_at > LEASE_S + 2 * STALL_GRACE_S:
            # No dial can save that lease now. The last `Hello` may have brought a later one.
            renewed_at = max(renewed_at, self._opened_at)
        has_time = now - renewed_at < _URGENT_AFTER_S and not self.is_in_a_hurry
        is_patient = self._dials and has_time
        if now - self._dialled_at >= (_PATIENT_REDIAL_S if is_patient else _REDIAL_S):
            self._dialled_at = now
            self._dials[self._network.dial(self._site, self)] = now

    def _write(self, frame: frames.CallerFrame) -> None:
        if self._connection:
            self._connection.write(frames.framed(frame))

    def _hang_up(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None
        self._is_accepted = False
        self._urgent.clear()
        self.flows.detach()

    def _cancel_dials(self) -> None:
        while self._dials:
            self._dials.popitem()[0].close()
