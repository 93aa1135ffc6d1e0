"""Makes the sites' generators follow whatever seeds, saves or restores the CPU's.

`checkpoint` and `fork_rng` go through `torch.get_rng_state`, which cannot know which sites will
draw. So a state starts with none of theirs. Just before a thread changes a site's generator, the
site saves it for each state that this thread has taken and still holds. Restoring a state
therefore touches no other site, and undoes no draws at the sites that other threads drive.

The draws of threads that it has started since, and that have ended, count as its own.
"""

import contextlib
import hashlib
import threading
import weakref
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple, SupportsIndex, TypeVar

import torch
import wrapt

from farpoint import errors
from farpoint.client import pytorch
from farpoint.client.early_state import PICKLED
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
_PICKLED_COMMON = "farpoint_common"
"""The attribute of a pickled state that names the sites with no seed or state of their own."""

T = TypeVar("T")
Saved = Storage | int | None
"""A state at its site, or the seed of a site that is not dialled. None is an unknown state."""


class _Part(NamedTuple):
    """What a state has for a site that it knows only by name."""

    name: str
    state: torch.Tensor | int | None
    is_common: bool


@dataclass
class _Seeding:
    seed: int | None
    sessions: int = 0
    """How many have had their numbers from this seed."""
    waiting: list[_Part] = field(default_factory=list)
    """Those of a restored state that no open session had a site for."""


class _OwnSeed(int):
    """One that was given to a site alone."""


@dataclass(eq=False)
class _Snapshot:
    diversion: int | None
    """That of the record function which took it. Such a function has generators of its own."""
    sites: dict[SiteStreams, Saved] = field(default_factory=dict)
    family: weakref.WeakSet[threading.Thread] = field(default_factory=weakref.WeakSet)
    """The thread that took it, and those that any of them has started since."""
    borrowed: dict[SiteStreams, Saved] = field(default_factory=dict)
    """As they were before another thread of the family changed them."""
    borrowers: dict[SiteStreams, set[threading.Thread]] = field(default_factory=dict)
    """The other threads that have changed each."""
    seeding: _Seeding | None = None
    """The one that `seed_all` has replaced since."""
    has_drawn: dict[SiteStreams, bool] = field(default_factory=dict)
    """For each site that was open: whether its taker had drawn there."""
    parts: list[_Part] = field(default_factory=list)
    """Those that waited for a session when it was taken."""

    def later_sites(self) -> list[SiteStreams]:
        return [site for site in _open_sites() if site not in self.has_drawn]

    def closed(self) -> set[str]:
        """The names of the sites whose part went with their session."""
        return {it.name for it, has in self.has_drawn.items() if has and it.courier.is_stopped}

    def successors(self) -> list[SiteStreams]:
        """The same sites in later sessions."""
        names = self.closed()
        return [site for site in self.later_sites() if site.name in names] if names else []

    def waiting(self) -> list[_Part]:
        names = self.closed() - {site.name for site in self.successors()}
        return [_Part(name, None, True) for name in sorted(names)]

    def to_restore(self) -> dict[SiteStreams, Saved]:
        states = dict(self.sites)
        for site, saved in self.borrowed.copy().items():
            threads = self.borrowers[site] - {threading.current_thread()}
            if all(each in self.family and not each.is_alive() for each in threads):
                states[site] = saved
        return states | dict.fromkeys(self.successors())


class _OfThread(threading.local):
    def __init__(self) -> None:
        self.snapshots: list[weakref.ref[_Snapshot]] = []
        self.drawn_at: weakref.WeakSet[Stream] = weakref.WeakSet()
        """Since it last started them afresh. Bytes that it restores may be older than a load."""
        self.left_behind: weakref.WeakSet[Stream] = weakref.WeakSet()
        """Those of them that were missing from a state that it has restored since."""


_thread = _OfThread()
_snapshots: weakref.WeakKeyDictionary[_Snapshot, None] = weakref.WeakKeyDictionary()
"""Those of all threads."""
_seeding = _Seeding(None)
_sites: weakref.WeakKeyDictionary[SiteStreams, None] = weakref.WeakKeyDictionary()
"""In the order of their sessions."""
_apart: weakref.WeakSet[SiteStreams] = weakref.WeakSet()
"""The sites that have a seed or a state of their own."""
_common: weakref.WeakSet[Storage] = weakref.WeakSet()
"""The saved states of the others."""
_fresh: weakref.WeakSet[Storage] = weakref.WeakSet()
"""States from before their taker's first draw. A Trainer puts one back after draws of its own."""
_drawers: weakref.WeakKeyDictionary[Stream, threading.Thread] = weakref.WeakKeyDictionary()
"""The last thread to draw at each site."""


