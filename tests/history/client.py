"""A researcher's process: seeded random programs, each call written down before and after.

It runs until the history's folder holds a file named `stop`. It judges nothing.
"""

import argparse
import faulthandler
import itertools
import random
import signal
import threading
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import torch

import farpoint as fp
from tests.history.history import Log
from tests.history.programs import COMPUTATIONS, PLAN_SIZE, PLAN_STYLES, RECORDS, VIEWS, WRITES
from tests.history.remote import THEFTS, Remote, so_far

LOSSES = (fp.ObjectLost, fp.LeaseExpired, fp.SiteUnreachable)
SQUARES_MAX = 24
THREADS_MAX = 3
NAMES_PER_THREAD = 2
IDLE_S = 7.0
BALLAST_PERIOD_S = 7.0
RETRY_S = 0.3
SHARE_LIFETIME_S = 20.0

MIXES = {
    "mixed": {
        "upload": 10, "compute": 16, "view": 8, "write": 16, "move": 10, "average": 3,
        "fetch": 10, "ask": 4, "drop": 3, "fail": 0.6, "draw": 5, "replay": 6, "train": 2,
        "steal": 1, "save": 1.5, "load": 1.5, "share": 1, "adopt": 2, "synchronize": 0.5,
        "reopen": 0.02, "burst": 0.3, "haul": 0.7,
    },
    "saves": {"upload": 3, "write": 3, "save": 10, "load": 5},
}  # fmt: skip


@dataclass
class Square:
    site: str
    size: int


class Researcher:
    """What the threads of one process share."""

    def __init__(self, name, profile, folder):
        self.name, self.folder = name, Path(folder)
        self.log = Log(folder, name)
        self.reopenings = Counter()
        self._numbers = itertools.count()
        self._prefix = f"{name}-{time.time_ns():x}"
        began = self.begin(0, "connect")
        session = fp.connect(profile)
        self.log.write("return", id=began, end=time.time())
        self.sites = list(session.sites)
        self.recovering = {site: threading.Lock() for site in self.sites}
        self.machine = Remote(session)

    def begin(self, thread, op, **fields):
        call = f"{self._prefix}-{next(self._numbers)}"
        self.log.write(
            "call", id=call, researcher=self.name, thread=thread, op=op, begin=time.time(), **fields
        )
        return call


