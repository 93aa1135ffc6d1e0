"""A site's door: connections, leases and routing. It does no I/O, computes nothing and never
touches the disk, so nothing that an executor does can delay a renewal."""

import contextlib
import functools
import logging
import secrets
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from farpoint import errors
from farpoint.config import SiteConfig
from farpoint.site import orders
from farpoint.site.door import envelopes, holdings
from farpoint.site.door.accounts import Accounts
from farpoint.site.door.compressing import Compressing
from farpoint.site.door.inbound import Inbound
from farpoint.site.door.lease import Lease, refuse
from farpoint.site.door.parking import Parking
from farpoint.site.door.peers import Delivery, Peers
from farpoint.site.door.pool import Pipe, Pool, Worker
from farpoint.site.door.site_link import SiteLink
from farpoint.site.memory.ledger import Ledger
from farpoint.trust.tls import Identity
from farpoint.wire import frames, limits
from farpoint.wire.instructions import CANCEL_PREFIX, Cancel
from farpoint.wire.multiplexer import Outflow
from farpoint.wire.network import Connection, Network
from farpoint.wire.replies import Failure, Reached, Undelivered, Usage

_HELLO_TIMEOUT_S = 20.0
_ENDINGS_REMEMBERED, _ENDING_CHARACTERS_MAX = 65_536, 400
_UNGREETED_MAX = 256
"""One caller's connections that have not said hello."""
_STALL_S = 1.0
_NARROW_ESCAPE_S = 4.0
"""A caller who is back with less of a lease shows that the site was cut off, which counts as a
stall: the others' handshakes may still be on the link."""
_NEW_S = 8.0
"""About how long a session takes to its first mean."""

_log = logging.getLogger(__name__)
_decode_cancel: frames.Decoder[Cancel] = frames.Decoder(Cancel)


@dataclass(eq=False)
class Tenancy:
    """A stream that the door serves: a researcher's session, or a link from a peer."""

    stream: str
    identity: Identity
    worker: Worker | None
    """None for a peer's link."""
    lease: Lease = field(init=False)
    replies: Outflow = field(init=False)
    """Only for a session."""
    ending: Failure | None = None
    """Set once it is over, while the executor is still freeing its objects."""
    usage: orders.Output | None = None
    compressing: Compressing = field(default_factory=Compressing)
    forwarded_bytes: int = 0
    drained_bytes: int = 0
    credit_bytes: int = 0
    reply_sizes: deque[int] = field(default_factory=deque)
    reached: dict[str, Reached] = field(default_factory=dict)
    """By site: what the client was last told of its transfers there."""
    overflow_bytes: int = 0
    held_sources: frozenset[str] = frozenset()
    """The senders of its parcels that wait for room."""

    def holds(self, source: str) -> bool:
        return self.ending is None and source in self.held_sources

    @property
    def backlog_bytes(self) -> int:
        return self.forwarded_bytes - (self.usage.consumed_bytes if self.usage else 0)

    @property
    def waiting_bytes(self) -> int:
        """Its commands until they have run, its undelivered replies, and parcels with no room."""
        unfinished_bytes = self.lease.flows.channel.unfinished_bytes
        return unfinished_bytes + self.backlog_bytes + self.overflow_bytes + sum(self.reply_sizes)


def usage_of(sessions: Iterable[Tenancy]) -> Usage:
    books = [session.usage for session in sessions]
    known = [each for each in books if each]
    objects, size_bytes = sum(b.objects for b in known), sum(b.size_bytes for b in known)
    return Usage(objects, size_bytes, len(books))


@contextlib.contextmanager
def _isolated() -> Iterator[None]:
    """One failure must not skip the rest of a tick or a shutdown, which would end no lease."""
    try:
        yield
    except Exception:
        _log.exception("the door met an internal error")


@dataclass(eq=False)
class _Visit:
    identity: Identity
    opened_at: float
    reader: frames.FrameReader[frames.CallerFrame]
    tenancy: Tenancy | None = None


