"""A site's link to the world: both directions, shared among the researchers who use the site.

The door sends in turns of its own choosing. What comes in it governs with grants, since the peers
and clients that fill the link know nothing of each other.
"""

import math
from collections.abc import Callable

import msgspec

from farpoint.errors import ProtocolError
from farpoint.site.door.accounts import Account, Accounts
from farpoint.site.door.link_shares import LinkShares, ResearcherShare
from farpoint.wire import frames
from farpoint.wire.limits import BACKLOG_BYTES_MAX, KIB, VALUE_PIECE_BYTES
from farpoint.wire.network import Network

_ACTIVE_S = 5.0
_SPEED_CLASS_RATIO = 1.25
_STEPS_S_MIN = 0.01
_QUEUE_S = 0.005
"""The mean wait that messages may cause by coming without a grant."""
_ALLOWANCE_S = (0.002, 0.1)
_ALLOWANCE_BYTES_MIN = 8 * KIB
_PARCEL_BYTES_MAX, _PARCEL_S_MAX = VALUE_PIECE_BYTES + 4 * KIB, 0.02
"""A link that is not full lets any parcel come at once, if it passes in this time."""
_GIGABIT_BYTES_S = 125e6
_THINNESS_STEP, _SCARCE_THINNESS, _THINNESS_MAX = 1.15, 2.0, 32.0
_FULL_LOAD = 0.7
_COMPRESSED_BYTES_S_MAX = 2 * _GIGABIT_BYTES_S
"""Compressing and expanding this much takes about half a core."""
_JITTER_S = 0.003
_STRANGERS = ""
"""Stands for all researchers who have no session here yet."""


class Direction(msgspec.Struct, frozen=True):
    """One direction of the link, in bytes a second."""

    load: int
    capacity: int | None
    """None until the link has been full."""
    limit: int | None
    """What the door holds it to, if it does."""


class LinkReport(msgspec.Struct, frozen=True):
    incoming: Direction
    outgoing: Direction
    allowance_bytes: int | None


class _Share(ResearcherShare):
    def __init__(self, link: LinkShares, user: "LinkUser") -> None:
        super().__init__(link)
        self.researcher = user.name
        self._user = user

    def waited(self, since: float) -> None:
        self._user.waited(since)

    def count(self, size_bytes: int) -> None:
        self._user.account.sent_bytes += size_bytes


class LinkUser:
    def __init__(self, link: "SiteLink", name: str, account: Account) -> None:
        self.name = name
        self.account = account
        self.outgoing, self.incoming = _Share(link.outgoing, self), _Share(link.incoming, self)
        self.active_at = link.now()
        self._now = link.now
        self._incoming_rate = link.incoming.rate
        self._moved_bytes = 0
        self._waited_until = -math.inf

    def received(self, size_bytes: int, queue_s: float) -> None:
        self.account.received_bytes += size_bytes
        # On a link that has never been full, any queue was at the other end.
        if capacity_bytes_s := self._incoming_rate.capacity_bytes_s:
            self.waited(
                self._now() - (queue_s > _JITTER_S) * queue_s - size_bytes / capacity_bytes_s
            )

    def waited(self, since: float) -> None:
        """Time in which several of their messages waited counts once."""
        now = self._now()
        self.account.link_wait_s += now - max(since, self._waited_until)
        self._waited_until = now

    def tick(self, now: float) -> None:
        account = self.account
        if (moved_bytes := account.sent_bytes + account.received_bytes) != self._moved_bytes:
            self._moved_bytes, self.active_at = moved_bytes, now
        speed_class = round(math.log(max(account.steps_per_s, _STEPS_S_MIN), _SPEED_CLASS_RATIO))
        self.outgoing.speed_class = self.incoming.speed_class = speed_class


class _Inflow:
    """What one flow of a caller has asked for, and not yet been granted."""

    def __init__(self, number: int, party: str, grant: Callable[[frames.Grant], None]) -> None:
        self.waiting_bytes = 0
        self.party = party
        self._number = number
        self._grant = grant

    @property
    def ready_bytes(self) -> int:
        return self.waiting_bytes

    def take(self, bytes_max: int) -> int:
        size_bytes = min(self.waiting_bytes, bytes_max)
        self.waiting_bytes -= size_bytes
        self._grant(frames.Grant(self._number, size_bytes))
        return size_bytes


