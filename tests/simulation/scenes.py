"""What the scripted tests have in common."""

import torch

from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout

FOUR = Layout.contiguous("float32", (4,))


def ones(client, site="a", elements=4):
    """A pointer whose object is known to be at its site."""
    pointer = torch.ones(elements, device=client.device(site))
    assert pointer[0].item() == 1
    return pointer


def upload(result, value=1.0):
    return ins.Upload(result, FOUR, torch.full((4,), value).numpy().tobytes())


def next_kernel_takes(site, duration_s):
    durations = [duration_s]
    site.kernel_s = lambda: durations.pop() if durations else 0.0


def at(world, delay_s, look):
    """A list that gets what `look()` gives after the delay, even inside a kernel."""
    seen = []
    world.after(delay_s, lambda: seen.append(look()))
    return seen
