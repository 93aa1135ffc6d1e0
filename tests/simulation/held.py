"""A random stretch of a program as a planned function, so that what it issues is held and matched.

Its frees, waits, pauses and transfers are the program's usual ones, and so are their checks.
"""

import contextlib
import random
import threading

import farpoint as fp
from farpoint.client.transport import issue
from tests.simulation.program import Program

_ISSUING = {
    Program.upload: 3,
    Program.view: 2,
    Program.compute: 6,
    Program.write: 5,
    Program.transfer: 5,
    Program.drop: 5,
    Program.draw: 1,
    Program.fail: 0.2,
}
_CUTTING = {Program.fetch: 1, Program.fetch_now: 0.5, Program.mark: 0.5, Program.idle: 2}


@contextlib.contextmanager
def _as_another_thread():
    capture = issue.captures.pop(threading.get_ident())
    try:
        yield
    finally:
        issue.captures[threading.get_ident()] = capture


def planned_stretch(program):
    """The same choices at each call, on values of the call's own and one from before it."""
    outer_rng, outer_values = program._rng, program.values
    mixture = _ISSUING | (_CUTTING if outer_rng.random() < 0.5 else {})
    script = outer_rng.choices(list(mixture), list(mixture.values()), k=outer_rng.randrange(2, 12))
    choices, shared_value = outer_rng.random(), outer_values[-1:]

    @fp.plan
    def stretch(intrusion):
        for position, action in enumerate(script):
            with _as_another_thread() if position == intrusion else contextlib.nullcontext():
                program.step(action)

    for _ in range(outer_rng.randrange(2, 6)):
        intrusion = outer_rng.randrange(4 * len(script))
        program._rng, program.values = random.Random(choices), list(shared_value)
        try:
            stretch(intrusion)
        finally:
            outer_values += program.values[-2:]
            program._rng, program.values = outer_rng, outer_values
    program._shared.counts["matched"] += stretch.replays


ACTIONS = {planned_stretch: 4}
