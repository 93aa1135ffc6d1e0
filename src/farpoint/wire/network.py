"""What the protocol needs from the outside world. Real sockets and the simulation both give it."""

from typing import Protocol

from farpoint.wire.replies import Failure


class Connection(Protocol):
    def write(self, data: bytes | bytearray) -> None: ...

    def close(self) -> None:
        """Send what is written, if that is quick, and end. The handler hears nothing more."""


class Handler(Protocol):
    def opened(self, connection: Connection) -> None: ...

    def received(self, connection: Connection, data: bytes) -> None: ...

    def closed(self, connection: Connection, failure: Failure | None) -> None:
        """`failure` is given if dialling again is no use: a refused port or a bad certificate."""


class Network(Protocol):
    def now(self) -> float:
        """Seconds on a monotonic clock."""

    def dial(self, site: str, handler: Handler) -> Connection:
        """Start connecting. The handler is called later, never from inside this call."""
