"""A site's log, as lines of JSON. It holds no protected value."""

import contextlib
import logging
import os
import queue
import secrets
import select
import threading
from collections.abc import Iterator

import msgspec

_STANDARD_ERROR = 2
_LINE_BYTES_MAX = 16_384
_BACKLOG_BYTES_MAX = 8 << 20
_LAST_LINES_S = 2.0
_STANDARD_FIELDS = frozenset(vars(logging.makeLogRecord({})))


class _JsonLines(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        entry = {"time": record.created, "level": record.levelname, "event": record.getMessage()}
        entry |= {key: value for key, value in vars(record).items() if key not in _STANDARD_FIELDS}
        if record.exc_info:
            entry["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry, enc_hook=str).decode()


def log_as_json() -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


class _Relay:
    """Copies lines from a pipe to their real destination, and drops them while that is stalled."""

    def __init__(self, source: int, destination: int) -> None:
        self.last_line = secrets.token_hex(16).encode() + b"\n"
        """Ends the relay. The pipe stays open, since the fork server outlives the site's loop."""
        self._source, self._destination = source, destination
        self._lines: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
        self._queued_bytes = self._written_bytes = 0
        """Each is changed by one thread only."""

    def read(self) -> None:
        dropped = 0
        with open(self._source, "rb") as lines:
            while (line := lines.readline(_LINE_BYTES_MAX)) and line != self.last_line:
                if self._queued_bytes - self._written_bytes > _BACKLOG_BYTES_MAX:
                    dropped += 1
                    continue
                self._note_gap(dropped)
                self._put(line)
                dropped = 0
        self._note_gap(dropped)
        self._lines.put(None)

    def write(self) -> None:
        while line := self._lines.get():
            rest = memoryview(line)
            # A log that cannot be written, as on a full disk, must not stop the site either.
            with contextlib.suppress(OSError):
                while rest:
                    select.select([], [self._destination], [])
                    rest = rest[os.write(self._destination, rest) :]
            self._written_bytes += len(line)

    def _note_gap(self, dropped: int) -> None:
        if dropped:
            record = {"levelname": "WARNING", "msg": "the log's reader fell behind"}
            entry = _JsonLines().format(logging.makeLogRecord(record | {"dropped_lines": dropped}))
            self._put(f"{entry}\n".encode())

    def _put(self, line: bytes) -> None:
        self._queued_bytes += len(line)
        self._lines.put(line)


@contextlib.contextmanager
def never_blocking() -> Iterator[None]:
    """Inside it, no write to standard error waits for a reader, here or in any child process."""
    destination, (source, sink) = os.dup(_STANDARD_ERROR), os.pipe()
    relay = _Relay(source, destination)
    writer = threading.Thread(target=relay.write, name="log writer", daemon=True)
    writer.start()
    threading.Thread(target=relay.read, name="log reader", daemon=True).start()
    os.dup2(sink, _STANDARD_ERROR)
    try:
        yield
    finally:
        os.dup2(destination, _STANDARD_ERROR)
        os.write(sink, relay.last_line)
        os.close(sink)
        writer.join(_LAST_LINES_S)