def seed_for_a_session() -> int:
    """The first session after a seed gets that seed, and each later one another that it fixes."""
    global _seeding
    seed = torch.initial_seed()
    if _seeding.seed != seed:
        _seeding = _Seeding(seed, waiting=_seeding.waiting)
    earlier, _seeding.sessions = _seeding.sessions, _seeding.sessions + 1
    derived = hashlib.sha256(f"{seed}/session/{earlier}".encode()).digest()
    return int.from_bytes(derived[:8], "big") if earlier else seed


def add(sites: Iterable[SiteStreams]) -> None:
    _sites.update(dict.fromkeys(sites))


def catch_up(sites: Iterable[SiteStreams]) -> None:
    """Give a new session's sites their parts of a state that was restored before it."""
    parts, _seeding.waiting = _seeding.waiting, []
    _hand_out(parts, sites)


def seed(site: SiteStreams, value: int, *, is_own: bool = True, is_afresh: bool = True) -> None:
    _before_changing(site)
    site.manual_seed(value)
    (_apart.add if is_own else _apart.discard)(site)
    if place := site.current_place():
        _note_as_set(place.stream, is_afresh=is_afresh)


def seed_all(value: int, *, spares_others: bool = False) -> None:
    """The others are the sites that have a seed of their own, or that another thread drives."""
    global _seeding
    for snapshot in _own_snapshots():
        snapshot.seeding = snapshot.seeding or _seeding
    _seeding = _Seeding(torch.Generator().manual_seed(value).initial_seed())
    for site in _open_sites():
        # A lost site must not stop the others from being seeded.
        with contextlib.suppress(errors.FarpointError):
            if not (_is_lost(site) or (spares_others and _is_apart(site))):
                seed(site, value, is_own=False, is_afresh=not spares_others)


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
    _seeding.sessions = _seeding.sessions or 1
    _thread.drawn_at.add(stream)
    _drawers[stream] = threading.current_thread()
    if (_snapshots or _own_snapshots()) and (site := _site_of(stream)):
        _before_changing(site)


def save(place: Place) -> Storage:
    storage = Storage(place, GENERATOR_STATE_BYTES)
    issue.issue(place, ins.SaveGenerator(storage.id), issue.PLAIN, (storage,))
    if _site_of(place.stream) not in _apart:
        _common.add(storage)
    if place.stream not in _thread.drawn_at:
        _fresh.add(storage)
    return storage


def load(state: Storage, original: Storage | None = None, *, is_afresh: bool = False) -> None:
    """`original` is the state of which this one is a copy."""
    if site := _site_of(state.place.stream):
        _before_changing(site)
        (_apart.discard if (original or state) in _common else _apart.add)(site)
    issue.issue(state.place, ins.LoadGenerator(state.id), issue.PLAIN, (state,))
    _note_as_set(state.place.stream, is_afresh=is_afresh or original in _fresh)


def watch_threads() -> None:
    wrapt.wrap_function_wrapper(threading.Thread, "start", _start_thread)


def _start_thread(start: Any, thread: threading.Thread, args: Any, kwargs: Any) -> Any:
    """Python does not keep which thread started another."""
    for snapshot in _alive(_snapshots):
        if threading.current_thread() in snapshot.family:
            snapshot.family.add(thread)
    return start(*args, **kwargs)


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
        snapshot = self.snapshot
        names = {part.name for part in snapshot.parts}
        sites = [it for it in _open_sites() if it in snapshot.has_drawn or it.name not in names]
        parts = [_Part(it.name, _fetched(it, snapshot), _was_common(it, snapshot)) for it in sites]
        listed = [(part.name, part.state) for part in parts + snapshot.parts + snapshot.waiting()]
        common = [part.name for part in parts + snapshot.parts if part.is_common]
        with pytorch.no_function_overrides():
            plain = self.clone()
        if listed:
            setattr(plain, PICKLED, listed)
            setattr(plain, _PICKLED_COMMON, common)
        return plain.__reduce_ex__(protocol)


def _state(tensor: torch.Tensor, snapshot: _Snapshot) -> State:
    with pytorch.no_dispatch_modes(), pytorch.no_function_modes():
        state = pytorch.subclassed(State, tensor)
    state.snapshot = snapshot
    return state


