"""Makes the sites' generators follow whatever seeds, saves or restores the CPU's.

`checkpoint` and `fork_rng` go through `torch.get_rng_state`, which cannot know which sites will
draw. So a state starts with none of theirs. Just before a thread changes a site's generator, the
site saves it for each state that this thread has taken and still holds. Restoring a state
therefore touches no other site, and undoes no draws at the sites that other threads drive.

The draws of threads and tasks that it has started since, and that have ended, count as its own.
Any other draw stays, and leaves its site in doubt: on the CPU it would have been undone. The next
draw there raises for the restorer and for those that work for it. A draw by anybody else shows that
the site is theirs to drive, and ends the doubt.
"""

import contextlib
import hashlib
import threading
import weakref
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, SupportsIndex, TypeVar

import torch

from farpoint import errors
from farpoint.client import actors, pytorch
from farpoint.client.site_streams import SiteStreams
from farpoint.client.transport import futures, issue
from farpoint.client.transport.courier import is_dry
from farpoint.client.transport.storage import Place, Storage
from farpoint.client.transport.stream import Stream
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import GENERATOR_STATE_BYTES
from farpoint.wire.tensors import interned

STATE_LAYOUT = interned(Layout.contiguous("uint8", (GENERATOR_STATE_BYTES,)))
_PICKLED = "farpoint_sites"
"""The attribute of a pickled state that lists each site's name, with its seed or its state."""

T = TypeVar("T")
Saved = Storage | int | None
"""A state at its site, or the seed of a site that is not dialled, if it has one."""


@dataclass
class _Seeding:
    seed: int | None
    sessions: int = 0
    """How many have had their numbers from this seed."""


class _OwnSeed(int):
    """One that was given to a site alone."""


Doubts = dict[SiteStreams, actors.Family]
"""For each site, who may not draw there."""


@dataclass(eq=False)
class _Snapshot:
    diversion: int | None
    """That of the record function which took it. Such a function has generators of its own."""
    family: actors.Family
    """That of its taker."""
    doubts: Doubts
    """Those that its taker had raised."""
    sites: dict[SiteStreams, Saved] = field(default_factory=dict)
    borrowed: dict[SiteStreams, Saved] = field(default_factory=dict)
    """As they were before another thread of the family changed them."""
    borrowers: dict[SiteStreams, set[actors.Actor]] = field(default_factory=dict)
    """Those in other threads that have changed each site, if one of them was the first to."""
    helpers: weakref.WeakSet[actors.Actor] = field(default_factory=weakref.WeakSet)
    """Those of them that had taken an item from a queue of the family's."""
    seeding: _Seeding | None = None
    """The one that `seed_all` has replaced since."""

    def lend(self, site: SiteStreams, actor: actors.Actor) -> None:
        borrowers = self.borrowers.setdefault(site, set())
        if actor not in borrowers:
            borrowers.add(actor)
            # Of those that have ended, it only matters whether one was a stranger.
            ended = [each for each in borrowers.copy() if not each.is_alive()]
            strangers = [each for each in ended if each not in self.family]
            borrowers -= set(ended) - set(strangers[:1])
        if actors.inbox() in self.family:
            self.helpers.add(actor)

    def to_restore(self) -> tuple[dict[SiteStreams, Saved], Doubts]:
        states, doubts, restorer = dict(self.sites), dict(self.doubts), actors.current()
        for site, borrowers in self.borrowers.copy().items():
            others = borrowers - {restorer}
            have_ended = all(each in self.family and not each.is_alive() for each in others)
            if have_ended and site in self.borrowed:
                states[site] = self.borrowed[site]
            else:
                doubts[site] = actors.Family(restorer, *filter(self.helpers.__contains__, others))
        return states, doubts


class _OfThread(threading.local):
    def __init__(self) -> None:
        self.snapshots: list[weakref.ref[_Snapshot]] = []
        self.drawn_at: weakref.WeakSet[Stream] = weakref.WeakSet()
        """Since it last seeded or loaded their generators."""
        self.left_behind: weakref.WeakSet[Stream] = weakref.WeakSet()
        """Those of them that were missing from a state that it has restored since."""


_thread = _OfThread()
_snapshots: weakref.WeakKeyDictionary[_Snapshot, None] = weakref.WeakKeyDictionary()
"""Those of all threads."""
_seeding = _Seeding(None)
_sites: weakref.WeakKeyDictionary[SiteStreams, None] = weakref.WeakKeyDictionary()
"""In the order of their sessions."""
_doubts: weakref.WeakKeyDictionary[actors.Actor, Doubts] = weakref.WeakKeyDictionary()
"""By the restorer that raised them."""
_apart: weakref.WeakSet[SiteStreams] = weakref.WeakSet()
"""The sites that have a seed or a state of their own."""
_common: weakref.WeakSet[Storage] = weakref.WeakSet()
"""The saved states of the others."""