class Door:
    def __init__(
        self,
        config: SiteConfig,
        network: Network,
        identify: Callable[[Connection], Identity],
        spawn: Callable[[Worker], Pipe],
        ledger: Ledger,
    ) -> None:
        self.accounts = Accounts(network.now)
        self.pool = Pool(config, spawn)
        self.sessions: dict[str, Tenancy] = {}
        self.parking = Parking(config, ledger)
        self._links: dict[str, Tenancy] = {}
        self._inbound = Inbound(config)
        self._config = config
        self._name = config.name
        self._now = network.now
        self._identify = identify
        self._incarnation = secrets.token_hex(8)
        self.link = SiteLink(network, self.accounts)
        self.peers = Peers(network, config.name, self.link, self._settle_transfer)
        self._visits: dict[Connection, _Visit] = {}
        self._endings: dict[str, Failure] = {}
        self._ticked_at = self._now()
        self._stalled_at = float("-inf")
        self._shutdown: Failure | None = None
        self._blocked: dict[str, Failure] = {}

    def opened(self, connection: Connection) -> None:
        try:
            identity = self._identify(connection)
        except errors.FarpointError as error:
            refuse(connection, Failure.of(errors.AccessDenied, f"{self._name}: {error}"))
            return
        ungreeted = [c for c, v in self._visits.items() if not v.tenancy and v.identity == identity]
        if len(ungreeted) >= _UNGREETED_MAX:
            self._hang_up(ungreeted[0])
        reader = frames.FrameReader(frames.decode_caller_frame, limits.FRAME_BYTES_MAX)
        self._visits[connection] = _Visit(identity, self._now(), reader)

    def received(self, connection: Connection, data: bytes) -> None:
        visit, now = self._visits[connection], self._now()
        if visit.tenancy:
            visit.tenancy.lease.flows.meter.received_bytes += len(data)
        try:
            for frame in visit.reader.feed(data):
                if connection not in self._visits:
                    return
                if visit.tenancy is None:
                    self._greet(connection, visit, frame, now)
                elif visit.tenancy.ending is None:
                    self._handle(visit.tenancy, frame, now)
        except errors.FarpointError as error:
            failure = Failure.of(type(error), f"{self._name}: {error}")
            if visit.tenancy:
                self._end(visit.tenancy, failure)
            else:
                self._turn_away(connection, failure)
        if visit.tenancy:
            visit.tenancy.lease.flows.channel.answer()

    def closed(self, connection: Connection, failure: Failure | None) -> None:
        visit = self._visits.pop(connection, None)
        if visit and visit.tenancy:
            visit.tenancy.lease.detach()

    def tick(self) -> None:
        now = self._now()
        if now - self._ticked_at > _STALL_S:
            self._stalled_at = now
        elapsed_s, self._ticked_at = min(now - self._ticked_at, _STALL_S), now
        with _isolated():
            self.pool.kill_overdue(now)
            for worker in self.pool.kill_stopped(elapsed_s):
                self._lose_stopped(worker)
        for tenancy in [*self.sessions.values(), *self._links.values()]:
            with _isolated():
                self._tend_lease(tenancy, now)
        for connection, visit in list(self._visits.items()):
            if visit.tenancy is None and now - visit.opened_at > _HELLO_TIMEOUT_S:
                with _isolated():
                    self._hang_up(connection)
        sessions = self.sessions.values()
        duties: tuple[Callable[[], None], ...] = (
            lambda: self.accounts.tick(session.identity.name for session in sessions),
            lambda: self.link.tick(len(sessions)),
            lambda: self.peers.tick(sum(now - each.lease.began_at < _NEW_S for each in sessions)),
            lambda: self._order_compression(now),
            lambda: self._tend_parking(now),
            lambda: self._bound_holdings(sessions),
        )
        for duty in duties:
            with _isolated():
                duty()
        if self._shutdown is None:
            with _isolated(), contextlib.suppress(errors.QuotaExceeded):
                self.pool.keep_a_spare()

    def report(self, report: orders.Report) -> None:
        """Take a message from an executor."""
        if isinstance(report, orders.Pulse):
            self.pool.heard_from(report.slot)
            for researcher, activity in report.activity.items():
                self.accounts.of(researcher).add(activity)
            return
        if isinstance(report, orders.Ready) or not (session := self.sessions.get(report.stream)):
            return
        match report:
            case orders.Transfer() if session.ending is None:
                self.peers.send(report, session.identity.name, session.lease.expires_at)
            case orders.Output():
                replies, report.replies = report.replies, None
                session.usage = report
                if replies is not None and session.ending is None:
                    self._reply(session, replies, len(replies) + limits.MESSAGE_OVERHEAD_BYTES)
            case orders.Overflowing():
                held, session.held_sources = session.held_sources, frozenset(report.sources)
                session.overflow_bytes = report.size_bytes
                if held - session.held_sources:
                    for link in self._links.values():
                        link.lease.review_holds(self._now())
            case orders.Ended():
                self._end(session, report.failure or self._closed())
                self._forget(session)

    def worker_exited(self, worker: Worker) -> None:
        self.pool.workers.remove(worker)
        message = f"an executor of {self._name} crashed, and the session's objects are lost"
        failure = Failure.of(errors.ObjectLost, message)
        if worker.pipe.pid is None and not worker.has_pulsed:
            message = f"{self._name} cannot start a process for the session: try again later"
            failure = Failure.of(errors.QuotaExceeded, message)
        for stream in sorted(worker.streams):
            session = self.sessions[stream]
            self._end(session, self._shutdown or failure)
            self._forget(session)

    def block(self, names: Iterable[str]) -> None:
        """Shut out these researchers and sites, and no others."""
        self._blocked = {
            name: Failure.of(errors.AccessDenied, f"the steward of {self._name} has blocked {name}")
            for name in names
        }
        for tenancy in [*self.sessions.values(), *self._links.values()]:
            if failure := self._blocked.get(tenancy.identity.name):
                if connection := tenancy.lease.connection:
                    # Or its sender would report parcels as lost that have arrived.
                    ack = frames.Ack(tenancy.lease.flows.channel.received)
                    connection.write(frames.framed(ack))
                self._end(tenancy, failure)
        self.peers.block(self._blocked)

    def shut_down(self) -> None:
        """Each executor finishes its saves and exits, and then its clients are told."""
        self._shutdown = Failure.of(errors.SiteUnreachable, f"{self._name} is shutting down")
        for worker in self.pool.workers:
            with _isolated():
                self.pool.stop(worker)

    def _tend_lease(self, tenancy: Tenancy, now: float) -> None:
        if tenancy.ending is None and self._has_expired(tenancy.lease, now):
            message = f"{self._name} heard nothing for {limits.LEASE_S:.0f} s: the lease is over"
            self._end(tenancy, Failure.of(errors.LeaseExpired, message))
        elif tenancy.ending is None and tenancy.identity.has_expired:
            self._end(tenancy, self._uncertified(tenancy.identity))
        else:
            tenancy.lease.tick(now, self.peers.sharers.count)

    def _tend_parking(self, now: float) -> None:
        for stream in self.parking.tick(now):
            if stream not in self.sessions and stream not in self._links:
                message = f"the session reached {self._name} over a lease after its first tensor"
                self._remember_ending(stream, Failure.of(errors.LeaseExpired, message))

    def _bound_holdings(self, sessions: Iterable[Tenancy]) -> None:
        parcels_bytes = self.peers.waiting_bytes()
        by_researcher: defaultdict[str, dict[str, int]] = defaultdict(dict)
        for session in sessions:
            if session.ending is None:
                size_bytes = session.waiting_bytes + parcels_bytes[session.stream]
                by_researcher[session.identity.name][session.stream] = size_bytes
        for held_bytes in by_researcher.values():
            credit_bytes = holdings.credit_bytes(self._config, held_bytes)
            for session in map(self.sessions.__getitem__, held_bytes):
                if session.worker and session.credit_bytes != credit_bytes:
                    session.credit_bytes = credit_bytes
                    session.worker.pipe.send(orders.Credit(session.stream, credit_bytes))
                    self._drain(session, 0)
            for stream, failure in holdings.excess(self._config, held_bytes):
                self._end(self.sessions[stream], failure)

    def _lose_stopped(self, worker: Worker) -> None:
        """Its clients hear at once, since a process that is stuck on a disk is slow to die."""
        _log.error("executor stopped responding", extra={"executor": worker.pipe.pid})
        message = (
            f"an executor of {self._name} stopped responding for {limits.LEASE_S:.0f} s, and the "
            "session's objects are lost"
        )
        for stream in sorted(worker.streams):
            self._end(self.sessions[stream], Failure.of(errors.ObjectLost, message))

    def _order_compression(self, now: float) -> None:
        for stream in self.peers.sources_on_scarce_links():
            session = self.sessions.get(stream)
            if session and session.worker and session.compressing.is_due(now):
                activity = self.accounts.of(session.identity.name).activity()
                until = session.compressing.review(activity)
                session.worker.pipe.send(orders.Compress(stream, until))

    def _has_expired(self, lease: Lease, now: float) -> bool:
        has_just_stalled = now - self._stalled_at < limits.STALL_GRACE_S
        return now >= lease.expires_at + (limits.STALL_GRACE_S if has_just_stalled else 0)

    def _greet(
        self, connection: Connection, visit: _Visit, hello: frames.CallerFrame, now: float
    ) -> None:
        if not isinstance(hello, frames.Hello):
            raise errors.ProtocolError("the first frame must be a hello")
        if hello.version != limits.VERSION:
            raise errors.SetupError(
                f"the site speaks protocol {limits.VERSION} and the caller {hello.version}: "
                "install the same release of Farpoint on both"
            )
        if failure := self._blocked.get(visit.identity.name):
            self._turn_away(connection, failure)
            return
        if visit.identity.has_expired:
            self._turn_away(connection, self._uncertified(visit.identity))
            return
        opening = frames.decode_opening(hello.request)
        tenancy = self.sessions.get(opening.stream) or self._links.get(opening.stream)
        if opening.incarnation not in (None, self._incarnation):
            raise errors.ObjectLost("the site has restarted, and the session's objects are lost")
        if tenancy and tenancy.identity != visit.identity:
            raise errors.AccessDenied("the stream is somebody else's")
        if ending := self._endings.get(opening.stream):
            self._turn_away(connection, ending)
        elif tenancy is None and opening.incarnation:
            raise errors.LeaseExpired("the session's lease ended long ago")
        elif tenancy and opening.attempt <= tenancy.lease.attempt:
            self._hang_up(connection)
        else:
            visit.tenancy = tenancy = tenancy or self._admit(visit.identity, opening, now)
            if tenancy.lease.expires_at - now < _NARROW_ESCAPE_S:
                self._stalled_at = now
            if tenancy.lease.connection:
                self._hang_up(tenancy.lease.connection)
            tenancy.lease.attach(connection, opening, now)

    def _admit(self, identity: Identity, opening: frames.Opening, now: float) -> Tenancy:
        config, stream = self._config, opening.stream
        if self._shutdown:
            raise errors.SiteUnreachable("the site is shutting down")
        if identity.role == "site":
            lease = Lease(self._incarnation, self.link, identity)
            self._inbound.admit(lease.flows)
            link = self._links[stream] = Tenancy(stream, identity, None)
            link.lease = lease
            return link
        replaced = self.sessions.get(opening.predecessor or "")
        if replaced and replaced.identity == identity:
            self._end(replaced, self._closed())
        if not 1 <= opening.threads <= config.threads_max:
            raise errors.QuotaExceeded(f"a session may use 1 to {config.threads_max} threads")
        others = usage_of(each for each in self.sessions.values() if each.identity == identity)
        served = [each.identity.name for each in self.sessions.values() if each.ending is None]
        worker = self.pool.place(stream, identity.name, served)
        session = self.sessions[stream] = Tenancy(stream, identity, worker)
        session.lease = Lease(self._incarnation, self.link, identity)
        share = self.link.admit(identity.name).outgoing
        session.replies = session.lease.flows.open(lambda: self._reply_delivered(stream), share)
        session.lease.activity = self.accounts.of(identity.name).activity
        worker.pipe.send(orders.Begin(stream, identity.name, opening.threads, others))
        self._bound_holdings(each for each in self.sessions.values() if each.identity == identity)
        for parcel in self.parking.take(identity.name, stream):
            worker.pipe.send(orders.Arrive(stream, memoryview(parcel)))
        _log.info("session opened", extra={"researcher": identity.name, "session": stream[:8]})
        return session

    def _handle(self, tenancy: Tenancy, frame: frames.CallerFrame, now: float) -> None:
        flows = tenancy.lease.flows
        match frame:
            case frames.Chunk():
                message = flows.channel.receive(frame, now)
                if message is not None and tenancy.worker:
                    self._forward(tenancy, message)
                elif message is not None:
                    self._open_envelope(envelopes.decode(message), tenancy.lease, frame.flow, now)
                elif not tenancy.worker:
                    self._inbound.check(tenancy.identity.name)
            case frames.Stamp():
                flows.stamped(frame, now)
            case frames.Renew():
                tenancy.lease.renew(frame, now)
            case frames.Ack():
                flows.channel.acknowledge(frame.ack, now)
            case frames.Want():
                researcher = tenancy.identity.name if tenancy.worker else frame.researcher
                tenancy.lease.inflows.want(frame, self.link.user(researcher))
            case frames.Echo():
                flows.echoed(frame)
            case frames.Urgent() if tenancy.worker:
                self._count(tenancy, len(frame.payload))
                tenancy.worker.pipe.send(orders.Free(tenancy.stream, memoryview(frame.payload)))
            case frames.Close():
                self._end(tenancy, self._closed(), answer_when_freed=tenancy.worker is not None)
            case _:
                raise errors.ProtocolError(f"a {type(frame).__name__} frame is out of place")

    def _forward(self, session: Tenancy, command: bytes | memoryview) -> None:
        assert session.worker
        self._count(session, len(command))
        session.worker.pipe.send(orders.Deliver(session.stream, memoryview(command), self._now()))
        if command[:2] == CANCEL_PREFIX and (lost := _decode_cancel(command)).ticket is None:
            self.peers.forsake(session.stream, session.identity.name, lost.source, lost.failure)

    def _count(self, session: Tenancy, size_bytes: int) -> None:
        self.link.user(session.identity.name).received(size_bytes, session.lease.flows.queue_s)
        session.forwarded_bytes += size_bytes + limits.MESSAGE_OVERHEAD_BYTES
        if session.backlog_bytes > limits.BACKLOG_BYTES_MAX:
            raise errors.ProtocolError("the client sent more than its credit")

    def _open_envelope(
        self, envelope: envelopes.Posted | envelopes.Recall, lease: Lease, flow: int, now: float
    ) -> None:
        if isinstance(envelope, envelopes.Recall):
            self.parking.recall(envelope)
            return
        parcel, encoded, flows = envelopes.unpack(envelope), envelope.parcel, lease.flows
        self.link.user(parcel.researcher).received(len(encoded), flows.queue_s)
        session = self.sessions.get(parcel.stream)
        if parcel.stream in self._endings:
            return
        if session is None:
            self.parking.park(parcel, encoded, now, flows.on_our_clock(envelope.expires_at))
        elif session.worker and session.identity.name == parcel.researcher:
            session.worker.pipe.send(orders.Arrive(parcel.stream, memoryview(encoded)))
            if session.holds(parcel.source):
                lease.hold(flow, functools.partial(session.holds, parcel.source), now)

    def _reply(self, session: Tenancy, replies: bytes | memoryview, counted_bytes: int) -> None:
        session.reply_sizes.append(counted_bytes)
        session.replies.send(replies)

    def _reply_delivered(self, stream: str) -> None:
        session = self.sessions[stream]
        self._drain(session, session.reply_sizes.popleft())

    def _settle_transfer(self, delivery: Delivery, outcome: Failure | str) -> None:
        session = self.sessions.get(delivery.source)
        if session is None or session.ending:
            return
        to, counted_bytes = delivery.destination, delivery.counted_bytes
        if isinstance(outcome, Failure):
            # Part of the credit waits for the report, or unread reports would have no bound.
            report = frames.encode([Undelivered(to.stream, to.ticket, outcome)])
            held_bytes = min(len(report) + limits.MESSAGE_OVERHEAD_BYTES, counted_bytes)
            self._reply(session, report, held_bytes)
            self._drain(session, counted_bytes - held_bytes)
            return
        self._drain(session, counted_bytes)
        if (reached := Reached(to.stream, outcome)) != session.reached.get(to.site):
            session.reached[to.site] = reached
            self._reply(session, frames.encode([reached]), 0)

    def _drain(self, session: Tenancy, size_bytes: int) -> None:
        session.drained_bytes += size_bytes
        due_bytes = min(orders.DRAINED_EVERY_BYTES, session.credit_bytes // 8)
        if session.worker and session.drained_bytes >= due_bytes:
            session.worker.pipe.send(orders.Drained(session.stream, session.drained_bytes))
            session.drained_bytes = 0

    def _end(self, tenancy: Tenancy, failure: Failure, answer_when_freed: bool = False) -> None:
        """The one way out for a stream, whatever the cause. A second call changes nothing."""
        if tenancy.ending:
            return
        tenancy.ending = failure
        self._remember_ending(tenancy.stream, failure)
        if tenancy.worker:
            self.pool.end(tenancy.worker, tenancy.stream, tenancy.lease.expires_at, self._now())
        tenancy.lease.flows.end()
        tenancy.lease.inflows.clear()
        if tenancy.lease.connection and not answer_when_freed:
            self._turn_away(tenancy.lease.connection, failure)
        if tenancy.worker is None:
            del self._links[tenancy.stream]
            self._inbound.forget(tenancy.lease.flows)
            return
        self.peers.drop(tenancy.stream, tenancy.lease.expires_at)
        details = {"researcher": tenancy.identity.name, "session": tenancy.stream[:8]}
        _log.info("session ended", extra={**details, "cause": failure.message})

    def _forget(self, session: Tenancy) -> None:
        assert session.worker and session.ending
        del self.sessions[session.stream]
        session.worker.streams.discard(session.stream)
        if session.lease.connection:
            self._turn_away(session.lease.connection, session.ending)

    def _remember_ending(self, stream: str, failure: Failure) -> None:
        message = failure.message[:_ENDING_CHARACTERS_MAX]
        self._endings.setdefault(stream, replace(failure, message=message))
        if len(self._endings) > _ENDINGS_REMEMBERED:
            del self._endings[next(iter(self._endings))]

    def _uncertified(self, caller: Identity) -> Failure:
        message = f"{caller.name}'s certificate has expired: ask the consortium for a new one"
        return Failure.of(errors.AccessDenied, f"{self._name}: {message}")

    def _closed(self) -> Failure:
        return Failure.of(errors.ObjectLost, f"the session at {self._name} is closed")

    def _turn_away(self, connection: Connection, failure: Failure) -> None:
        self.closed(connection, None)
        refuse(connection, failure)

    def _hang_up(self, connection: Connection) -> None:
        self.closed(connection, None)
        connection.close()
