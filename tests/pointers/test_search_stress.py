"""The search for storages reads frames and holds no references, so it runs here without a pause
beside threads that make and drop everything it can meet. Python's debug allocator poisons freed
memory, so that a stale read crashes. That needs a process of its own.
"""

import asyncio
import contextlib
import gc
import os
import random
import subprocess
import sys
import threading
import time

import pytest
import torch

import farpoint as fp
from farpoint.client.transport import collector
from tests.plans.twins import dataset, draw_rows, network, trainer

SECONDS = float(os.environ.get("FARPOINT_STRESS_S", 4))


@pytest.mark.skipif(not collector._search, reason="the native module is not built")
@pytest.mark.parametrize("seed", range(2))
def test_searches_back_to_back_beside_busy_threads(cluster, seed):
    command = [sys.executable, "-m", "tests.pointers.test_search_stress"]
    done = subprocess.run(
        [*command, cluster.profile(), str(seed)],
        env=os.environ | {"PYTHONMALLOC": "debug", "PYTHONFAULTHANDLER": "1"},
        capture_output=True,
        text=True,
    )
    assert (done.returncode, done.stdout) == (0, "always found\n"), done.stderr


class Yielding:
    """Lets the search in while a frame or a container is being torn down."""

    def __init__(self, value):
        self.value = value

    def __del__(self):
        time.sleep(1e-5)


def end_frames(new, depth):
    first, _second, _third = Yielding(new()), [Yielding(new())], new()._location[0]
    return (lambda: first) if depth == 0 else end_frames(new, depth - 1) and None


def raise_through(new, depth):
    _kept = Yielding(new())
    try:
        return raise_through(new, depth - 1) if depth else 1 / 0
    except ZeroDivisionError as error:
        _cycle = error
        raise


def catch(new, depth):
    with contextlib.suppress(ZeroDivisionError):
        raise_through(new, depth)


def generate(new, depth):
    def values(level):
        own = Yielding(new())
        try:
            yield own
            yield from values(level - 1) if level else ()
        finally:
            del own

    for _ in zip(values(depth + 1), range(depth + 1), strict=False):
        time.sleep(0)


def await_tasks(new, depth):
    async def hold(level):
        own = Yielding(new())
        await asyncio.gather(*[hold(level - 1) for _ in range(level)], asyncio.sleep(0))
        return own

    asyncio.run(hold(min(depth, 2)))


def end_a_thread(new, depth):
    thread = threading.Thread(target=end_frames, args=(new, depth))
    thread.start()
    thread.join()


def churn(new, depth):
    table = {number: [Yielding(new())] for number in range(depth + 2)}
    table[0].append(table)
    sorted(table.values(), key=lambda each: time.sleep(0) or len(each))
    table.pop(1)
    exec("class Made: value = made", {"made": Yielding(new())})
    gc.collect(0)


def work(device, seed, stop_at):
    chance, model = random.Random(seed), network(device)
    step = trainer(model, torch.optim.AdamW(model.parameters()), *dataset(device))
    planned = fp.plan(step)
    jobs = [end_frames, catch, generate, await_tasks, end_a_thread, churn]
    jobs += [lambda *_: step(draw_rows()), lambda *_: planned(draw_rows())]
    while time.monotonic() < stop_at:
        chance.choice(jobs)(lambda: torch.ones(2, device=device), chance.randrange(4))


def main(profile, seed):
    threading.excepthook = lambda failure: print(failure.exc_value)
    sys.setswitchinterval(1e-5)
    torch.optim.SGD([torch.zeros(1)])
    with fp.connect(profile) as session:
        device = session.sites["site-00"].device
        storage = torch.ones(1, device=device)._location[0]
        stream, paths, stop_at = storage.place.stream, b"", time.monotonic() + SECONDS
        threads = [
            threading.Thread(target=work, args=(device, 10 * seed + n, stop_at)) for n in range(3)
        ]
        for thread in threads:
            thread.start()
        sizes = random.Random(seed)
        while any(thread.is_alive() for thread in threads):
            keys = {(stream, number) for number in list(stream.live)}
            (objects_max,) = sizes.choices([0, 2000, 20_000, 2_000_000], [300, 600, 99, 1])
            paths = collector._search(keys, (sys.modules,), paths, objects_max, collector._TOOLS)
            assert (stream, storage.id) not in keys or not (paths or objects_max)
    print("always found")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