def seed_for_a_session() -> int:
    """The first session after a seed gets that seed, and each later one another that it fixes."""
    global _seeding
    seed = torch.initial_seed()
    if _seeding.seed != seed:
        _seeding = _Seeding(seed)
    earlier, _seeding.sessions = _seeding.sessions, _seeding.sessions + 1
    derived = hashlib.sha256(f"{seed}/session/{earlier}".encode()).digest()
    return int.from_bytes(derived[:8], "big") if earlier else seed


def add(sites: Iterable[SiteStreams]) -> None:
    _sites.update(dict.fromkeys(sites))


def seed(site: SiteStreams, value: int, *, is_own: bool = True) -> None:
    _before_changing(site)
    site.manual_seed(value)
    (_apart.add if is_own else _apart.discard)(site)
    if place := site.current_place():
        _note_as_set(place.stream)


def seed_all(value: int, *, spares_own: bool = False) -> None:
    global _seeding
    for snapshot in _own_snapshots():
        snapshot.seeding = snapshot.seeding or _seeding
    _seeding = _Seeding(torch.Generator().manual_seed(value).initial_seed())
    for site in _open_sites():
        # A lost site must not stop the others from being seeded.
        with contextlib.suppress(errors.FarpointError):
            if not (_is_lost(site) or (spares_own and site in _apart)):
                seed(site, value, is_own=False)


def before_drawing(stream: Stream) -> None:
    """Call it before issuing anything that draws from a site's generator."""
    if is_dry():
        return
    if stream in _thread.left_behind:
        raise errors.OperationFailed(
            "`torch.set_rng_state` was given a state that could not undo the draws at "
            f"{stream.site}: seed the site, or take the state with `torch.get_rng_state` after "
            "`fp.connect`"
        )
    if _is_in_doubt(stream):
        raise errors.OperationFailed(
            f"a restored state could not undo what another thread drew at {stream.site}: seed "
            "the site, or draw in the thread that restores, or in tasks that it submits to a pool "
            "and waits for"
        )
    _seeding.sessions = _seeding.sessions or 1
    _thread.drawn_at.add(stream)
    if (_snapshots or _doubts or _own_snapshots()) and (site := _site_of(stream)):
        _before_changing(site)


def save(place: Place) -> Storage:
    storage = Storage(place, GENERATOR_STATE_BYTES)
    issue.issue(place, ins.SaveGenerator(storage.id), issue.PLAIN, (storage,))
    if _site_of(place.stream) not in _apart:
        _common.add(storage)
    return storage


def load(state: Storage, original: Storage | None = None) -> None:
    """`original` is the state of which this one is a copy."""
    if site := _site_of(state.place.stream):
        _before_changing(site)
        (_apart.discard if (original or state) in _common else _apart.add)(site)
    issue.issue(state.place, ins.LoadGenerator(state.id), issue.PLAIN, (state,))
    _note_as_set(state.place.stream)


class State(torch.Tensor):
    """The bytes of the CPU's generator. It and its copies also stand for the sites' generators."""

    snapshot: _Snapshot

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with pytorch.no_function_overrides():
            result = func(*args, **kwargs or {})
        is_copy = getattr(func, "__name__", "") in ("clone", "detach") and args
        return _state(result, args[0].snapshot) if is_copy else result

    def __copy__(self) -> torch.Tensor:
        return self.detach()

    def __deepcopy__(self, memo: dict[Any, Any]) -> torch.Tensor:
        return self.clone()

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """It loads as a plain tensor, with no need of Farpoint."""
        listed = [(site.name, _fetched(site, self.snapshot)) for site in _open_sites()]
        with pytorch.no_function_overrides():
            plain = self.clone()
        if listed:
            setattr(plain, _PICKLED, listed)
        return plain.__reduce_ex__(protocol)


def _state(tensor: torch.Tensor, snapshot: _Snapshot) -> State:
    with pytorch.no_dispatch_modes(), pytorch.no_function_modes():
        state = pytorch.subclassed(State, tensor)
    state.snapshot = snapshot
    return state


