"""What an executor, a sum's overseer and its worker say to each other."""

import itertools
import socket
from collections.abc import Sequence
from multiprocessing.connection import Connection

import msgspec

from farpoint import errors
from farpoint.site.kernels.results import aligned
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Failure


class _Message(msgspec.Struct, tag=True):
    pass


class Started(_Message):
    pid: int


class Order(_Message):
    """A sum that its executor has checked."""

    request: ins.Sum
    signatures: dict[int, bytes]
    """By the numbers that the calls use."""
    inputs: list[Layout]
    """One record's fields, and then the captured tensors."""
    seeds: bytes
    """One for each row, like the rows themselves."""
    rows_a_turn: int
    output: Layout
    size_bytes: int
    """What the session is charged for it."""
    threads: int
    is_private: bool
    researcher: str
    dataset: str
    version: str
    revision: str

    @property
    def fields(self) -> list[Layout]:
        return self.inputs[: len(self.request.fields)]

    @property
    def captured(self) -> list[Layout]:
        return self.inputs[len(self.request.fields) :]

    @property
    def row_count(self) -> int:
        return len(self.request.rows) // 8

    def turns(self) -> list[slice]:
        """The places in the rows. A sum of no rows has one turn too."""
        count, step = self.row_count, self.rows_a_turn
        return [slice(start, min(start + step, count)) for start in range(0, max(count, 1), step)]


class Ready(_Message):
    """No record has been read. The times are the worker's, on made-up records."""

    used_s: float = 0.0
    record_s: float = 0.0
    noising_s: float = 0.0


class Go(_Message):
    """To the overseer: the sum is paid for. To the worker: the next records are there."""


class Done(_Message):
    """From the worker, of a turn. From the overseer, of the sum, whose bytes follow."""

    used_s: float
    """Processor time so far."""


class Failed(_Message):
    text: str
    kind: str | None
    """The name of one of Farpoint's errors. The text of any other may quote values."""

    @classmethod
    def of(cls, error: BaseException) -> "Failed":
        if isinstance(error, errors.FarpointError):
            return cls(str(error), type(error).__name__)
        return cls(f"{type(error).__name__}: {error}", None)

    def error(self) -> Exception:
        return Failure(self.kind, self.text).error() if self.kind else KernelError(self.text)


class KernelError(Exception):
    pass


Message = Started | Order | Ready | Go | Done | Failed
_decode = msgspec.msgpack.Decoder(Message).decode


class Link:
    """One end of a pipe. Once the other is gone, its methods raise `EOFError` or `OSError`."""

    def __init__(self, pipe: socket.socket) -> None:
        pipe.setblocking(True)
        self.pipe = pipe
        self.connection = Connection(pipe.dup().detach())

    def send(self, message: Message) -> None:
        self.connection.send_bytes(msgspec.msgpack.encode(message))

    def receive(self) -> Message:
        message: Message = _decode(self.connection.recv_bytes())
        return message

    def close(self) -> None:
        self.connection.close()
        self.pipe.close()


def starts_of(layouts: Sequence[Layout]) -> list[int]:
    """Where each captured tensor lies in their one file, and then the file's size."""
    return list(itertools.accumulate((aligned(each.span_bytes) for each in layouts), initial=0))
