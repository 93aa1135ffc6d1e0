"""The catalogue of one machine, mirrored to the state folder and to every store.

A read looks at every mirror and follows the newest, so one current folder is enough, and nothing
has to be repaired before the answer is right. A writer first brings the others up to date.
"""

import contextlib
import errno
import itertools
import logging
import os
import secrets
import threading
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from farpoint.config import SiteConfig
from farpoint.errors import OperationFailed, SetupError
from farpoint.site.catalogue import stalls
from farpoint.site.catalogue.interface import Changes, Transaction, Unread, View
from farpoint.site.catalogue.mirror import Mirror, encode
from farpoint.site.catalogue.notices import Notice, notices_in
from farpoint.site.catalogue.state import Age, Commit, State, epoch_key
from farpoint.site.durable import inode_of, make_directory, opened
from farpoint.site.folders import DISKS, HOME, Folders, Refused, changes_in, file_system_of
from farpoint.site.locks import file_lock

T = TypeVar("T")
_WRITTEN = "catalogue/written"
"""The mirrors that the current epoch writes to, and on which machine."""
_SIGNATURES = "catalogue/signature/"
"""Each that the site has had, since a move or a new name changes it."""
_UNSIGNED = "catalogue/unsigned"
_SLACK_BYTES = 32 * 1024
_Failures = dict[Mirror, OSError]
_log = logging.getLogger(__name__)