def covering_the_sites(state: torch.Tensor) -> State:
    """For the state that the CPU's generator has now."""
    taker = actors.current()
    snapshot = _Snapshot(issue.diversion_id(), actors.Family(taker), dict(_doubts.get(taker, {})))
    _thread.snapshots = [*filter(lambda each: each(), _thread.snapshots), weakref.ref(snapshot)]
    if snapshot.diversion is None:
        _snapshots[snapshot] = None
    return _state(state, snapshot)


def restore(new_state: torch.Tensor) -> None:
    """For a state that the CPU's generator has just been given."""
    global _seeding
    states: Mapping[SiteStreams, Saved | torch.Tensor]
    if isinstance(new_state, State):
        states, doubts = new_state.snapshot.to_restore()
        _seeding = new_state.snapshot.seeding or _seeding
    else:
        states, doubts = _by_site(getattr(new_state, _PICKLED, [])), {}
        _thread.left_behind |= _thread.drawn_at
    for site, state in states.items():
        try:
            if not _is_lost(site):
                _restore(site, state)
        except errors.FarpointError:
            if not _is_lost(site):
                raise
    if doubts:
        _doubts[actors.current()] = doubts
    else:
        _doubts.pop(actors.current(), None)


def _is_lost(site: SiteStreams) -> bool:
    """It has no generator left. Its next use says so, and an attempt here would count as that."""
    place = site.current_place()
    return bool(site.courier.is_stopped or (place and place.stream.failure))


def _restore(site: SiteStreams, state: Saved | torch.Tensor) -> None:
    if isinstance(state, int):
        seed(site, state, is_own=isinstance(state, _OwnSeed))
    elif isinstance(state, torch.Tensor):
        load(issue.upload(site.place(), state)[0])
    elif state and state.place is site.current_place():
        load(state)


def _by_site(listed: list[tuple[str, Any]]) -> dict[SiteStreams, Saved | torch.Tensor]:
    states, unused = {}, list(listed)
    for site in _open_sites():
        if site.name in (names := [name for name, _ in unused]):
            states[site] = unused.pop(names.index(site.name))[1]
    return states


def _fetched(site: SiteStreams, snapshot: _Snapshot) -> torch.Tensor | int | None:
    """None for a generator that is lost or poisoned."""
    if _is_lost(site):
        return None
    try:
        states, _ = snapshot.to_restore()
        saved = states[site] if site in states else _saved(site)
        if isinstance(saved, Storage):
            return futures.value_now(saved, STATE_LAYOUT, 0)
        return None if saved is None else int(saved)
    except errors.FarpointError:
        return None


def _note_as_set(stream: Stream) -> None:
    _thread.drawn_at.discard(stream)
    _thread.left_behind.discard(stream)


def _site_of(stream: Stream) -> SiteStreams | None:
    for site in _open_sites():
        if (place := site.current_place()) and place.stream is stream:
            return site
    return None


def _all_doubts() -> list[Doubts]:
    """None of them concerns a function of one record."""
    if not _doubts or issue.diversion_id() is not None:
        return []
    return [_doubts.get(restorer, {}) for restorer in _alive(_doubts)]


def _is_in_doubt(stream: Stream) -> bool:
    raised = _all_doubts()
    site = _site_of(stream) if raised else None
    return site is not None and any(actors.current() in each.get(site, ()) for each in raised)


def _before_changing(site: SiteStreams) -> None:
    own, actor = _own_snapshots(), actors.current()
    lacking = [each.sites for each in own if site not in each.sites]
    for snapshot in _alive(_snapshots) if issue.diversion_id() is None else ():
        is_first = site not in snapshot.borrowers and site not in snapshot.sites
        if snapshot not in own and (is_first or site in snapshot.borrowers):
            snapshot.lend(site, actor)
            if is_first and actor in snapshot.family:
                lacking.append(snapshot.borrowed)
    if lacking:
        saved = _saved(site)
        for states in lacking:
            states.setdefault(site, saved)
    for doubts in _all_doubts():
        doubts.pop(site, None)


def _saved(site: SiteStreams) -> Saved:
    if place := site.current_place():
        return save(place)
    return _OwnSeed(site.seed) if site.seed is not None and site in _apart else site.seed


def _own_snapshots() -> list[_Snapshot]:
    diversion = issue.diversion_id()
    alive = filter(None, (reference() for reference in _thread.snapshots))
    return [each for each in alive if each.diversion == diversion]


def _open_sites() -> list[SiteStreams]:
    return [site for site in _alive(_sites) if not site.courier.is_stopped]


def _alive(table: weakref.WeakKeyDictionary[T, Any]) -> Iterable[T]:
    """Safe while another thread adds to it."""
    return filter(None, (reference() for reference in table.keyrefs()))
