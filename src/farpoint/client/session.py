"""A researcher's session, and the public calls that are not methods of a site or a tensor."""

import os
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future
from pathlib import Path
from types import MappingProxyType, TracebackType

import torch

from farpoint import errors
from farpoint.client import devices, engine, generators, open_sessions
from farpoint.client.build import BuildWarner
from farpoint.client.device import backend
from farpoint.client.pointer import Pointer, location_of, point_at
from farpoint.client.site import Site, checked_name
from farpoint.client.site_streams import SiteStreams
from farpoint.client.transport import futures, issue
from farpoint.client.transport.courier import Courier, Loop
from farpoint.client.transport.loop import ThreadLoop
from farpoint.client.transport.storage import Place, Storage
from farpoint.client.transport.stream import Waiter
from farpoint.config import load_profile
from farpoint.wire import instructions as ins
from farpoint.wire import limits
from farpoint.wire.builds import check_pytorch
from farpoint.wire.replies import Answer
from farpoint.wire.tensors import interned

_THREADS_MAX = 1024


class _Sites(dict[str, Site]):
    def __missing__(self, name: str) -> Site:
        raise KeyError(f"the profile has no site {name!r}: choose from {', '.join(self)}")


class Session:
    def __init__(self, loop: Loop, site_names: Iterable[str], threads: int = 1) -> None:
        # Cut short, it could be neither used nor repeated.
        with engine.holding_interrupts(), open_sessions.lock:
            backend.register()
            seed = generators.seed_for_a_session()
        self._courier = Courier(loop, threads)
        self._courier.on_builds = BuildWarner()
        self._handle = open_sessions.Handle()
        self._streams = {
            name: SiteStreams(self._courier, name, seed) for name in sorted(site_names)
        }
        self.sites: Mapping[str, Site] = MappingProxyType(
            _Sites({name: Site(each, self._handle) for name, each in self._streams.items()})
        )
        generators.add(self._streams.values())
        open_sessions.add(self._courier, self._handle, list(self._streams.values()))
        generators.catch_up(self._streams.values())

    def __enter__(self) -> "Session":
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: object, traceback: TracebackType | None
    ) -> None:
        try:
            if kind is None and open_sessions.is_open(self._courier):
                self._wait_for_all()
                # They may use the session, and their work is part of the block's.
                futures.wait_for_callbacks(self._courier)
                if open_sessions.is_open(self._courier):
                    self._wait_for_all()
                    self._courier.raise_unseen(idle_losses=False)
        finally:
            self.close()

    def mark(self) -> Future[None]:
        """A future for the completion of all work issued so far, at every site still open.

        It fails if a site is lost first. Failed operations are for `synchronize` to raise.
        """
        future: futures.SiteFuture[None] = futures.SiteFuture(self._courier)
        places = self._places()
        answers: list[Answer] = []

        def count(answer: Answer) -> None:
            answers.append(answer)
            if answer.failure and not any(earlier.failure for earlier in answers[:-1]):
                future.settle(answer.failure, lambda: None)
            elif len(answers) == len(places) and not any(each.failure for each in answers):
                # A site that had answered may have been lost with a tensor still on its way.
                loss = self._courier.lost_transfer(place.stream for place in places)
                future.settle(loss or self._courier.unseen_loss(), lambda: None)

        if loss := self._courier.unseen_loss():
            future.fail(loss)
        elif places:
            self._mark(places, count)
            future.guard()
        else:
            future.set_result(None)
        return future

    def synchronize(self) -> None:
        """Wait for all work issued so far, and raise the first failure that nobody has seen."""
        self._wait_for_all()
        self._courier.raise_unseen()

    def unseen_failures(self) -> frozenset[str]:
        """Names for the failures that have been reported so far, and that nobody has seen."""
        return self._courier.unseen_origins()

    def synchronize_at(self, sites: Iterable[str], besides: frozenset[str] = frozenset()) -> None:
        """As `synchronize`, for the sites of these names alone. It leaves `besides` unseen."""
        names = {self.sites[name].name for name in sites}
        for waiter in self._mark([each for each in self._places() if each.stream.site in names]):
            self._courier.wait(waiter)
        self._courier.raise_unseen(sites=names, besides=besides)

    def reopen(self, site: Site | str) -> Site:
        """Start afresh at a site. Old pointers stay dead, and its generator needs a new seed."""
        self._courier.check_open()
        reopened = self.sites[site if isinstance(site, str) else site.name]
        self._streams[reopened.name].start_afresh()
        return reopened

    def adopt(self, token: str) -> torch.Tensor:
        """A pointer of this session's own to the value that `fp.share` gave a token for."""
        site_name, _, secret = checked_name(token).partition("/")
        if site_name not in self.sites:
            raise errors.OperationFailed("this is no token from fp.share for a site of the profile")
        place = self.sites[site_name].place()
        storage = Storage(place, 0)
        waiter = issue.request(
            place, lambda number: ins.Adopt(number, secret, storage.id), [storage]
        )
        (layout,) = issue.outcome(place, waiter).layouts
        assert layout
        storage.size_bytes = layout.span_bytes
        return point_at(storage, interned(layout))

    def close(self) -> None:
        """End the session. The sites drop its unfinished work and free all that it holds.

        It returns once every future is complete and its callbacks have run.
        """
        open_sessions.close(self._courier)

    def _places(self) -> list[Place]:
        self._courier.check_open()
        places = (site.current_place() for site in self._streams.values())
        return [place for place in places if place and not place.stream.failure]

    def _mark(
        self, places: list[Place], on_answer: Callable[[Answer], None] | None = None
    ) -> list[Waiter]:
        return [issue.mark(place, on_answer) for place in places]

    def _wait_for_all(self) -> None:
        for waiter in self._mark(self._places()):
            self._courier.wait(waiter)


