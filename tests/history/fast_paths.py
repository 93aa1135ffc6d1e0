"""Programs that reach the fast paths. Each yields its values at the moment to read them.

They take a `Machine`, the sites' names and a seeded `Random`, so the reference runs the same code.
"""

import signal

import torch
import torch.nn.functional as F

from tests.history.programs import BATCH, CLASSES, FEATURES, RECORDS, noise

HOLDS = (
    lambda gradient: gradient,
    lambda gradient: gradient.detach(),
    lambda gradient: gradient.t(),
    lambda gradient: gradient.view(-1)[1:],
    lambda gradient: gradient.split(2)[-1],
    lambda gradient: gradient.data,
)
LIGHT_S = 7.0
"""Long enough for a paced link to stop counting as bulk, and to take a fresh connection."""


def fresh(machine, site, chance, *shape):
    return machine.to(noise(chance.getrandbits(32), *shape), site)


def backlogs(machine, sites, chance):
    """Thousands of known calls and frees with no wait, on tiny tensors of every size."""
    held = [
        (site, fresh(machine, site, chance, size))
        for site in sites
        for size in (1, 15, 16, 17, 100, 128, 255, 256, 257)
    ]
    for _ in range(40):
        site, value = held.pop(chance.randrange(len(held)))
        for _ in range(chance.choice([1, 5, 200])):
            value = (value * 1.25).sin().add_(value.flip(0)[-1:].cos())
        yield value
        other = chance.choice([each for each in sites if each != site])
        held.append((other, machine.to(value, other)))
        value.zero_()
    yield from (value for _, value in held)


def held_gradients(machine, sites, chance):
    """A replay writes new gradients over the old, unless something still holds them."""
    home, away = chance.sample(sites, 2)
    data = machine.scans(home)
    shapes = (FEATURES, 1024), (1024, CLASSES), (CLASSES,)
    weights = [fresh(machine, home, chance, *shape).mul_(0.1).requires_grad_() for shape in shapes]
    optimizer = torch.optim.SGD(weights, lr=0.01, momentum=0.5)

    @machine.plan
    def step(rows):
        optimizer.zero_grad()
        scores = (data["scans"][rows] @ weights[0]).tanh() @ weights[1] + weights[2]
        F.cross_entropy(scores, data["labels"][rows]).backward()
        optimizer.step()

    held = []
    for _ in range(60):
        step(torch.tensor(chance.sample(range(RECORDS), BATCH)))
        index = chance.randrange(len(weights))
        match chance.randrange(8):
            case 0 | 1:
                held.append(chance.choice(HOLDS)(weights[index].grad))
            case 2:
                held.append(machine.to(weights[index].grad, away))
            case 3:
                yield weights[index].grad
        if len(held) > 2:
            yield held.pop(0)
    yield from (*held, *(weight.detach() for weight in weights))


def spent_inputs(machine, sites, chance):
    """Chains overwrite what nothing reads after them: arrivals, uploads and values just sent."""
    home, away = chance.sample(sites, 2)
    elements = chance.choice([16_384, 70_001, 300_000])
    state = fresh(machine, home, chance, elements)

    def chain(value, length):
        for _ in range(length):
            value = (value * 1.5).tanh() - 0.25
        return value

    @machine.plan
    def step(given, local):
        first = chain(given + state, 3)
        there = machine.to(first, away)
        first = chain(first, 90)
        there = chain(there, 4) + chain(machine.to(local, away), 2)
        back = machine.to(there, home)
        state.copy_(chain(back, 2) * first)
        return chain(there, 2), first

    given, previous = fresh(machine, home, chance, elements), None
    for _ in range(12):
        there, result = step(given, noise(chance.getrandbits(32), elements))
        yield from (there, given, state)
        if previous is not None:
            yield previous
        previous, given = there, chance.choice([given, result])


def bulk_then_light(machine, sites, chance):
    """Means that make the links paced, each input overwritten at once, and then small ones."""
    states = [[fresh(machine, site, chance, n) for site in sites] for n in (5, 1_500_001, 400_000)]

    def mix(columns):
        for column in columns:
            for state, mean in zip(column, machine.mean(column, None), strict=True):
                state.mul_(-0.5).add_(mean)

    large, small = (machine.plan(lambda some=some: mix(some)) for some in (states, states[:1]))
    for _ in range(5):
        large()
    yield from (chance.choice(column) for column in states)
    for _ in range(int(LIGHT_S * 10)):
        small()
        machine.pause(0.1)
    large()
    yield from (state for column in states for state in column)


class Alarm(Exception):
    pass


def interrupted_gradients(machine, sites, chance):
    """A signal's handler computes at the site or raises, anywhere in a pass. It is then redone."""
    site = chance.choice(sites)
    weight, beat = (fresh(machine, site, chance, 12, 12) for _ in range(2))
    is_armed, by_handler = False, []

    def handle(*_):
        nonlocal is_armed
        by_handler.append(beat.sin() * 2)
        if is_armed and len(by_handler) % 2:
            is_armed = False
            raise Alarm

    def gradient():
        value = leaf = weight.detach().requires_grad_()
        for _ in range(20):
            value = (value @ leaf).tanh() + value * 0.5
        return torch.autograd.grad(value.sum(), leaf)[0]

    signal.signal(signal.SIGVTALRM, handle)
    try:
        for _ in range(30):
            try:
                is_armed = True
                signal.setitimer(signal.ITIMER_VIRTUAL, chance.uniform(1e-4, 4e-3))
                found = gradient()
                is_armed = False
            except Alarm:
                torch.set_grad_enabled(True)
                found = gradient()
            weight = weight - found.tanh() * 0.1
            yield weight
    finally:
        is_armed = False
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        # A last signal may be on its way to another thread, and by default it ends the process.
        signal.signal(signal.SIGVTALRM, lambda *_: None)
    yield torch.stack([beat.sin() * 2, *by_handler]).amax(0)
    yield torch.stack([beat.sin() * 2, *by_handler]).amin(0)


PROGRAMS = (backlogs, held_gradients, spent_inputs, bulk_then_light, interrupted_gradients)
