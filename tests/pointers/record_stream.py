"""Prints how many of a program's calls were repeated natively, and a hash of all that it sent."""

import hashlib
import math
import sys

import msgspec
import torch
import torch.nn.functional as F

import farpoint as fp
from farpoint import reference
from farpoint.client.transport.courier import Courier
from farpoint.client.transport.stream import Stream
from farpoint.wire import frames, switches
from farpoint.wire.signature import Switches

EDGES = [
    sign * 2**bits + step
    for bits in (5, 7, 8, 15, 16, 31, 32)
    for sign in (1, -1)
    for step in (-1, 0)
]
NUMBERS = [*EDGES, 2**63 - 1, -(2**63), 0, 0.0, -0.0, 1e-320, math.inf, math.nan]


def train(device):
    data = {name: value.to(device) for name, value in reference.synthetic_scans(0).items()}
    remote = reference.Federation([reference.Classifier().to(device)], [data], list)
    local = reference.Federation.on_one_machine([0])
    for rows in reference.shuffled_batches(0)[:4]:
        remote.local_step(rows), local.local_step(rows)
    assert torch.equal(remote.weights()[0].cpu(), local.weights()[0])


def vary_the_encoding(device):
    x = torch.ones(70_000, dtype=torch.float64, device=device)
    for skipped in (0, 2**16, 0):
        x._location[0].place.courier.new_ids(skipped + 1)
        for number in NUMBERS:
            x[:2] * number
        for start in (15, 16, 31, 32, 8191, 8192):
            torch.cat([x[start : start + 1]] * min(start, 16))
        image = torch.ones(1, 1, 3, 3, device=device, requires_grad=True)
        F.layer_norm(F.conv2d(image, image.detach()), [1]).sum().backward()


def vary_the_switches(device):
    x, usual = torch.ones(2, 2, device=device), Switches()
    changes = [{name: not on} for name, on in msgspec.structs.asdict(usual).items() if on in (0, 1)]
    changes += [{name: "bf16"} for name in ("matmul", "conv", "rnn")]
    changes += [{"deterministic": True, "only_warns": True}]
    changes += [{"deterministic": True, "fills_empty": False}]
    changes.remove({"reduces_in_float16": True})  # Only ARM processors allow it.
    for change in changes * 3:
        switches.applying(Switches(**change), lambda: (x @ x, x + x))()


def main(profile, kind):
    if kind == "python":
        sys.modules["farpoint.client.dispatch.repeats._repeats"] = None
    sent, repeated, flush, add_run = hashlib.sha256(), [], Stream.flush, Stream.add_run
    Stream.flush = lambda self: (sent.update(b"".join(map(frames.encode, self._next))), flush(self))
    Stream.add_run = lambda self, run: (repeated.append(run.work), add_run(self, run))
    Courier._timed_flush = Courier.flush
    torch.set_num_threads(1)
    torch.manual_seed(0)
    with fp.connect(profile) as session:
        for program in (train, vary_the_encoding, vary_the_switches):
            program(session.sites["site-00"].device)
        session.synchronize()
        print(sum(repeated), sent.hexdigest())


if __name__ == "__main__":
    main(*sys.argv[1:])