# More than one thread speeds large kernels: 17 steps/s on eight against 3.4 on one, with tensors of
# 4 MB. It is off, since the bits depend on the count and the threads share the site's cores with
# others. Raise it for large tensors at a quiet site. See journal/consortium.md.
def connect(profile: str | os.PathLike[str], threads: int = 1) -> Session:
    """A session for the researcher of a profile. `threads` is for each of its kernels."""
    if type(threads) is not int or not 1 <= threads <= _THREADS_MAX:
        raise ValueError(f"threads must be a whole number from 1 to {_THREADS_MAX}")
    check_pytorch(torch.__version__)
    loaded = load_profile(Path(profile))
    session = Session(ThreadLoop(loaded), loaded.sites, threads)
    open_sessions.start_collector()
    return session


def fetch(tensor: torch.Tensor) -> Future[torch.Tensor]:
    """The value that a tensor has now, on the CPU, without waiting for it."""
    if isinstance(tensor, Pointer):
        return futures.value_later(*location_of(tensor))
    future: Future[torch.Tensor] = Future()
    future.set_result(tensor.detach().to("cpu", copy=True))
    return future


def share(tensor: torch.Tensor, to: str | None = None, lifetime_s: float = limits.LEASE_S) -> str:
    """A token for a snapshot, which `to`, by default this researcher, can adopt for a while."""
    storage, layout, offset = location_of(tensor)
    if not 0 < lifetime_s <= limits.SHARE_LIFETIME_S_MAX:
        raise ValueError(f"lifetime_s must be above 0 and {limits.SHARE_LIFETIME_S_MAX} at most")
    field, to = ins.Field(storage.id, offset, layout), None if to is None else checked_name(to)
    waiter = issue.request(
        storage.place, lambda number: ins.Share(number, field, to, float(lifetime_s)), [storage]
    )
    return f"{storage.place.stream.site}/{issue.outcome(storage.place, waiter).names[0]}"


def link_sharers(device: torch.device) -> float:
    """About how many sessions are sending from a site to others, and so share its link.

    On a link that has proved slower than 1 Gbit/s, each counts for that much more.
    It is 1 for a quiet site with a fast link, and for any other device. Nothing waits.
    """
    place = devices.tenant_of(device).current_place() if devices.names_a_site(device) else None
    return place.stream.caller.link_sharers if place else 1