def covering_the_sites(state: torch.Tensor) -> State:
    """For the state that the CPU's generator has now."""
    snapshot = _Snapshot(issue.diversion_id())
    _thread.snapshots = [*filter(lambda each: each(), _thread.snapshots), weakref.ref(snapshot)]
    if snapshot.diversion is None:
        snapshot.family.add(threading.current_thread())
        unknown = [x for x in _thread.left_behind if _drawers.get(x) is threading.current_thread()]
        snapshot.sites = dict.fromkeys(filter(None, map(_site_of, unknown)))
        for site in _open_sites():
            place = site.current_place()
            snapshot.has_drawn[site] = bool(place and place.stream in _thread.drawn_at)
        snapshot.parts = list(_seeding.waiting)
        _snapshots[snapshot] = None
    return _state(state, snapshot)


def restore(new_state: torch.Tensor) -> None:
    """For a state that the CPU's generator has just been given."""
    global _seeding
    if isinstance(new_state, State):
        snapshot = new_state.snapshot
        _seeding = snapshot.seeding or _seeding
        for site, state in snapshot.to_restore().items():
            _restore_unless_lost(site, state)
        if snapshot.diversion is None:
            _hand_out(snapshot.parts + snapshot.waiting(), snapshot.later_sites())
        return
    _thread.left_behind |= _thread.drawn_at
    listed, common = getattr(new_state, PICKLED, ()), getattr(new_state, _PICKLED_COMMON, ())
    _hand_out([_Part(name, state, name in common) for name, state in listed], _open_sites())


def _hand_out(parts: list[_Part], sites: Iterable[SiteStreams]) -> None:
    """The parts that are left wait for a later session."""
    for site in sites:
        if site.name in (names := [part.name for part in parts]):
            part = parts.pop(names.index(site.name))
            _restore_unless_lost(site, part.state)
            (_apart.discard if part.is_common else _apart.add)(site)
    _seeding.waiting = parts


def _restore_unless_lost(site: SiteStreams, state: Saved | torch.Tensor) -> None:
    try:
        if not _is_lost(site):
            _restore(site, state)
    except errors.FarpointError:
        if not _is_lost(site):
            raise


def _is_lost(site: SiteStreams) -> bool:
    """It has no generator left. Its next use says so, and an attempt here would count as that."""
    place = site.current_place()
    return bool(site.courier.is_stopped or (place and place.stream.failure))


def _restore(site: SiteStreams, state: Saved | torch.Tensor) -> None:
    if isinstance(state, int):
        seed(site, state, is_own=isinstance(state, _OwnSeed), is_afresh=False)
    elif isinstance(state, torch.Tensor):
        load(issue.upload(site.place(), state)[0])
    elif state and state.place is site.current_place():
        load(state)
    else:
        _before_changing(site)
        site.set_seed(None)


def _fetched(site: SiteStreams, snapshot: _Snapshot) -> torch.Tensor | int | None:
    """None for a generator that is lost or poisoned."""
    if _is_lost(site):
        return None
    try:
        states = snapshot.to_restore()
        saved = states[site] if site in states else _saved(site)
        if isinstance(saved, Storage):
            return futures.value_now(saved, STATE_LAYOUT, 0)
        return None if saved is None else int(saved)
    except errors.FarpointError:
        return None


def _was_common(site: SiteStreams, snapshot: _Snapshot) -> bool:
    saved = snapshot.to_restore().get(site)
    if isinstance(saved, Storage):
        return saved in _common
    return site not in _apart if saved is None else not isinstance(saved, _OwnSeed)


def _note_as_set(stream: Stream, *, is_afresh: bool) -> None:
    if is_afresh:
        _thread.drawn_at.discard(stream)
    _thread.left_behind.discard(stream)


def _site_of(stream: Stream) -> SiteStreams | None:
    for site in _open_sites():
        if (place := site.current_place()) and place.stream is stream:
            return site
    return None


def _is_apart(site: SiteStreams) -> bool:
    place = site.current_place()
    drawer = _drawers.get(place.stream) if place else None
    is_driven = drawer and drawer is not threading.current_thread() and drawer.is_alive()
    return is_driven or site in _apart


def _before_changing(site: SiteStreams) -> None:
    own, thread = _own_snapshots(), threading.current_thread()
    lacking = [each.sites for each in own if site not in each.sites]
    for snapshot in _alive(_snapshots) if issue.diversion_id() is None else ():
        if snapshot not in own:
            is_first = site not in snapshot.borrowers and site not in snapshot.sites
            snapshot.borrowers.setdefault(site, set()).add(thread)
            if is_first and thread in snapshot.family:
                lacking.append(snapshot.borrowed)
    if lacking:
        saved = _saved(site)
        for states in lacking:
            states.setdefault(site, saved)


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


def _alive(table: weakref.WeakKeyDictionary[T, None]) -> Iterable[T]:
    """Safe while another thread adds to it."""
    return filter(None, (reference() for reference in table.keyrefs()))
