"""Runs a history's programs on one machine, without Farpoint, to learn what each call owed."""

import contextlib
import functools
import operator
from collections import defaultdict
from dataclasses import dataclass, field, replace

import torch

from tests.history.programs import Machine, digest, scans_of
from tests.history.timeline import needs_of


class Local(Machine):
    def device(self, site):
        return "cpu"

    def to(self, tensor, site):
        return tensor.clone()

    def plan(self, function):
        return function

    def mean(self, values, weights):
        terms = [w * t for w, t in zip(weights, values, strict=True)] if weights else values
        total = functools.reduce(operator.add, terms)
        return [total / (sum(weights) if weights else len(values)) for _ in values]

    def scans(self, site):
        return scans_of(site)

    @contextlib.contextmanager
    def generator(self, own):
        with torch.random.fork_rng(devices=[]):
            torch.set_rng_state(own.get_state())
            yield
            own.set_state(torch.get_rng_state())

    def seed(self, sites, seed):
        return [torch.Generator().manual_seed(seed)]

    def fail(self, a, sites):
        return [torch.zeros_like(a)]

    def fail_write(self, a, sites):
        pass

    def ballast(self, sites):
        return [None]

    def ask(self, a, sites):
        return [a.clone()]


@dataclass
class Fate:
    """What may have happened to a storage. Its views share one of these."""

    needs: dict = field(default_factory=dict)
    may_fail: bool = False
    must_fail: str = ""
    """Why no read of it can succeed."""

    def absorb(self, other):
        for sites, since in other.needs.items():
            self.needs[sites] = min(since, self.needs.get(sites, since))
        self.may_fail |= other.may_fail
        self.must_fail = self.must_fail or other.must_fail

    def copy(self):
        return replace(self, needs=dict(self.needs))


@dataclass
class Variable:
    value: object
    fate: Fate
    site: str | None
    """None for what no fresh start kills at once: a future, or something at several sites."""
    made: float


@dataclass
class Owed:
    fate: Fate
    value: object = None


def replay(history, timeline):
    """What each call owed, by its id."""
    torch.set_num_threads(1)
    machine, owed, shared = Local(), {}, {}
    programs = defaultdict(dict)
    for call in history.calls:
        variables = programs[call.researcher, call.thread]
        operands = [variables[name] for name in (*call.reads, *call.writes)]
        values = [operand.value for operand in operands]
        fate = _fate(call, operands, timeline)
        owed[call.id] = Owed(fate.copy())
        if call.op == "drop":
            for name in call.args["names"]:
                del variables[name]
        elif call.op == "save":
            fields = machine.version(*values, None, call.args["seed"], call.args["bulk_size"])
            owed[call.id].value = {name: digest(tensor) for name, tensor in fields.items()}
        elif call.op == "adopt":
            sharing, snapshot = shared[call.args["token"]]
            owed[call.id].value = sharing
            if call.ok:
                _keep(call, [snapshot.clone()], fate, operands, variables)
        elif not call.ok:
            continue
        elif call.op == "share":
            shared[call.value] = call, values[0].clone(memory_format=torch.contiguous_format)
        elif call.op in ("fetch", "collect"):
            owed[call.id].value = digest(values[0])
            # It has arrived, so no loss elsewhere can excuse an error from now on.
            own = (call.sites[0],)
            operands[0].fate.needs = {own: fate.needs[own]}
        elif call.outs or call.writes:
            results = getattr(machine, call.op)(*values, sites=call.sites, **call.args)
            _keep(call, results or [], fate, operands, variables)
    return owed


def _fate(call, operands, timeline):
    fate = Fate(needs_of(call))
    for operand in operands:
        fate.absorb(operand.fate)
        site = operand.site
        if site and timeline.reopened(call.researcher, site, operand.made, call.begin):
            fate.must_fail = f"it rests on what was at {site} before the site was reopened"
    if call.op in ("fail", "fail_write"):
        fate.may_fail, fate.must_fail = True, f"it rests on the failed call {call.id}"
    return fate


def _keep(call, results, fate, operands, variables):
    for name in call.writes:
        # A draw that only sits beside a failed operation runs all the same.
        is_generator = isinstance(variables[name].value, torch.Generator)
        variables[name].fate.absorb(replace(fate, must_fail="") if is_generator else fate)
    sites = call.sites if call.op == "average" else call.sites[-1:]
    if call.op in ("ask", "define", "federate"):
        sites = [None]
    elif call.op == "train":
        sites = call.sites[:1]
    for index, (name, result) in enumerate(zip(call.outs, results, strict=True)):
        own_fate = operands[0].fate if call.op == "view" else fate.copy()
        variables[name] = Variable(result, own_fate, sites[index], call.end)