class Embedded:
    """See `Catalogue` for its promises."""

    def __init__(self, folders: Iterable[Path], site: Folders | None = None) -> None:
        """Without a `site` to vouch for them, all folders are believed, and missing ones made."""
        self._site = site
        self._home = bytes(site.state) if site else None
        self.signature = site.signature if site else ""
        # Sorted, so that every process takes the locks in one order.
        self._mirrors = [Mirror(path) for path in sorted({each.resolve() for each in folders})]
        self._state = State()
        self._source = self._mirrors[0]
        """The mirror that the state last came from."""
        self._unsynced: set[Mirror] = set()
        """After a failed sync, a file can read back what its disk does not hold."""
        self._reported: set[Mirror] = set()
        self._doubted: set[Mirror] = set()
        self._behind: set[tuple[Mirror, int]] = set()
        """With their last commits, when `spread` last looked."""
        self._noted_ages: dict[Mirror, Age | None] = {}
        """Of the mirrors whose files do not tell theirs."""
        self._memory = threading.Lock()
        self._locked: list[int] = []
        """The directories of the writer whose turn it is."""
        self._is_for_switches = self._has_unread = False

    @classmethod
    def of(cls, config: SiteConfig, *, for_switches: bool = False) -> "Embedded":
        """It refuses a site that is not there.

        One `for_switches` also does without `state`, a silent folder and another site's store.
        """
        silent: set[Path] = set()
        if for_switches:
            # Even resolving a path can hang.
            silent = stalls.silent([config.state.resolve(), *config.stores], _read_through)
            for folder in silent:
                _log.warning("%s does not answer, so its catalogue will be behind", folder)
            site = Folders(config, silent | Folders(config, silent).strangers_stores())
        else:
            site = Folders(config)
        catalogue = cls(site.paths, site)
        catalogue._is_for_switches, catalogue._has_unread = for_switches, bool(silent)
        site.check_site(catalogue.get, needs_state=not for_switches)
        return catalogue

    @staticmethod
    def claim(config: SiteConfig, folder: Path) -> bool:
        """Take a folder for the site's own. It says whether a damaged copy was set aside."""
        Folders(config).claim(folder.resolve())
        mirror = Mirror(folder)
        mirror.read()
        if is_damaged := bool(mirror.lost_generation or mirror.doubt):
            mirror.set_aside()
        return is_damaged

    @contextlib.contextmanager
    def stopping(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for mirror in self._mirrors:
                with contextlib.suppress(OSError):
                    stack.enter_context(stalls.marking(mirror.directory, stalls.STOPPING))
            yield

    def is_stopping(self) -> bool:
        for mirror in self._mirrors:
            with contextlib.suppress(OSError), opened(mirror.directory) as directory:
                if stalls.is_marked(directory, stalls.STOPPING):
                    return True
        return False

    def vouches_for(self, change: bytes, signature: str, attests: Callable[[], bool]) -> bool:
        if not self._site or signature == self.signature or self.get(_SIGNATURES + signature):
            return True
        if self.is_claimed(change):
            return True
        unsigned = self.get(_UNSIGNED)
        return not signature and (attests() if unsigned is None else change in unsigned)

    def is_claimed(self, change: bytes) -> bool:
        return not self._site or self._site.has_claimed(change)

    def went_on_without(self, change: bytes) -> bool:
        if not self._site or self._site.has_claimed(change):
            return False
        left = filter(self._was_left_behind, self._mirrors)
        return any(change in changes_in(each.folder) for each in left) or (
            self._site.has_come_back(change)
        )

    def _was_left_behind(self, mirror: Mirror) -> bool:
        """One that a crash kept from the last commit is still in the current epoch."""
        commits = Mirror(mirror.folder).read()
        with self._current() as state:
            return bool(commits) and state.has_epoch_after(commits[-1].generation)

    def vouch_for_unsigned(self, changes: Callable[[], list[bytes]]) -> None:
        if self._site and self.get(_UNSIGNED) is None:
            listed = b"\n".join(changes())
            self.update(lambda transaction: transaction.put(_UNSIGNED, listed), any_copy=True)

    def admit(self, folder: Path) -> None:
        if self._site:
            self._site.admit(folder, self.get)
        else:
            make_directory(folder)

    @property
    def generation(self) -> int:
        with self._current() as state:
            return state.generation

    def get(self, key: str) -> bytes | None:
        with self._answering() as state:
            return state.get(key)

    def scan(self, prefix: str) -> dict[str, bytes]:
        with self._answering() as state:
            return state.scan(prefix)

    def update(
        self,
        change: Callable[[Transaction], T],
        *,
        any_copy: bool = False,
        urgent: bool = False,
        overtakes: bool = False,
    ) -> T:
        attempt = partial(self._update, change, any_copy, urgent, overtakes)
        return attempt() if any_copy or urgent else _again_if_removed(attempt)

    def _update(
        self, change: Callable[[Transaction], T], any_copy: bool, urgent: bool, overtakes: bool
    ) -> T:
        with contextlib.ExitStack() as stack:
            try:
                failures = stack.enter_context(self._writers_turn(overtakes))
            except OperationFailed:
                if not overtakes:
                    raise
                return self._post(change)
            # The others may be behind a copy that was not read. A commit would part them from it.
            lacks_state = any(bytes(each.folder) == self._home for each in failures)
            if self._has_unread and not overtakes:
                raise Unread("a folder of the site does not answer: mend its disk")
            if overtakes and (self._has_unread or (self._is_for_switches and lacks_state)):
                # A full disk has room only in the log.
                with contextlib.suppress(OperationFailed):
                    return self._post(change)
            notices = self._notices()
            with self._current():
                transaction = self._laid_over(notices)
            # Only the writer moves the state on, so it needs no lock to read it.
            result = change(transaction)
            if transaction.changes:
                self._commit(transaction.changes, failures, any_copy or urgent, urgent)
                self._take_down(notices, failures)
            return result

    def make_room(self, size_bytes: int) -> None:
        _again_if_removed(partial(self._make_room, size_bytes))

    def _make_room(self, size_bytes: int) -> None:
        with self._writers_turn() as failures:
            if self._catch_up(failures):
                self._commit({}, failures, any_copy=False, urgent=False, starts_epoch=True)
            self._reserve(size_bytes + _SLACK_BYTES, failures, urgent=False)
            self._require(failures, any_copy=False)

    def settle(self) -> None:
        # A commit of its own, so that a copy which is away now cannot later pass for an ancestor.
        with self._writers_turn() as failures:
            notices = self._notices()
            with self._current():
                changes = self._laid_over(notices).changes
                if doubted := list(filter(self._may_be_newer, self._mirrors)):
                    raise _damaged(doubted[0], "may be newer than the others")
            if refused := [each for each in failures.values() if isinstance(each, Refused)]:
                raise SetupError(refused[0].strerror)
            for mirror in self._working(failures) if self._site else ():
                with _noting(failures, mirror):
                    changes[DISKS + str(mirror.folder)] = file_system_of(mirror.folder)
            self._commit(changes, failures, any_copy=False, urgent=True, starts_epoch=True)
            self._take_down(notices, failures)
        # Only now is a folder from before there were stamps known to share the site's history.
        if self._site:
            for folder in self._site.paths:
                with contextlib.suppress(OSError):
                    self._site.stamp(folder)

    def spread(self) -> None:
        if notices := self._notices():
            with self._current():
                is_due = bool(self._laid_over(notices).changes)
            if is_due:
                self.update(lambda _: None)
        with self._current() as state:
            found = {(each, each.id) for each in self._mirrors if each.id != state.id}
        # One that is behind only for a moment has a writer, or is being copied.
        still_behind, self._behind = found & self._behind, found
        if any(mirror.folder.is_dir() for mirror, _ in still_behind):
            with self._writers_turn() as failures:
                # A commit for a copy that stays behind would only use up the others' reserve.
                if self._catch_up(failures) and any(each not in failures for each, _ in found):
                    self._commit({}, failures, any_copy=True, urgent=True, starts_epoch=True)

    def _notices(self) -> list[Notice]:
        """Before the mirrors are read, since a notice goes only once they have its changes."""
        return notices_in(mirror.directory for mirror in self._mirrors)

    def _laid_over(self, notices: list[Notice]) -> Transaction:
        state, transaction = self._state, Transaction(self._state)
        for each in notices:
            is_own = each.signature == self.signature or state.get(_SIGNATURES + each.signature)
            if is_own and not state.get(each.key):
                transaction.changes |= {**each.changes, each.key: b"true"}
        return transaction

    def _post(self, change: Callable[[Transaction], T]) -> T:
        with self._answering() as view:
            result = change(transaction := Transaction(view))
        if transaction.changes:
            notice = Notice.after(self._notices(), self.signature, transaction.changes)
            failures: _Failures = {}
            for mirror in self._mirrors:
                with _noting(failures, mirror):
                    self.admit(mirror.folder)
                    post = partial(notice.post, mirror.directory)
                    may_leave = partial(bool, len(self._working(failures)) > 1)
                    stalls.call(mirror.directory, post, may_leave, marks=False)
            self._require(failures, any_copy=True)
        return result

    def _take_down(self, notices: list[Notice], failures: _Failures) -> None:
        with self._current() as state:
            taken = [each for each in notices if state.get(each.key)]
        for mirror, notice in itertools.product(self._working(failures), taken):
            with contextlib.suppress(OSError):
                (mirror.directory / notice.name).unlink()

    @contextlib.contextmanager
    def _answering(self) -> Iterator[View]:
        """A damaged copy that is known to be newer may hold a revocation."""
        notices = self._notices()
        with self._current() as state:
            for mirror, age in self._noted_ages.items():
                if age and not state.has_reached(age):
                    raise _damaged(mirror, "no other folder's is as new")
            yield self._laid_over(notices) if notices else state

    @contextlib.contextmanager
    def _current(self) -> Iterator[State]:
        with self._memory:
            try:
                self._read()
                self._check_for_damage()
            except BaseException:
                # So that the next call finds the same fault, or finds it mended.
                for mirror in self._mirrors:
                    mirror.rewind()
                raise
            yield self._state

    def _read(self) -> None:
        for mirror in self._mirrors:
            if commits := mirror.read():
                self._take(mirror, commits)

    def _take(self, mirror: Mirror, commits: list[Commit]) -> None:
        if mirror.id == self._state.id:
            return
        if not commits[0].parent:
            if self._site:
                self._site.refuse_strangers(mirror.folder)
            self._compare(mirror, State(commits))
            return
        for commit in commits:
            if commit.parent == self._state.id:
                self._state.apply(commit)
                self._source = mirror
            elif commit.generation > self._state.generation:
                mirror.rewind()
                self._compare(mirror, State(mirror.read()))
                return

    def _compare(self, mirror: Mirror, found: State) -> None:
        if self._leads_to(self._state, found):
            self._state, self._source = found, mirror
        elif not self._leads_to(found, self._state):
            raise SetupError(
                f"the catalogues in {self._source.folder} (generation {self._state.generation}) "
                f"and {mirror.folder} (generation {found.generation}) were changed apart, or are "
                "different sites'. The steward must stop the site, move away each folder that is "
                "not to be believed, whole, and put an empty one in its place, and then check "
                "the datasets, grants, budgets and stop switch"
            )

    def _leads_to(self, earlier: State, later: State) -> bool:
        has_left_home = self._home and earlier.get(HOME) == self._home != later.get(HOME)
        return earlier.precedes(later) and not has_left_home

    def _check_for_damage(self) -> None:
        lost = {each: each.lost_generation for each in self._mirrors if each.lost_generation}
        self._noted_ages = {each: each.noted_age() for each in self._mirrors if each.doubt}
        if not (lost or self._noted_ages):
            return
        # A writer may have moved every copy on since the sound ones were read.
        self._read()
        for mirror, generation in lost.items():
            if generation > self._state.generation:
                raise _damaged(mirror, "no other folder's is as new")
        for mirror in filter(self._may_be_newer, self._noted_ages.keys() - self._doubted):
            self._doubted.add(mirror)
            _log.error("%s", str(_damaged(mirror, "may be newer than the others")))

    def _may_be_newer(self, mirror: Mirror) -> bool:
        age = self._noted_ages.get(mirror)
        return bool(mirror.doubt) and not (age and self._state.has_reached(age))

    @contextlib.contextmanager
    def _writers_turn(self, overtakes: bool = False) -> Iterator[_Failures]:
        """Lock every mirror that can be locked, so that no one folder is needed."""
        failures: _Failures = {}
        with contextlib.ExitStack() as stack:
            directories = {}
            for mirror in self._mirrors:
                with _noting(failures, mirror):
                    self.admit(mirror.folder)
                    directories[mirror] = mirror.open_directory()
                    stack.callback(os.close, directories[mirror])
                    if overtakes:
                        stack.enter_context(stalls.marking(mirror.directory, stalls.OVERTAKING))
            held = set()
            for mirror, directory in directories.items():
                with _noting(failures, mirror):
                    # One folder may have two names, and a second lock would wait for the first.
                    if (inode := inode_of(directory)) not in held:
                        stack.enter_context(file_lock(directory))
                        held.add(inode)
                    if stalls.is_marked(directory, stalls.STALLED):
                        raise stalls.stalled_error()
            self._locked = list(directories.values())
            yield failures

    def _on_disk(self, mirror: Mirror, failures: _Failures, work: Callable[[], None]) -> None:
        """A slow disk is waited for, unless a change that overtakes could go on without it."""

        def must_go_on() -> bool:
            is_overtaken = any(stalls.is_marked(each, stalls.OVERTAKING) for each in self._locked)
            if is_overtaken and len(self._working(failures)) > 1:
                failures[mirror] = stalls.stalled_error()
            return mirror in failures

        stalls.call(mirror.directory, work, must_go_on)

    def _commit(
        self,
        changes: Changes,
        failures: _Failures,
        any_copy: bool,
        urgent: bool,
        starts_epoch: bool = False,
    ) -> None:
        has_caught_up = self._catch_up(failures)
        undo = {key: self._state.get(key) for key in changes}
        self._reserve(len(msgspec.msgpack.encode(changes)), failures, urgent)
        self._require(failures, any_copy)
        self._append(changes, failures, has_caught_up or starts_epoch)
        if failures and not any_copy:
            self._take_back(undo, failures)
        self._require(failures, any_copy)
        for mirror in failures.keys() - self._reported:
            cause = failures[mirror].strerror
            _log.error(
                "the catalogue in %s cannot be written, and is behind: %s", mirror.folder, cause
            )
        self._reported = set(failures)
        self._compact(failures)

    def _take_back(self, undo: Changes, failures: _Failures) -> None:
        if not self._working(failures):
            # Readers follow a record that was written, even if no copy could sync it.
            with self._current() as state:
                failures = {
                    mirror: error
                    for mirror, error in failures.items()
                    if mirror.id != state.id or error.errno == errno.ETIMEDOUT
                }
        self._append(undo, failures, starts_epoch=True)

    def _reserve(self, size_bytes: int, failures: _Failures, urgent: bool) -> None:
        for mirror in self._working(failures):
            with _noting({} if urgent else failures, mirror):
                self._on_disk(mirror, failures, partial(mirror.reserve, size_bytes))

    def _catch_up(self, failures: _Failures) -> bool:
        """Rewrite the mirrors that are old, empty or damaged, and say if there were any."""
        with self._current() as state:
            _note_doubts(failures, filter(self._may_be_newer, self._mirrors))
            behind = [
                mirror
                for mirror in self._working(failures)
                if mirror.id != state.id
                or (mirror.lost_generation or mirror.doubt or mirror in self._unsynced)
            ]
        for mirror in behind:
            with _noting(failures, mirror):
                if self._site and self._was_left_behind(mirror):
                    note = partial(self._site.note_return, mirror.folder)
                    self._on_disk(mirror, failures, note)
                self._rewrite(mirror, failures)
                self._unsynced.discard(mirror)
                if state.generation:
                    _log.warning("the catalogue in %s was brought up to date", mirror.folder)
        with self._current():
            return bool(behind)

    def _append(self, changes: Changes, failures: _Failures, starts_epoch: bool) -> None:
        with self._current() as state:
            _note_doubts(failures, self._mirrors)
            mirrors = self._working(failures)
            written = bytes(mirror in mirrors for mirror in self._mirrors)
            terms = {_WRITTEN: written + os.fsencode(os.uname().nodename)}
            if self._home:
                terms |= {HOME: self._home, _SIGNATURES + self.signature: b"true"}
                keys = (DISKS + str(mirror.folder) for mirror in mirrors)
                terms |= {key: b"" for key in keys if not (key in changes or state.get(key))}
            generation, parent = state.generation + 1, state.id
            ends = [mirror.end for mirror in mirrors]
            if starts_epoch or any(state.get(key) != value for key, value in terms.items()):
                changes = {**changes, **terms, epoch_key(generation): os.urandom(8)}
            age = Age(generation, changes.get(epoch_key(generation)) or state.age_at(generation)[1])
        commit_id = secrets.randbits(63) | 1 << 63
        record = encode(Commit(generation, commit_id, parent, msgspec.msgpack.encode(changes)))
        # All are written before any is synced, so that a revocation waits for no slow disk.
        for mirror, end in zip(mirrors, ends, strict=True):
            with _noting(failures, mirror):
                self._on_disk(mirror, failures, partial(mirror.write, end, record))
        for mirror in self._working(failures):
            with _noting(failures, mirror):
                self._on_disk(mirror, failures, partial(mirror.sync, age))
        self._unsynced.update(mirror for mirror in mirrors if mirror in failures)

    def _compact(self, failures: _Failures) -> None:
        with self._current():
            long = [mirror for mirror in self._working(failures) if mirror.is_long]
        for mirror in long:
            # A full disk has no room for the new file, and the old one serves as well.
            with contextlib.suppress(OSError):
                self._rewrite(mirror, failures)

    def _rewrite(self, mirror: Mirror, failures: _Failures) -> None:
        snapshot, age = self._state.snapshot(), self._state.age_at(self._state.generation)
        self._on_disk(mirror, failures, partial(mirror.replace, snapshot, age))

    def _working(self, failures: _Failures) -> list[Mirror]:
        return [mirror for mirror in self._mirrors if mirror not in failures]

    def _require(self, failures: _Failures, any_copy: bool) -> None:
        if failures and not (any_copy and self._working(failures)):
            mirror, error = next(iter(failures.items()))
            raise OperationFailed(
                f"the site cannot write its catalogue in {mirror.folder.name!r} "
                f"({error.strerror}): the steward must free space, mend that disk, or "
                "correct `stores`"
            ) from error


def _again_if_removed(attempt: Callable[[], T]) -> T:
    """A copy that went in the middle of a turn is rewritten at the start of the next."""
    try:
        return attempt()
    except OperationFailed as error:
        if not isinstance(error.__cause__, FileNotFoundError):
            raise
    return attempt()


def _read_through(folder: Path) -> None:
    os.listdir(folder.resolve())
    Mirror(folder).read()


def _damaged(mirror: Mirror, age: str) -> SetupError:
    return SetupError(
        f"the catalogue in {mirror.folder} is damaged or unreadable, and {age}. The steward must "
        "mend that disk or restore a current copy of the folder, or else name it to `farpoint "
        "site claim` and then check the datasets, grants, budgets and stop switch"
    )


def _note_doubts(failures: _Failures, mirrors: Iterable[Mirror]) -> None:
    for mirror in mirrors:
        if mirror.doubt:
            failures.setdefault(mirror, mirror.doubt)


@contextlib.contextmanager
def _noting(failures: _Failures, mirror: Mirror) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        failures[mirror] = error
