"""What the protocol needs from the outside world. Real sockets and the simulation both give it."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from farpoint.wire.replies import Failure


class Flow(NamedTuple):
    """How a connection's sending is going."""

    carried_bytes: int
    """Since the last look."""
    backlog_bytes: int
    queue_s: float
    """How much longer than the shortest its round trips are now."""
    packet_bytes: int = 0


class Throttle(Protocol):
    def limit(self, bytes_s: float) -> None: ...

    def flow(self) -> Flow: ...


class Connection(Protocol):
    def write(self, data: bytes | bytearray) -> None: ...

    def pace(self) -> Throttle:
        """Spread packets evenly over each round trip, for as long as the connection lasts."""

    def close(self) -> None:
        """Send what is written, if that is quick, and end. The handler hears nothing more."""


class Handler(Protocol):
    def opened(self, connection: Connection) -> None: ...

    def received(self, connection: Connection, data: bytes) -> None:
        """`data` is empty if bytes have come that cannot be read yet."""

    def closed(self, connection: Connection, failure: Failure | None) -> None:
        """`failure` is given if dialling again is no use: a refused port or a bad certificate."""


class Network(Protocol):
    def now(self) -> float:
        """Seconds on a monotonic clock."""

    def later(self, delay_s: float, action: Callable[[], None]) -> None: ...

    def dial(self, site: str, handler: Handler) -> Connection:
        """Start connecting. The handler is called later, never from inside this call."""
