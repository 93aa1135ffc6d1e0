"""The checks can fail: each test plants a bug, and the random runs must name it."""

import os

import pytest

from farpoint.client.transport.stream import Stream
from farpoint.site.door.door import Door
from farpoint.site.executor.interpreter import Interpreter
from farpoint.site.executor.requests import Requests
from farpoint.site.executor.session import Session
from farpoint.site.memory.reservations import Reservation
from farpoint.site.store import _files
from farpoint.site.store._folder import Incoming
from farpoint.site.store._order import WriteOrder
from tests.simulation import checkers
from tests.simulation.run import run_seed

_SEEDS_MAX = 600


def a_fetch_frees_its_operand(patch):
    def release(self, frame, key, *rest, release=Requests.release):
        data = release(self, frame, key, *rest)
        self._heap.free(frame, key)
        return data

    patch(Requests, "release", release)


def a_free_ignores_the_last_use(patch):
    def find_without_last_uses(self, find=Stream._newly_overdue_frees):
        return [(key, 0) for key, _ in find(self)]

    patch(Stream, "_newly_overdue_frees", find_without_last_uses)


def a_batch_is_repeated_after_a_reconnection(patch):
    last = {}

    def forward(self, session, command, forward=Door._forward):
        attempt, earlier = last.get(session, (session.lease.attempt, None))
        if attempt != session.lease.attempt:
            forward(self, session, earlier)
        last[session] = session.lease.attempt, command
        forward(self, session, command)

    patch(Door, "_forward", forward)


def a_skipped_write_poisons_nothing(patch):
    def poison(self, frame, keys, *rest, poison=Interpreter._poison):
        poison(self, frame, [key for key in keys if key not in frame], *rest)

    patch(Interpreter, "_poison", poison)


def a_skipped_draw_leaves_the_generator_alone(patch):
    def poison(self, frame, keys, random, failure, poison=Interpreter._poison):
        poison(self, frame, keys, False, failure)

    patch(Interpreter, "_poison", poison)


def a_directory_is_not_synced(patch):
    patch(_files, "sync_directory", lambda path: None)


def a_file_is_not_synced(patch):
    patch(Incoming, "finish", lambda self, size_bytes: os.ftruncate(self._descriptor, size_bytes))


def writes_are_ordered_by_their_arrival(patch):
    def check(self, name, timing, was_written, check=WriteOrder.check):
        check(self, name, timing._replace(stamp=timing.received_at), was_written)

    patch(WriteOrder, "check", check)


def frees_are_not_applied(patch):
    patch(Session, "_free", lambda self, key: None)


def a_lease_lasts_three_seconds_too_long(patch):
    patch(Door, "_has_expired", lambda self, lease, now: now > lease.expires_at + 3)


def a_lease_is_three_seconds_too_short(patch):
    patch(Door, "_has_expired", lambda self, lease, now: now > lease.expires_at - 3)


def an_ended_session_keeps_its_reservation(patch):
    patch(Reservation, "release", lambda self, *_: None)


def receives_from_a_lost_site_are_not_cancelled(patch):
    patch(Stream, "cancel", lambda *_: None)


PLANTED = {
    a_fetch_frees_its_operand: checkers.EarlyFree,
    a_free_ignores_the_last_use: checkers.NeedlessError,
    a_batch_is_repeated_after_a_reconnection: checkers.WrongData,
    a_skipped_write_poisons_nothing: checkers.WrongData,
    a_skipped_draw_leaves_the_generator_alone: checkers.WrongData,
    a_directory_is_not_synced: checkers.LostSave,
    a_file_is_not_synced: checkers.LostSave,
    writes_are_ordered_by_their_arrival: checkers.LostSave,
    frees_are_not_applied: checkers.Leak,
    a_lease_lasts_three_seconds_too_long: checkers.Leak,
    a_lease_is_three_seconds_too_short: checkers.NeedlessError,
    an_ended_session_keeps_its_reservation: checkers.Leak,
    receives_from_a_lost_site_are_not_cancelled: checkers.Hang,
}


@pytest.mark.parametrize("plant", PLANTED, ids=lambda plant: plant.__name__)
def test_a_planted_bug_is_caught(plant, monkeypatch):
    plant(monkeypatch.setattr)
    for seed in range(_SEEDS_MAX):
        try:
            run_seed(seed)
        except PLANTED[plant]:
            print(f"caught by seed {seed}")
            return
        except checkers.Violation:
            continue
    pytest.fail(f"{_SEEDS_MAX} seeds found no {PLANTED[plant].__name__}")
