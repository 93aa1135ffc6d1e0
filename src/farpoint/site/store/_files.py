"""One dataset's files in every folder. Which of them count, and which may go, is for `_copies`."""

import contextlib
import logging
import math
from collections.abc import Iterator, Sequence
from pathlib import Path

from farpoint.errors import ObjectLost, OperationFailed
from farpoint.site.durable import sync_directory, touch_durably
from farpoint.site.store import _migration
from farpoint.site.store._chunks import raise_unless_damage
from farpoint.site.store._erasure import (
    punch_holes,
    zero_stranded,
)
from farpoint.site.store._folder import (
    MARK,
    SEGMENT_FILE,
    Folder,
    Incoming,
    manifest_name,
    names_in,
    pending_name,
    segment_name,
)
from farpoint.site.store._manifest import Extent, Manifest, decode, encode
from farpoint.site.store._segment import Segment

_log = logging.getLogger(__name__)


class Files:
    def __init__(self, folders: Sequence[Folder], key: str) -> None:
        self.key, self.folders = key, folders
        self._directories = [folder.datasets / key for folder in folders]
        self._earlier = [folder.earlier / "datasets" / key for folder in folders]

    def paths_of(self, segment: str) -> list[Path]:
        return [directory / segment_name(segment) for directory in self._directories]

    def has_data(self) -> bool:
        directories = (*self._directories, *self._earlier)
        return any(name.endswith(".data") for each in directories for name in names_in(each))

    def is_uneven(self) -> bool:
        """Whether one folder lacks a data file that another has."""
        found = ({n for n in names_in(each) if n.endswith(".data")} for each in self._directories)
        return len(set(map(frozenset, found))) > 1

    def sizes_and_times(self) -> dict[tuple[Path, int], int]:
        """When each file last changed, by its path and size."""
        found = {}
        for directory in (*self._directories, *self._earlier):
            # A disk that fails is reported to those who need it.
            with contextlib.suppress(OSError):
                for name in names_in(directory):
                    status = (directory / name).stat()
                    found[directory / name, status.st_size] = status.st_ctime_ns
        return found

    def _marks(self) -> list[set[int]]:
        """For each folder, the generations of its marks in either format."""
        return [
            {generation_of(name) for name in names_in(new) if MARK.fullmatch(name)}
            | _migration.generations_in(old)
            for new, old in zip(self._directories, self._earlier, strict=True)
        ]

    def punch_holes(self, manifest: Manifest) -> None:
        """Needs the manifest lock."""
        regions: dict[str, list[tuple[int, int]]] = {}
        for segment, offset, size_bytes in manifest.holes:
            regions.setdefault(segment, []).append((offset, size_bytes))
        for segment, found in regions.items():
            for path in self.paths_of(segment):
                punch_holes(path, found)
        zero_stranded(manifest, self.paths_of)

    def _newest_mark(self) -> str | None:
        names = (name for directory in self._directories for name in names_in(directory))
        return max(filter(MARK.fullmatch, names), default=None)

    def _manifest_of(self, mark: str | None) -> Manifest | None:
        if mark is None or mark.endswith(".deleted"):
            return None
        readable = filter(None, (read_manifest(each / mark) for each in self._directories))
        if first := next(readable, None):
            # An erasure that was repeated on old folders has the same name, and another segment.
            # If they were flawed, it lacks records that the other has.
            return min([first, *readable], key=self._flaws) if self._flaws(first) else first
        raise ObjectLost(
            "every copy of the dataset's manifest is damaged: "
            "ask the steward to restore it from a backup or to delete it"
        )

    def _manifests_at(self, generation: int) -> list[Manifest]:
        found = (read_manifest(each / manifest_name(generation)) for each in self._directories)
        return list(filter(None, found))

    def _flaws(self, manifest: Manifest) -> float:
        stranded_bytes = sum(each.end - each.start for each in manifest.stranded)
        return stranded_bytes if self._is_whole(manifest) else math.inf

    def _is_whole(self, manifest: Manifest) -> bool:
        return all(any(map(Path.exists, self.paths_of(each))) for each in manifest.segments)

    def _read(self, manifest: Manifest, extent: Extent) -> bytes:
        paths, content = self.paths_of(extent.run.segment), bytearray(extent.end - extent.start)
        segment = Segment(manifest.description.name, paths, lambda *_: None)
        segment.read(extent.run, extent.start, memoryview(content))
        return bytes(content)

    def _spread(self, manifest: Manifest) -> None:
        name = manifest_name(manifest.generation)
        for folder, directory in zip(self.folders, self._directories, strict=True):
            if read_manifest(directory / name) != manifest:
                _log.warning("repairing %s", directory / name)
                # First, since nothing will show later that this folder was old.
                self._sync()
                self.punch_holes(manifest)
                with folder.staged(encode(manifest)) as staged:
                    staged.move_to(directory / name)
                sync_directory(directory)

    def _touch_all(self, name: str) -> None:
        for folder, directory in zip(self.folders, self._directories, strict=True):
            touch_durably(directory / name, folder.root)

    def _move_all(self, files: Sequence[Incoming], name: str) -> None:
        for file, directory in zip(files, self._directories, strict=True):
            file.move_to(directory / name)
        self._sync()

    def _roll_back(self, mark: str, segment: str) -> None:
        """Take back a commit that nobody can have seen, because the locks are still held."""
        try:
            for directory in self._directories:
                if (directory / mark).exists():
                    (directory / mark).unlink()
                    sync_directory(directory)
        except OSError as error:
            raise OperationFailed(
                f"a disk failed while the save was being committed ({error.strerror}): "
                "the dataset is wholly the old version or wholly the new one"
            ) from error
        for directory in self._directories:
            with contextlib.suppress(OSError):
                (directory / segment_name(segment)).unlink(missing_ok=True)
                (directory / pending_name(segment)).unlink(missing_ok=True)
                directory.rmdir()

    def _superseded(self, generation: int, kept: set[str]) -> list[Path]:
        """The files of the segments that only older manifests name."""
        named = {
            each for _, old in self._older_manifests(generation, kept) for each in old.segments
        }
        return [path for path in self._all_but(kept) if path.stem in named]

    def _older_manifests(self, generation: int, kept: set[str]) -> Iterator[tuple[Path, Manifest]]:
        for path in self._all_but(kept):
            is_older = path.suffix == ".manifest" and int(path.stem) < generation
            if is_older and (old := read_manifest(path)):
                yield path, old

    def _losers_to(self, manifest: Manifest) -> list[Manifest]:
        """The same import's other manifests."""
        if manifest.description.owner is not None:
            return []
        paths = (path for path in self._all_but(set()) if path.suffix == ".manifest")
        return [
            each
            for each in filter(None, map(read_manifest, paths))
            if each.description.version == manifest.description.version and each != manifest
        ]

    def _unread_beside(self, manifest: Manifest) -> list[Path]:
        """An import's manifests that cannot be read, unless they seem to be copies of this one."""
        if manifest.description.owner is not None:
            return []
        files = self._all_but(set(map(segment_name, manifest.segments)))
        with_more = {path.parent for path in files if path.suffix == ".data"}
        return [
            path
            for path in files
            if path.suffix == ".manifest"
            and (int(path.stem) != manifest.generation or path.parent in with_more)
            and read_manifest(path) is None
        ]

    def _is_half_made_deletion(self, mark: str, was_passed_over: bool) -> bool:
        """Older manifests go last, so nothing was answered from it while its folders have one."""
        marked = {each for each in self._directories if (each / mark).exists()}
        if not mark.endswith(".deleted") or len(marked) == len(self._directories):
            return False
        unfinished = {path.parent for path in self._all_but({mark}) if path.suffix == ".manifest"}
        older = self._older_manifests(generation_of(mark), set())
        return (was_passed_over or marked <= unfinished) and any(
            self._is_whole(old) for _, old in older
        )

    def _remove_attempt(self, generation: int, segment: str) -> None:
        files = self._all_but(set())
        marks = [p for p in files if MARK.fullmatch(p.name) and generation_of(p.name) == generation]
        self._remove([*(p for p in files if p.stem == segment), *marks], is_durable=True)

    def _remove_uncommitted(self) -> None:
        """What a crash left of a name's first commit."""
        files = self._all_but(set())
        pending = {path.stem for path in files if path.suffix == ".pending"}
        for suffix in (".data", ".pending"):
            left = [path for path in files if path.stem in pending and path.suffix == suffix]
            self._remove(left, is_durable=True)

    def _all_but(self, kept: set[str]) -> list[Path]:
        return [
            directory / name
            for directory in self._directories
            for name in names_in(directory)
            if name not in kept and (MARK.fullmatch(name) or SEGMENT_FILE.fullmatch(name))
        ]

    def _remove(self, paths: Sequence[Path], is_durable: bool) -> None:
        for path in paths:
            path.unlink(missing_ok=True)
        if paths and is_durable:
            self._sync()

    def _sync(self) -> None:
        for directory in self._directories:
            with contextlib.suppress(FileNotFoundError):
                sync_directory(directory)


def generation_of(mark: str | None) -> int:
    return int((mark or "0")[:20])


def read_manifest(path: Path) -> Manifest | None:
    try:
        manifest = decode(path.read_bytes())
    except OSError as error:
        raise_unless_damage(error)
        return None
    return manifest if manifest and manifest.generation == int(path.stem) else None