class Inflows:
    """One stream's requests for grants. A withdrawn one counts until its turn has come."""

    def __init__(self, write: Callable[[frames.Grant], None], party: str, flows_max: int) -> None:
        self._party = party
        self._flows_max = flows_max
        self._write = write
        self._flows: dict[int, _Inflow] = {}

    def want(self, want: frames.Want, user: LinkUser) -> None:
        if (flow := self._flows.get(want.flow)) is None:
            if len(self._flows) >= self._flows_max:
                raise ProtocolError(f"over {self._flows_max} flows wait for grants")
            flow = _Inflow(want.flow, self._party, self._grant)
        if not want.size_bytes:
            flow.waiting_bytes = 0
            return
        if flow.waiting_bytes + want.size_bytes > BACKLOG_BYTES_MAX:
            raise ProtocolError("a flow wants more than its credit")
        self._flows[want.flow] = flow
        flow.waiting_bytes += want.size_bytes
        if not user.incoming.defers(flow):
            flow.take(flow.waiting_bytes)

    def clear(self) -> None:
        for flow in self._flows.values():
            flow.waiting_bytes = 0

    def _grant(self, grant: frames.Grant) -> None:
        if not self._flows[grant.flow].waiting_bytes:
            del self._flows[grant.flow]
        if grant.size_bytes:
            self._write(grant)


class SiteLink:
    def __init__(self, network: Network, accounts: Accounts) -> None:
        self.now = network.now
        self.incoming, self.outgoing = LinkShares(network), LinkShares(network)
        self.allowance_bytes: int | None = None
        """The longest message that may come without a grant, if there is a limit."""
        self.is_contended = False
        self.thinness = 1.0
        """About how many times slower than 1 Gbit/s the link has proved."""
        self.is_scarce = False
        """Whether the link is worth more than the processor time that compression takes."""
        self._accounts = accounts
        self._users: dict[str, LinkUser] = {}
        self._strangers = LinkUser(self, _STRANGERS, Account(network.now))

    @property
    def wants_echoes(self) -> bool:
        return self.is_contended

    def report(self) -> LinkReport:
        def direction(shares: LinkShares) -> Direction:
            capacity, limit = shares.rate.capacity_bytes_s, shares.bytes_s
            return Direction(
                int(shares.rate.load_bytes_s),
                int(capacity) if capacity else None,
                int(limit) if limit < math.inf else None,
            )

        return LinkReport(direction(self.incoming), direction(self.outgoing), self.allowance_bytes)

    def admit(self, researcher: str) -> LinkUser:
        if (user := self._users.get(researcher)) is None:
            account = self._accounts.of(researcher)
            user = self._users[researcher] = LinkUser(self, researcher, account)
        return user

    def user(self, researcher: str) -> LinkUser:
        return self._users.get(researcher, self._strangers)

    def allowance_for(self, party: str) -> int | None:
        return self.allowance_bytes if self.incoming.limits(party) else None

    def came_in(self, queue_s: float, size_bytes: int, party: str) -> None:
        self.incoming.rate.observe(queue_s, size_bytes, self.now(), party)

    def went_out(self, queue_s: float, size_bytes: int, party: str) -> None:
        self.outgoing.rate.observe(queue_s, size_bytes, self.now(), party)

    def tick(self, sessions: int) -> None:
        now = self.now()
        for name, user in list(self._users.items()):
            if self._accounts.by_name.get(name) is user.account:
                user.tick(now)
            else:
                del self._users[name]
        active = sum(now - user.active_at < _ACTIVE_S for user in self._users.values())
        self.is_contended = sessions > 1
        directions = (self.incoming, self.outgoing)
        for direction in directions:
            direction.researchers, direction.rate.is_applied = max(active, 1), self.is_contended
            direction.rate.advance(now)
        self.allowance_bytes = self._allowance_bytes()
        thinness = max(map(_thinness, directions))
        # It changes seldom, since a mean that changes its route runs its Python again.
        if not 1 / _THINNESS_STEP < thinness / self.thinness < _THINNESS_STEP:
            self.thinness = thinness
        self.is_scarce = any(map(_is_scarce, directions))

    def _allowance_bytes(self) -> int | None:
        """Messages that take s of the link's time at a load of u wait s*u/(1-u)/2 on average."""
        if (bytes_s := self.incoming.bytes_s) == math.inf:
            return None
        load, (least_s, most_s) = self.incoming.rate.load_bytes_s / bytes_s, _ALLOWANCE_S
        link_s = min(max(2 * _QUEUE_S * (1 - load) / load, least_s), most_s) if load else most_s
        has_room = load < _FULL_LOAD and _PARCEL_BYTES_MAX / bytes_s < _PARCEL_S_MAX
        return max(int(link_s * bytes_s), _PARCEL_BYTES_MAX if has_room else _ALLOWANCE_BYTES_MIN)


def _thinness(direction: LinkShares) -> float:
    """One is taken off, so that errors of measurement leave all fast links alike."""
    ratio = _GIGABIT_BYTES_S / (direction.rate.own_capacity_bytes_s or math.inf)
    return min(max(ratio - 1, 1), _THINNESS_MAX)


def _is_scarce(direction: LinkShares) -> bool:
    rate = direction.rate
    if rate.bytes_s == math.inf:
        return False
    is_full = _FULL_LOAD * direction.bytes_s < rate.load_bytes_s < _COMPRESSED_BYTES_S_MAX
    return is_full or _thinness(direction) >= _SCARCE_THINNESS
