"""Finds out which sites are lost, and notices when they answer again."""

import contextlib
import logging
import time
from collections.abc import Iterable
from concurrent.futures import Future, wait

import torch
from torch import Tensor

import farpoint as fp

LOSSES = (fp.ObjectLost, fp.LeaseExpired, fp.SiteUnreachable)
RETRY_S = 1.0

log = logging.getLogger("farpoint.trainer")


class Roster:
    def __init__(self, session: "fp.Session", names: Iterable[str]) -> None:
        """The session's other sites are no concern of the run, and nor are its earlier failures."""
        self._session, self._names = session, list(names)
        self._earlier = session.unseen_failures()
        self._calls: dict[str, tuple[float, Future[Tensor]]] = {}
        """When each absent site was last called, and its answer."""
        self._refusals: dict[str, type] = {}

    def lost_among(self, names: Iterable[str]) -> dict[str, str]:
        """The sites that fail a fetch, with the reasons. A silent one takes a lease to fail."""
        answers = {name: self._call(name) for name in names}
        failures = {name: answer.exception() for name, answer in answers.items()}
        return {name: str(failure) for name, failure in failures.items() if failure}

    def returned_among(self, names: Iterable[str]) -> list[str]:
        """The absent sites that have answered a new stream. Others are called again in time."""
        # A first call is waited for, or a short `fit` would always hang up before the answer.
        patience_s = 0 if self._calls else RETRY_S
        now_s = time.monotonic()
        for name in names:
            called_s, answer = self._calls.get(name, (0.0, None))
            failure = answer.exception() if answer and answer.done() else None
            if answer is None or (failure and now_s > called_s + RETRY_S):
                self._session.reopen(name)
                self._calls[name] = (now_s, self._call(name))
        wait([answer for _, answer in self._calls.values()], patience_s)
        returned = []
        for name, (_, answer) in list(self._calls.items()):
            if not answer.done() or isinstance(failure := answer.exception(), LOSSES):
                continue
            if failure is None:
                returned.append(name)
                del self._calls[name]
            elif self._refusals.get(name) is not type(failure):
                self._refusals[name] = type(failure)
                log.warning("%s answers, but cannot take part: %s", name, failure)
        return returned

    def call_again_later(self, name: str) -> None:
        """For a site that answered, and then failed."""
        self._session.reopen(name)
        failed: Future[Tensor] = Future()
        failed.set_exception(fp.SiteUnreachable(f"{name} has gone again"))
        self._calls[name] = (time.monotonic(), failed)

    def hang_up(self) -> None:
        """End the calls to absent sites, for which the session would otherwise wait."""
        while self._calls:
            self._session.reopen(self._calls.popitem()[0])

    def synchronize(self, names: Iterable[str]) -> None:
        self._session.synchronize_at(names, besides=self._earlier)

    def settle(self, kinds: tuple[type[Exception], ...] = LOSSES) -> None:
        """Wait for the work that a failure cut short, and count its failures as seen."""
        self.hang_up()
        while True:
            with contextlib.suppress(*kinds):
                return self.synchronize(self._names)
            # Raises if it is the session itself that has ended.
            self._session.synchronize_at(())

    def _call(self, name: str) -> Future[Tensor]:
        try:
            return fp.fetch(torch.zeros((), device=self._session.sites[name].device))
        except fp.FarpointError as error:
            failed: Future[Tensor] = Future()
            failed.set_exception(error)
            return failed
