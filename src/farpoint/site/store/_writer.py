"""Writes a segment to every folder, in bounded memory."""

from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TYPE_CHECKING

from farpoint.errors import OperationFailed
from farpoint.site.store._blocks import Checksummer, Run
from farpoint.site.store._chunks import CHUNK_BYTES, ZEROS, is_zero, new_buffer
from farpoint.site.store._folder import Incoming
from farpoint.site.store._manifest import Description

if TYPE_CHECKING:
    import torch

_CHUNKS_IN_FLIGHT = 6
_STREAMED_BYTES_MIN = 4 * CHUNK_BYTES


class _Streams:
    """A large file goes to all disks at once and past the page cache, while the next chunks fill.

    Through the cache, it would push out the scans that sessions are reading.
    """

    def __init__(self, files: Sequence[Incoming], size_bytes: int) -> None:
        self._files = files
        self._threads: list[ThreadPoolExecutor] = []
        self._in_flight: deque[tuple[memoryview, list[Future[None]]]] = deque()
        if size_bytes >= _STREAMED_BYTES_MIN:
            for file in files:
                file.bypass_cache()
                self._threads.append(ThreadPoolExecutor(1, "store"))

    def write(self, offset: int, buffer: memoryview, size_bytes: int) -> memoryview:
        """Take a buffer, and give one that is free."""
        if not self._threads:
            for file in self._files:
                file.write(offset, buffer[:size_bytes])
            return buffer
        # Whole, since such writes must be aligned. The file is cut to its size at the end.
        buffer[size_bytes:] = ZEROS[size_bytes:]
        pairs = zip(self._threads, self._files, strict=True)
        writes = [thread.submit(file.write, offset, buffer) for thread, file in pairs]
        self._in_flight.append((buffer, writes))
        return self._wait() if len(self._in_flight) >= _CHUNKS_IN_FLIGHT else new_buffer()

    def finish(self, size_bytes: int) -> None:
        while self._in_flight:
            self._wait()
        for file in self._files:
            file.finish(size_bytes)

    def close(self) -> None:
        for thread in self._threads:
            thread.shutdown(cancel_futures=True)

    def _wait(self) -> memoryview:
        buffer, writes = self._in_flight[0]
        for write in writes:
            write.result()
        # Only now, so that a caller who goes on after an error meets it again.
        self._in_flight.popleft()
        return buffer


class SegmentWriter:
    """Takes the runs' bytes in order. What is skipped is zeros."""

    def __init__(self, runs: Sequence[Run], size_bytes: int, files: Sequence[Incoming]) -> None:
        self._table_offset, self._size_bytes = runs[0].checksums_offset, size_bytes
        self._streams = _Streams(files, size_bytes)
        self._checksummer = Checksummer(runs)
        self._chunk = new_buffer()
        self._chunk_offset = self._filled_bytes = 0

    def write(self, offset: int, content: memoryview) -> None:
        self._skip_to(offset)
        self._append(content)

    def finish(self) -> None:
        """Add the checksums, and sync."""
        self._skip_to(self._table_offset)
        self._checksummer.add(self._chunk_offset, self._chunk[: self._filled_bytes])
        self._append(self._checksummer.table())
        self._emit()
        self._streams.finish(self._size_bytes)

    def close(self) -> None:
        """Returns once no thread is using the files."""
        self._streams.close()

    def _skip_to(self, offset: int) -> None:
        if offset < self._chunk_offset + self._filled_bytes:
            raise OperationFailed("fields must be written in their declared order")
        if offset >= self._chunk_offset + CHUNK_BYTES:
            self._append(ZEROS[self._filled_bytes :])
            self._chunk_offset = offset - offset % CHUNK_BYTES
        self._append(ZEROS[: offset - self._chunk_offset - self._filled_bytes])

    def _append(self, content: memoryview) -> None:
        while content:
            start = self._filled_bytes
            end = self._filled_bytes = min(start + len(content), CHUNK_BYTES)
            self._chunk[start:end], content = content[: end - start], content[end - start :]
            if end == CHUNK_BYTES:
                self._emit()

    def _emit(self) -> None:
        offset, size_bytes = self._chunk_offset, self._filled_bytes
        if not is_zero(self._chunk[:size_bytes]):
            # From the copy, which is what the disks get even if the source changes meanwhile.
            self._checksummer.add(offset, self._chunk[:size_bytes])
            self._chunk = self._streams.write(offset, self._chunk, size_bytes)
        self._chunk_offset, self._filled_bytes = offset + CHUNK_BYTES, 0


class Writer:
    """Takes the fields in their declared order, each as any number of pieces in row-major order."""

    def __init__(self, description: Description, runs: Sequence[Run], to: SegmentWriter) -> None:
        from farpoint.site.store import _tensors

        self.description = description
        """Once it is committed: of the whole dataset."""
        self.record_ids = range(0)
        """Once it is committed: the lasting ids of an import's new records."""
        self._tensors = _tensors
        self._fields = description.fields
        self._offsets = {field: run.offset for field, run in zip(self._fields, runs, strict=True)}
        self._segment = to
        self._written_bytes = dict.fromkeys(self._fields, 0)

    def write(self, field: str, values: "torch.Tensor") -> None:
        """Append elements to a field: a record, several, or part of one."""
        dtype = self._fields[field].dtype
        if values.dtype != self._tensors.DTYPES[dtype]:
            raise OperationFailed(f"field {field!r} holds {dtype}, not {values.dtype}")
        if elements := values.numel():
            offset = self._claim(field, elements)
            for piece in self._tensors.pieces(values):
                self._segment.write(offset, piece)
                offset += len(piece)

    def write_zeros(self, field: str, elements: int) -> None:
        """Append zeros, which take hardly any time or disk space."""
        self._claim(field, elements)

    def finish(self) -> None:
        for field, layout in self._fields.items():
            if self._written_bytes[field] != layout.span_bytes:
                raise OperationFailed(f"field {field!r} got fewer values than its shape holds")
        self._segment.finish()

    def _claim(self, field: str, elements: int) -> int:
        layout, written = self._fields[field], self._written_bytes[field]
        if not 0 <= elements * layout.item_bytes <= layout.span_bytes - written:
            raise OperationFailed(f"field {field!r} got more values than its shape holds")
        self._written_bytes[field] += elements * layout.item_bytes
        return self._offsets[field] + written
