"""The promises, one check and one exception each. The hang check is `World.wait`."""

import contextlib
import itertools
import logging

import torch

from farpoint import errors
from tests.simulation.excuses import SURVIVABLE_S

RECLAIM_S = 5.0
LEASE_RECLAIM_S = 30.0


class Violation(BaseException):
    """Not an `Exception`, so that no handler of the system under test can swallow it."""


class WrongData(Violation):
    pass


class NeedlessError(Violation):
    pass


class SilentFailure(Violation):
    pass


class EarlyFree(Violation):
    pass


class Leak(Violation):
    pass


class WrongBooks(Violation):
    pass


class LostSave(Violation):
    pass


class Hang(Violation):
    pass


class InternalError(Violation):
    pass


def same_bits(one, other):
    return one.shape == other.shape and torch.equal(one.view(torch.int32), other.view(torch.int32))


def check_result(outcome, expected, may_fail):
    """`outcome` is a tensor or an error. `expected` is None if one machine would have failed."""
    if isinstance(outcome, errors.FarpointError):
        if expected is not None and not may_fail:
            raise NeedlessError(repr(outcome))
    elif expected is None:
        raise WrongData(f"{outcome} was fetched, though it depends on a failed operation")
    elif not same_bits(outcome, expected):
        raise WrongData(f"{outcome} was fetched, and one machine gives {expected}")


class EarlyFrees:
    """An object that has appeared at a site must stay for as long as the program names it."""

    def __init__(self, named):
        """`named()` gives a (stream, id) pair for each pointer that the program holds."""
        self._named = named
        self._present = {}

    def __call__(self, executor):
        for stream, session in executor.sessions.items():
            cells, before = session.heap.cells.keys(), self._present.get(stream, set())
            if cells != before:
                gone = {(stream, key) for key in before - cells}
                if gone and (early := gone.intersection(self._named())):
                    raise EarlyFree(f"freed while a pointer names it: {early}")
                self._present[stream] = set(cells)


def check_books(executor):
    for session in executor.sessions.values():
        heap, reserved_bytes = session.heap, session.heap.reservation.size_bytes
        if heap.size_bytes < 0 or heap.size_bytes > reserved_bytes:
            raise WrongBooks(f"{heap.size_bytes} bytes are held and {reserved_bytes} reserved")


def check_dropped_objects_go(world, streams):
    """The streams' pointers have all been dropped, and all their work is complete."""

    def held():
        return [
            (site.name, session.objects, session.heap.size_bytes, session.arrivals.pending)
            for site in world.sites.values()
            for stream, session in site.sessions.items()
            if stream in streams
            and (session.objects or session.heap.size_bytes or session.arrivals.pending)
        ]

    if not _within(world, RECLAIM_S, lambda: not held()):
        raise Leak(f"{RECLAIM_S} s after the last drop the sites hold {held()}")


def check_lease_reclaimed(site, streams):
    """The streams' client has been dead or cut off for `LEASE_RECLAIM_S`."""
    for stream, session in site.sessions.items():
        if stream in streams and session.objects:
            raise Leak(f"{site.name} holds {session.objects} objects after the lease")


def check_nothing_is_left(world):
    """Every session is closed or dead. A parcel for one that never opened waits a lease more."""

    def left():
        return {
            site.name: kept
            for site in world.sites.values()
            if site.is_up and any((kept := _kept(site)).values())
        }

    calm_s = max(world.calm_at - world.now, 0)
    if not _within(world, calm_s + 2 * LEASE_RECLAIM_S, lambda: not left()):
        raise Leak(f"after the last session the sites hold {left()}")


def check_no_internal_error(world):
    for record in itertools.filterfalse(world.is_expected, world.internal_errors):
        if record.msg != "executor stopped responding" or world.stopped_s <= SURVIVABLE_S:
            raise InternalError(logging.Formatter().format(record))


@contextlib.contextmanager
def logged(level):
    records, handler, logger = [], logging.Handler(level), logging.getLogger("farpoint.site")
    handler.emit = records.append
    logger.addHandler(handler)
    try:
        yield records
    finally:
        logger.removeHandler(handler)


def _kept(site):
    return {
        "sessions at the door": len(site.door.sessions),
        "sessions in executors": len(site.sessions),
        "places in the pool": sum(len(worker.streams) for worker in site.door.pool.workers),
        "bytes in the ledger": site.reserved_bytes + site.orphaned_bytes,
        "returnable bytes": sum(site.ledger.returnable),
        "bytes waited for": sum(site.ledger.shortfalls),
        "parked bytes": site.door.parking.size_bytes,
        "undelivered parcels": site.door.peers.undelivered,
        "share files": len(site.share_files),
    }


def _within(world, limit_s, is_met, step_s=0.25):
    end = world.now + limit_s
    while not is_met() and world.now < end:
        world.run(min(step_s, end - world.now))
    return is_met()
