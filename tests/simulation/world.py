"""Sites, researchers and the network between them, on one thread and one seed."""

import contextlib
import functools
import logging
import os
import random
import secrets
import tempfile
from pathlib import Path

import pytest

from farpoint.site.catalogue import stalls
from farpoint.site.executor.generator import Generator
from farpoint.wire.limits import LEASE_S
from tests.simulation import checkers
from tests.simulation.client import Client
from tests.simulation.clock import Clock
from tests.simulation.excuses import Excuses
from tests.simulation.network import Network
from tests.simulation.site import Site

HANG_S = LEASE_S + 4
"""No wait outlasts the last fault, kernel or disk work by more."""
_STORY_LINES = 100


class World(contextlib.ExitStack):
    """Use it in `with`. A clean exit closes every session and checks that nothing is left."""

    def __init__(self, seed=0, sites=2, one_way_s=0.02, jitter_s=0.0, split_share=0.0, **settings):
        super().__init__()
        self.clock = Clock()
        self.excuses = Excuses()
        self.clients = []
        self.story = []
        self.is_expected = lambda record: False
        """Whether a fault explains an error in the sites' logs."""
        self.observers = [checkers.check_books]
        self.calm_at = self.clock.time
        self.stopped_s = 0.0
        """How long executors have been paused on their own, which may excuse killing one."""
        rng, names = random.Random(f"network {seed}"), random.Random(f"names {seed}")
        self.network = Network(self.clock, rng, one_way_s, jitter_s, split_share)
        self.patch = self.enter_context(pytest.MonkeyPatch.context()).setattr
        self.patch(secrets, "token_hex", lambda size: names.randbytes(size).hex())
        self.patch(os, "fsync", self._sync)
        # It is real time, in which a busy machine would pass for a disk that does not answer.
        self.patch(stalls, "PATIENCE_S", None)
        self.generator = Generator(None)
        """The clients' own. Sites share their process here, and must not seem to draw from it."""
        self.generator.install()
        self.internal_errors = self.enter_context(checkers.logged(logging.ERROR))
        names_of_sites = "abcdefgh"[:sites]
        self.sites = {name: Site(self, name, names_of_sites, settings) for name in names_of_sites}

    def __exit__(self, kind, error, traceback):
        try:
            if error:
                error.add_note("\n".join(self.story[-_STORY_LINES:]))
            if kind is None:
                self.close_sessions()
                checkers.check_nothing_is_left(self)
                checkers.check_no_internal_error(self)
        finally:
            for client in self.clients:
                client.kill()
                client.session.close() if kind is None else self._abandon(client)
            for site in self.sites.values():
                if site.disk:
                    site.disk.close()
            super().__exit__(kind, error, traceback)

    @property
    def now(self):
        return self.clock.time

    @functools.cached_property
    def folder(self):
        return Path(self.enter_context(tempfile.TemporaryDirectory())).resolve()

    def tell(self, what):
        """A failed check comes with the last of these lines."""
        self.story.append(f"{self.now:9.3f} {what}")

    def connect(self, name="ada"):
        self.clients.append(Client(self, name))
        return self.clients[-1]

    def run(self, duration_s, until=None):
        return self.clock.run(duration_s, until)

    def after(self, delay_s, action):
        self.clock.after(delay_s, action)

    def expect_delay(self, duration_s):
        self.calm_at = max(self.calm_at, self.now + duration_s)

    def wait(self, is_over):
        """The hang checker."""
        began = self.now
        while not self.run(max(began, self.calm_at) + HANG_S - self.now, is_over):
            if self.now >= max(began, self.calm_at) + HANG_S - 1e-6:
                raise checkers.Hang(
                    f"a wait that began at {began:.2f} is not over at {self.now:.2f}"
                )

    def result(self, future):
        self.wait(future.done)
        return future.result()

    def cut(self, one, other, duration_s, *, one_way=False, backoff_s=0.0):
        arrow = "to" if one_way else "and"
        self.tell(f"cut {one} {arrow} {other} for {duration_s:.2f} s, backoff {backoff_s:.2f} s")
        self.expect_delay(duration_s)
        for source, target in [(one, other), (other, one)][: 1 if one_way else 2]:
            self.network.cut(source, target)
            self.after(duration_s, functools.partial(self.network.mend, source, target, backoff_s))

    def pause(self, process, duration_s, *, input_first=False):
        self.tell(f"pause {process.name} for {duration_s:.2f} s")
        self.expect_delay(duration_s)
        process.pause()
        self.after(duration_s, lambda: process.resume(input_first))

    def observe(self, executor):
        for observer in self.observers:
            observer(executor)

    def close_sessions(self):
        for client in self.clients:
            if not client.is_dead:
                client.session.close()

    def _abandon(self, client):
        """After a failed check the world must stand still."""
        self.clock.run = lambda *_: True
        client.session.close()

    def _sync(self, descriptor):
        path = Path(os.readlink(f"/proc/self/fd/{descriptor}"))
        for site in self.sites.values():
            if site.disk and path.is_relative_to(site.disk.root):
                site.disk.sync(path)
