"""A random program, run through a session and, step for step, on local tensors."""

import collections

import torch

import farpoint as fp
from farpoint.client.pointer import location_of
from tests.simulation import checkers
from tests.simulation.excuses import pair
from tests.simulation.model import Fate, Planned, Stay, Value, Versions

SHAPE = (4, 4)
_TOKEN_S = 2.0
_VIEWS = (
    lambda t: t.t(),
    lambda t: t.detach(),
    lambda t: t[1] if t.dim() == 2 else t.detach(),
    lambda t: t[:, 2] if t.dim() == 2 else t.detach(),
)
_FUNCTIONS = (torch.add, torch.sub, torch.maximum, lambda x, y: x * 0.5 + y)


def _body(state, device, draw):
    """A plan's function: a write, a draw, a transfer and intermediates, with a scalar input."""

    def step(x, factor):
        state[0].add_(x * factor)
        return (state[0] - draw(state[0]) + x).to(device) * 0.5 + 1

    return step


class Program:
    def __init__(self, world, client, rng, shared):
        """`shared` has what programs have in common: tokens, saves, counts and the quota."""
        self.client = client
        self.values = []
        self.stays = {}
        self.streams = {}
        """All that it has had, each with the resources that its cleanup depends on."""
        self._plan = None
        self._world, self._rng, self._shared = world, rng, shared
        self._fetches = collections.deque()
        self._marks = []
        self._all = Fate(False, {})
        """Of everything that the program has issued."""
        self._owes_an_error = False
        self._at_stake = []

    def named(self):
        values = self.values + ([self._plan.state] if self._plan else [])
        return [(each.stay.stream, location_of(each.pointer)[0].id) for each in values]

    def drop_all(self):
        self.values.clear()
        self._plan = None

    def step(self, action):
        """Any step may raise, if something that it has touched gives it an excuse."""
        self._at_stake = []
        self._world.tell(f"{self.client.name}: {action.__name__}")
        try:
            action(self)
        except fp.FarpointError as error:
            self._owes_an_error = False
            fate = Fate(False, {}).absorb(*self._at_stake)
            self._check(error, None if fate.is_poisoned else (), fate.dependencies)
            self._shared.counts["errors"] += 1
        self._check_fetches()

    def finish(self):
        for value in self.values:
            self.step(lambda _, value=value: self._fetch_later(value))
        self.step(Program.synchronize)
        futures = [future for future, *_ in self._fetches] + self._marks
        self._world.wait(lambda: self.client.is_dead or all(each.done() for each in futures))
        self._check_fetches()
        if any(each.done() and each.exception() for each in self._marks):
            checkers.check_result(fp.FarpointError("a mark failed"), (), self._excused(self._all))

    def upload(self, stay=None):
        stay = stay or self._stay()
        local = torch.arange(16.0).view(SHAPE) + self._rng.randrange(1000)
        self._keep(local.to(stay.site.device), local, stay, stay.fate())

    def view(self):
        value, view = self._value(), self._rng.choice(_VIEWS)
        self._keep(view(value.pointer), view(value.local), value.stay, value.fate)

    def compute(self):
        x, function = self._value(), self._rng.choice(_FUNCTIONS)
        y = self._value(lambda each: each.stay is x.stay)
        fate = x.stay.fate(x.fate, y.fate)
        self._keep(function(x.pointer, y.pointer), function(x.local, y.local), x.stay, fate)

    def write(self):
        x = self._value()
        others = [
            each
            for each in self.values
            if each.stay is x.stay and each.fate is not x.fate and each.local.dim() <= x.local.dim()
        ]
        if others and self._rng.random() < 0.7:
            y = self._rng.choice(others)
            x.pointer.add_(y.pointer)
            x.local.add_(y.local)
            x.fate.absorb(y.fate)
        else:
            x.pointer.add_(1.5)
            x.local.add_(1.5)

    def fail(self):
        """An index that is out of range: in a new tensor's making, or in a write."""
        x = self._value()
        index = torch.tensor([0, 9]).to(x.pointer.device)
        if self._rng.random() < 0.5:
            x.pointer.index_fill_(0, index, 7.0)
            fate = x.fate
        else:
            result = x.pointer.index_select(0, index).sum() + x.pointer
            fate = x.stay.fate(x.fate)
            self._keep(result, x.local.clone(), x.stay, fate)
        self._owes_an_error |= not fate.is_poisoned and not self._all.is_poisoned
        fate.is_poisoned = self._all.is_poisoned = True

    def draw(self):
        if self._rng.random() < 0.5:
            stay = self._stay()
            pointer = torch.rand(SHAPE, device=stay.site.device)
            fate = stay.fate(stay.generator_fate)
            self._keep(pointer, torch.rand(SHAPE, generator=stay.generator), stay, fate)
        else:
            x = self._value()
            stay, fate = x.stay, x.fate
            x.pointer.uniform_()
            x.local.uniform_(generator=stay.generator)
            stay.generator_fate.absorb(fate.absorb(stay.generator_fate))
        self._owes_an_error |= fate.is_poisoned and not self._all.is_poisoned
        self._all.absorb(fate)

    def seed(self, stay=None):
        stay, seed = stay or self._stay(), self._rng.randrange(1000)
        stay.site.manual_seed(seed)
        stay.generator.manual_seed(seed)
        stay.generator_fate = stay.fate()

    def transfer(self):
        x = self._value()
        stay = self._stay(other_than=x.stay)
        fate = stay.fate(x.fate, self._link(x.stay, stay))
        self._keep(x.pointer.to(stay.site.device), x.local.clone(), stay, fate)

    def replay(self):
        if self._plan is None or self._rng.random() < 0.1:
            self.upload()
            state, target = self.values[-1], self._stay()
            function = fp.plan(_body([state.pointer], target.site.device, torch.rand_like))
            self._plan = Planned(function, state, target)
        plan, home = self._plan, self._plan.state.stay
        self._at_stake += [plan.state.fate, plan.target.fate()]
        if any(self.stays[stay.site.name] is not stay for stay in (home, plan.target)):
            self._plan = None
            return
        fit = [each for each in self.values if each.stay is home and each.local.stride() == (4, 1)]
        if not (fit := [each for each in fit if each.fate is not plan.state.fate]):
            return self.upload(home)
        try:
            for _ in range(self._rng.randrange(1, 5)):
                self._call(plan, self._rng.choice(fit), self._rng.random())
        except fp.FarpointError:
            # The call may have stopped anywhere, so its writes and draws are unknown.
            self.values = [each for each in self.values if each.fate is not plan.state.fate]
            self._plan = None
            self.seed(home)
            raise

    def drop(self):
        if self.values:
            del self.values[self._rng.randrange(len(self.values))]

    def fetch(self):
        self._fetch_later(self._value())

    def fetch_now(self):
        x = self._value()
        self._check(x.pointer.cpu(), *x.expectation())

    def mark(self):
        self._marks.append(self.client.session.mark())

    def synchronize(self):
        self._at_stake.append(self._all)
        owed = self._owes_an_error and not self._fetches
        self.client.session.synchronize()
        if owed and not self._excused(self._all):
            raise checkers.SilentFailure("an operation failed, and synchronize raised nothing")

    def reopen(self):
        """As a rule after a loss, but a healthy stream may be given up too."""
        lost = [name for name in self.stays if self.client.stream(name).failure]
        if lost or (self.stays and self._rng.random() < 0.15):
            name = self._rng.choice(lost or list(self.stays))
            self._world.excuses.lose([self.stays.pop(name).stream], float("inf"))
            self.client.session.reopen(name)
            self._open(name, is_seeded=False)

    def share(self):
        x, began = self._value(), self._world.now
        token = fp.share(x.pointer, "ada", _TOKEN_S)
        self._check(x.local, *x.expectation())
        lifetime = (began + _TOKEN_S - 0.01, self._world.now + _TOKEN_S)
        self._shared.tokens.append((token, x.local.clone(), x.stay.site.name, began, lifetime))

    def adopt(self):
        if not self._shared.tokens:
            return
        token, local, name, began, (sure_until, dead_from) = self._shared.tokens[-1]
        stay, is_dead = self._stay(name), self._world.now > dead_from
        self._at_stake.append(Fate(False, {name: began}))
        try:
            pointer = self.client.session.adopt(token)
        except fp.ObjectLost:
            if self._world.now < sure_until:
                raise
            return
        if is_dead:
            raise checkers.Leak("a token was adopted after its lifetime")
        self._keep(pointer, local.clone(), stay, stay.fate())

    def save_at(self, name, before=lambda: None):
        """`before` runs once the value is at the site."""
        self.upload(self._stay(name))
        x = self.values[-1]
        self._at_stake.append(x.fate)
        self._check(x.pointer.cpu(), *x.expectation())
        before()
        self.save(x)

    def save(self, x=None):
        x = x or self._value()
        versions = self._shared.saves.setdefault(x.stay.site.name, Versions())
        if x.stay is not self.stays[x.stay.site.name]:
            return
        local = x.local.clone()
        if not x.fate.is_poisoned:
            versions.unconfirmed.append(local)
        x.stay.site.save("d", {"x": x.pointer}, overwrite=True)
        self._check(local, *x.expectation())
        versions.confirmed, versions.unconfirmed = local, []
        self._shared.counts["saves"] += 1

    def load(self):
        stay = self._stay()
        versions = self._shared.saves.get(stay.site.name)
        if versions and versions.confirmed is not None:
            pointer = stay.site.dataset("d")["x"]
            local = pointer.cpu()
            versions.check(local)
            self._keep(pointer.clone(), local, stay, stay.fate())

    def idle(self):
        self._world.run(self._rng.choice((0.005, 0.05, 0.05, 0.4, 2.0)) * self._rng.random())

    def _call(self, plan, x, factor):
        state, home, replays = plan.state, plan.state.stay, plan.function.replays
        pointer = plan.function(x.pointer, factor)
        self._shared.counts["replays"] += plan.function.replays - replays
        local = _body([state.local], "cpu", lambda _: torch.rand(SHAPE, generator=home.generator))
        home.generator_fate.absorb(state.fate.absorb(x.fate))
        fate = plan.target.fate(home.generator_fate)
        if plan.target is not home:
            fate.absorb(self._link(home, plan.target))
        self._all.absorb(fate)
        self._keep(pointer, local(x.local, factor), plan.target, fate)

    def _open(self, name, *, is_seeded=True):
        site, now, client = self.client.site(name), self._world.now, self.client.name
        stream = self.client.stream(name).id
        self._world.tell(f"{client} opens {stream[:8]} at {name}")
        self.streams[stream] = dict.fromkeys((name, client, pair(name, client)), now)
        dependencies = {**self.streams[stream], stream: now}
        generator = torch.Generator().manual_seed(torch.initial_seed())
        fate = Fate(not is_seeded, dependencies)
        self.stays[name] = Stay(site, stream, dependencies, generator, fate)
        self._all.absorb(self.stays[name].fate())

    def _stay(self, name=None, other_than=None):
        skipped = other_than and other_than.site.name
        name = name or self._rng.choice([each for each in self._world.sites if each != skipped])
        if name not in self.stays:
            self._open(name)
        self._at_stake.append(self.stays[name].fate())
        return self.stays[name]

    def _link(self, source, target):
        one, other = source.site.name, target.site.name
        link = Fate(False, dict.fromkeys((one, other, pair(one, other)), self._world.now))
        self._all.absorb(link)
        return link

    def _value(self, is_fit=lambda _: True):
        if not self.values:
            self.upload()
        value = self._rng.choice([each for each in self.values if is_fit(each)][-5:])
        self._at_stake.append(value.fate)
        return value

    def _keep(self, pointer, local, stay, fate):
        self.values.append(Value(pointer, local, stay, fate))

    def _excused(self, fate):
        return self._world.excuses.excuse(fate.dependencies)

    def _fetch_later(self, value):
        self._at_stake.append(value.fate)
        self._fetches.append((fp.fetch(value.pointer), *value.expectation()))

    def _check_fetches(self):
        while self._fetches and self._fetches[0][0].done():
            future, *expectation = self._fetches.popleft()
            error = future.exception()
            self._owes_an_error &= error is None
            self._shared.counts["errors"] += error is not None
            self._check(error or future.result(), *expectation)

    def _check(self, outcome, expected, dependencies):
        self._shared.counts["checked"] += 1
        is_full = self._shared.has_small_quota and isinstance(outcome, fp.QuotaExceeded)
        checkers.check_result(
            outcome, expected, is_full or self._world.excuses.excuse(dependencies)
        )


COMMON = {
    Program.upload: 4,
    Program.view: 3,
    Program.compute: 6,
    Program.write: 6,
    Program.transfer: 7,
    Program.drop: 7,
    Program.fetch: 4,
    Program.idle: 7,
    Program.reopen: 2,
}
OPTIONAL = (
    {Program.fail: 1.5},
    {Program.draw: 4, Program.seed: 1},
    {Program.fetch_now: 1.5},
    {Program.mark: 1, Program.synchronize: 1},
    {Program.share: 1.5, Program.adopt: 2},
)
"""Each run has a random subset, which reaches states that the full mixture makes rare."""
ON_DISK = {Program.save: 3, Program.load: 2}
PLANS = {Program.replay: 7}