class Program:
    """One thread. Only thread 0 draws random numbers, whose order would otherwise be unknown."""

    def __init__(self, researcher, thread, seed, friends=()):
        self.researcher, self.thread, self.friends = researcher, thread, friends
        self.sites = researcher.sites
        self.random = random.Random(f"{seed}/{researcher.name}/{thread}")
        self.values, self.squares = {}, {}
        self.plans, self.federations, self.futures, self.generators = {}, {}, {}, {}
        self.ballast, self.ballast_at = [], 0.0
        self.reopenings = Counter()
        self.names = (f"v{number}" for number in itertools.count())
        self.last_value = None

    def call(self, op, sites, outs=(), reads=(), writes=(), **args):
        """Run one step, and say whether it returned without an error."""
        call = self.researcher.begin(
            self.thread, op, sites=sites, outs=outs, reads=reads, writes=writes, args=args
        )
        operands = [self.values[name] for name in (*reads, *writes)]
        counts = {count: so_far(count, operands) for count in ("replays", "skips")}
        try:
            value = getattr(self.researcher.machine, op)(*operands, sites=sites, **args)
        except Exception as error:
            kind, message, is_loss = type(error).__name__, str(error), isinstance(error, LOSSES)
        else:
            if outs:
                self.values.update(zip(outs, value, strict=True))
            self.last_value = None if outs else value
            outcome = {count: so_far(count, operands) - before for count, before in counts.items()}
            outcome["value"] = self.last_value
            self.researcher.log.write("return", id=call, end=time.time(), **outcome)
            return True
        self.researcher.log.write("return", id=call, end=time.time(), error=kind, message=message)
        if is_loss and op != "probe":
            for site in [site for site in self.sites if site in message] or sites:
                self.recover(site)
        return False

    def recover(self, site):
        with self.researcher.recovering[site]:
            if not self.call("probe", [site]):
                time.sleep(RETRY_S)
                self.reopen_site(site)

    def reopen_site(self, site):
        self.call("reopen", [site])
        self.researcher.reopenings[site] += 1
        self.call("probe", [site])

    def forget(self, names, in_cycle=False):
        names = [name for name in names if name in self.values]
        call = self.researcher.begin(self.thread, "drop", args={"names": names, "cycle": in_cycle})
        doomed = [self.values.pop(name) for name in names]
        if in_cycle:
            doomed.append(doomed)
        del doomed
        for table in (self.squares, self.plans, self.federations, self.futures):
            for name in names:
                table.pop(name, None)
        self.researcher.log.write("return", id=call, end=time.time())

    def run(self, mix):
        for site in self.sites:
            self.reseed(site)
        while not (self.researcher.folder / "stop").exists():
            self.tidy()
            (action,) = self.random.choices(list(mix), list(mix.values()))
            getattr(self, action)()
        self.forget(list(self.values), in_cycle=True)

    def tidy(self):
        for site in self.sites:
            if self.reopenings[site] != (count := self.researcher.reopenings[site]):
                self.reopenings[site] = count
                self.try_the_dead(site)
        while len(self.squares) > SQUARES_MAX:
            self.drop()
        if self.thread == 0 and time.time() > self.ballast_at + BALLAST_PERIOD_S:
            self.forget(self.ballast, in_cycle=self.random.random() < 0.5)
            wanted = [] if self.ballast else self.sites
            self.ballast = [next(self.names) for _ in wanted]
            for name, site in zip(self.ballast, wanted, strict=True):
                self.call("ballast", [site], [name])
            self.ballast_at = time.time()

    def try_the_dead(self, site):
        dead = [name for name, square in self.squares.items() if square.site == site]
        for name in dead[:2]:
            self.call("fetch", [site], reads=[name])
        self.forget(dead[1:])
        if site in self.generators and self.random.random() < 0.5:
            drawn = self.make("draw", [site], 8, writes=[self.generators[site]], size=8)
            if drawn:
                self.fetch(drawn)
        self.reseed(site)

    def reseed(self, site):
        if self.thread == 0:
            name = f"generator:{site}"
            if self.call("seed", [site], [name], seed=self.new_seed()):
                self.generators[site] = name

    def new_seed(self):
        return self.random.getrandbits(31)

    def some_sites(self, count):
        return self.random.sample(self.sites, count)

    def make(self, op, sites, square_size, **step):
        """A step whose one result is a square at the last of its sites."""
        name = next(self.names)
        if not self.call(op, sites, [name], **step):
            return None
        self.squares[name] = Square(sites[-1], square_size)
        return name

    def upload(self, site=None, size=None):
        size = size or self.random.choice([8, 32, 32, 32, 128])
        sites = [site] if site else self.some_sites(1)
        return self.make("upload", sites, size, size=size, seed=self.new_seed())

    def pick(self, site=None, size=None):
        fitting = [
            name
            for name, square in self.squares.items()
            if site in (None, square.site) and size in (None, square.size)
        ]
        return self.random.choice(fitting) if fitting else self.upload(site, size)

    def pick_pair(self):
        if a := self.pick():
            square = self.squares[a]
            return a, self.pick(square.site, square.size), square
        return None, None, None

    def compute(self):
        a, b, square = self.pick_pair()
        if b:
            kind = self.random.choice(list(COMPUTATIONS))
            self.make("compute", [square.site], square.size, reads=[a, b], kind=kind)

    def view(self):
        if a := self.pick():
            square = self.squares[a]
            kind = self.random.choice([k for k in VIEWS if square.size // VIEWS[k][0] >= 8])
            self.make("view", [square.site], square.size // VIEWS[kind][0], reads=[a], kind=kind)

    def write(self):
        a, b, square = self.pick_pair()
        if b:
            kind = self.random.choice(list(WRITES))
            self.call("write", [square.site], reads=[b], writes=[a], kind=kind)

    def burst(self):
        """A backlog for a fault to interrupt."""
        for _ in range(60):
            self.random.choice([self.write, self.write, self.move])()
            while len(self.squares) > SQUARES_MAX:
                self.drop()

    def haul(self):
        """A value of two pieces and many frames, up, across and down again."""
        if uploaded := self.upload(size=640):
            moved = self.move(uploaded)
            self.forget([uploaded])
            if moved:
                self.fetch(moved)
                self.forget([moved])

    def move(self, a=None):
        if a := a or self.pick():
            square = self.squares[a]
            target = self.random.choice([site for site in self.sites if site != square.site])
            return self.make("move", [square.site, target], square.size, reads=[a])
        return None

    def average(self):
        sites = self.some_sites(self.random.randint(2, len(self.sites)))
        values = [self.pick(site, PLAN_SIZE) for site in sites]
        weights = self.random.choice([None, [self.random.randint(1, 9) for _ in sites]])
        means = [next(self.names) for _ in sites]
        if all(values) and self.call("average", sites, means, values, weights=weights):
            for name, site in zip(means, sites, strict=True):
                self.squares[name] = Square(site, PLAN_SIZE)

    def fetch(self, name=None):
        name = name or self.pick()
        if name and not self.call("fetch", [self.squares[name].site], reads=[name]):
            self.sweep()

    def sweep(self):
        """Fetch everything and drop what fails, so that poison does not take over the program."""
        for name in list(self.squares):
            self.ask(name)
        for future in list(self.futures):
            self.collect(future)

    def ask(self, name=None):
        if len(self.futures) > 3 and not name:
            self.collect(next(iter(self.futures)))
        elif name := name or self.pick():
            future, sites = next(self.names), [self.squares[name].site]
            if self.call("ask", sites, [future], [name]):
                self.futures[future] = (name, sites)
            else:
                self.forget([name])

    def collect(self, future):
        name, sites = self.futures[future]
        self.forget([future] if self.call("collect", sites, reads=[future]) else [future, name])

    def drop(self):
        if self.squares:
            self.forget([self.random.choice(list(self.squares))], self.random.random() < 0.2)

    def fail(self):
        if a := self.pick():
            square = self.squares[a]
            if self.random.random() < 0.5:
                self.make("fail", [square.site], square.size, reads=[a])
            else:
                self.call("fail_write", [square.site], writes=[a])

    def draw(self):
        (site,) = self.some_sites(1)
        if site not in self.generators or self.random.random() < 0.2:
            self.reseed(site)
        elif self.random.random() < 0.7:
            self.make("draw", [site], PLAN_SIZE, writes=[self.generators[site]], size=PLAN_SIZE)
        elif a := self.pick(site):
            op = self.random.choice(["scramble", "recompute"])
            self.call(op, [site], writes=[a, self.generators[site]])

    def replay(self):
        if len(self.plans) < 3:
            name, sites = next(self.names), self.some_sites(self.random.randint(1, 2))
            if self.call("define", sites, [name], style=self.random.choice(PLAN_STYLES)):
                self.plans[name] = sites, self.random.random() < 0.5
            return
        name, (sites, noisy) = self.random.choice(list(self.plans.items()))
        writes = [
            name,
            *([self.generators[sites[0]]] if noisy and sites[0] in self.generators else []),
        ]
        reads = [self.pick(sites[0], PLAN_SIZE) for _ in range(2)]
        if not all(reads):
            return
        for _ in range(self.random.randint(1, 6)):
            scale = self.random.choice([0.5, self.random.random()])
            out = self.make("replay", sites, PLAN_SIZE, reads=reads, writes=writes, scale=scale)
            if not out:
                # The body may have stopped anywhere, so its state and the generator's are unknown.
                self.forget([name])
                return self.reseed(sites[0])
        if self.random.random() < 0.4 and not self.call("fetch", sites[-1:], reads=[out]):
            self.forget([name, out])

    def train(self):
        if not self.federations:
            name, sites = next(self.names), self.some_sites(self.random.randint(1, len(self.sites)))
            adam = self.random.random() < 0.5
            if not self.call("federate", sites, [name], seed=self.new_seed(), adam=adam):
                return
            self.federations[name] = sites
        ((name, sites),), loss = self.federations.items(), next(self.names)
        steps = (
            self.call(
                "train", sites, [loss], writes=[name], seed=self.new_seed(), averaged=averaged
            )
            for averaged in self.random.choices([False, True], [3, 1], k=self.random.randint(1, 8))
        )
        healthy = all(steps) and self.call("fetch", sites[:1], reads=[loss])
        self.forget([loss] if healthy and self.random.random() < 0.95 else [loss, name])

    def steal(self):
        way, row = self.random.choice(list(THEFTS)), self.random.randrange(RECORDS - 3)
        sites = self.some_sites(2 if way == "transfer" else 1)
        self.call("steal", sites, way=way, row=row)

    def save(self):
        name = self.dataset_name(self.thread, self.random.randrange(NAMES_PER_THREAD))
        if self.random.random() < 0.15:
            self.call("delete", self.some_sites(1), name=name)
        elif a := self.pick():
            sites, size = [self.squares[a].site], self.random.choice([16, 20_000, 250_000])
            self.call("save", sites, reads=[a], name=name, seed=self.new_seed(), bulk_size=size)

    def load(self):
        thread = self.random.choice([self.thread, self.random.randrange(THREADS_MAX)])
        name = self.dataset_name(thread, self.random.randrange(NAMES_PER_THREAD))
        self.call("load", self.some_sites(1), name=name)

    def share(self):
        if self.friends and (a := self.pick()):
            square, to = self.squares[a], self.random.choice(self.friends)
            if self.call("share", [square.site], reads=[a], to=to, lifetime_s=SHARE_LIFETIME_S):
                draft = self.researcher.folder / f"{self.researcher.name}.{self.thread}.draft"
                draft.write_text(f"{square.site} {square.size} {self.last_value}")
                draft.replace(self.researcher.folder / f"{to}.token")

    def adopt(self):
        letter = self.researcher.folder / f"{self.researcher.name}.token"
        if letter.exists():
            site, size, token = letter.read_text().split()
            self.make("adopt", [site], int(size), token=token)

    def synchronize(self):
        self.call("synchronize", self.sites)

    def reopen(self):
        (site,) = self.some_sites(1)
        with self.researcher.recovering[site]:
            self.reopen_site(site)

    def dataset_name(self, thread, index):
        """Only that thread writes it, so its versions have one order."""
        return f"{self.researcher.name}-{thread}-{index}"


def work(researcher, threads, seed, friends, mix):
    programs = [Program(researcher, thread, seed, friends) for thread in range(threads)]
    workers = [threading.Thread(target=each.run, args=(mix,)) for each in programs]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    programs[0].synchronize()
    programs[0].call("idle", researcher.sites, seconds=IDLE_S)
    programs[0].call("close", researcher.sites)


def read_back(researcher):
    program = Program(researcher, 0, 0)
    for site in researcher.sites:
        for thread, index in itertools.product(range(THREADS_MAX), range(NAMES_PER_THREAD)):
            program.call("load", [site], name=program.dataset_name(thread, index))
    program.call("close", researcher.sites)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="the history's folder")
    parser.add_argument("researchers", nargs="+", metavar="NAME=PROFILE")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=1, choices=range(1, THREADS_MAX + 1))
    parser.add_argument("--friends", nargs="*", default=[], help="researchers to share with")
    parser.add_argument("--mix", choices=MIXES, default="mixed")
    parser.add_argument("--read-back", action="store_true", help="only read every saved dataset")
    options = parser.parse_args()
    torch.set_num_threads(1)
    faulthandler.register(signal.SIGUSR1)
    for entry in options.researchers:
        researcher = Researcher(*entry.split("=", 1), options.folder)
        if options.read_back:
            read_back(researcher)
        else:
            work(researcher, options.threads, options.seed, options.friends, MIXES[options.mix])


if __name__ == "__main__":
    main()
