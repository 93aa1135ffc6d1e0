"""Checks the crowd's history: random programs as in the main run, and Trainers on one machine."""

import itertools
import sys
from collections import defaultdict
from dataclasses import replace

import torch

from tests.history import check
from tests.history.check import LOSSES, PROMPT_S, Violation
from tests.history.crowd import jobs
from tests.history.history import History, load
from tests.history.programs import digest
from tests.history.timeline import OPENING_S
from tests.training.one_machine import RECORDS, OneMachine

TRAINEE = "t"
ORPHANED_S = 5.0
EVENTS = ("StepDone", "SiteLost", "SiteReturned")
STALL_S = 2 * PROMPT_S
"""Between two signs of progress. A checkpoint of 10 MB shares a link of 60 Mbit/s."""


class Program:
    """One run on one machine, with the changes of sites that a Trainer went through."""

    def __init__(self, name, changes=()):
        self.name, self.changes = name, list(changes)
        self._machine, self._applied = None, 0

    def at(self, step):
        if self._machine is None or step < self._machine.step:
            model, settings = jobs.job(self.name)
            self._machine, self._applied = OneMachine(model, **settings), 0
        for kind, site, after, extra_calls in self.changes[self._applied :]:
            if after < self._machine.step:
                self._machine = None
                return self.at(step)
            self._machine.fit(after)
            (self._machine.drop if kind == "SiteLost" else self._machine.take_back)(site)
            if isinstance(self._machine.loss, jobs.Swelling):
                self._machine.loss.calls += extra_calls
            self._applied += 1
        return self._machine.fit(step)

    def resumptions(self, step):
        """A checkpoint of a step with changes may be from before or after each of them."""
        least, most = (
            sum(after < end for _, _, after, _ in self.changes) for end in (step, step + 1)
        )
        for count in range(most, least - 1, -1):
            changes = self.changes[:count]
            absent = [s for s in RECORDS if sum(site == s for _, site, *_ in changes) % 2]
            yield Program(self.name, [*changes, *[("SiteReturned", s, step, 0) for s in absent]])


class TrainingChecker(check.Checker):
    def __init__(self, history):
        super().__init__(history, owed={None: None})

    def violations(self):
        rules = (
            self.right_training, self.lasting_checkpoints, self.right_sums, self.justified_errors,
            self.cleanup, self.nothing_hangs, self.no_orphans,
        )  # fmt: skip
        return [Violation(rule.__name__, text) for rule in rules for text in rule()]

    def runs(self):
        runs = defaultdict(list)
        for call in self.history.calls:
            if "run" in call.args and call.ok:
                runs[call.args["run"]].append(call)
        return runs.values()

    def right_training(self):
        torch.set_num_threads(1)
        for calls in self.runs():
            programs = [Program(calls[0].args["job"])]
            for call in calls:
                if not (programs := self._that_explain(call, programs)):
                    yield f"one machine does not give {call}"
                    break

    def _that_explain(self, call, programs):
        value = call.value
        match call.op:
            case "resume":
                self.judged["resumed runs"] += value > 0
                found = [each for program in programs for each in program.resumptions(value)]
                return list({tuple(each.changes): each for each in found}.values())
            case "SiteLost" | "SiteReturned":
                for program in programs:
                    change = call.op, value["site"], value["step"], value.get("extra_calls", 0)
                    program.changes.append(change)
            case "StepDone":
                self.judged["steps"] += 1
                step = value["step"]
                return [each for each in programs if each.at(step).losses[step] == value["losses"]]
            case "model":
                self.judged[f"{call.args['job']} models"] += 1
                models = (each.at(value["step"]).model() for each in programs)
                same = (jobs.model_digest(model) == value["digest"] for model in models)
                return list(itertools.compress(programs, same))
        return programs

    def lasting_checkpoints(self):
        for calls in self.runs():
            kept = 0
            for call in calls:
                if call.op == "resume" and call.value < kept:
                    yield f"step {kept} was on disk: {call}"
                if call.op in ("resume", "fit"):
                    kept = call.value

    def right_sums(self):
        for call in self.calls("sum"):
            if call.ok:
                self.judged["sums of volumes"] += 1
                if call.value != digest(jobs.volume_sum(jobs.volumes(), call.args["seed"])):
                    yield f"one machine does not give {call}"

    def justified_errors(self):
        """A Trainer reopens a site that it has lost, so an older fault explains nothing more."""
        opened, absent = {}, defaultdict(set)
        for call in sorted(self.history.calls, key=lambda call: call.end or call.begin):
            name = call.researcher
            if call.op == "connect":
                opened |= {(name, site): call.begin for site in RECORDS}
                absent[name].clear()
            elif call.op == "SiteLost" and call.ok:
                self.judged["lost sites"] += 1
                site = call.value["site"]
                if not self._may_be_lost(name, site, opened[name, site], call.end):
                    yield f"nothing explains {call}"
                opened[name, site] = call.begin
                absent[name].add(site)
            elif call.op == "SiteReturned" and call.ok:
                absent[name].discard(call.value["site"])
            elif call.error:
                self.judged["errors"] += 1
                lost = [
                    site in absent[name]
                    or self._may_be_lost(name, site, opened[name, site], call.end)
                    for site in call.sites
                ]
                # A fit goes on while any site is left, unless two that are left lose each other.
                pairs = itertools.combinations(call.sites, 2)
                is_split = any(
                    self.timeline.may_have_timed_out(*p, call.begin, call.end) for p in pairs
                )
                is_excused = is_split or (all(lost) if call.op == "fit" else any(lost))
                if call.error not in LOSSES or not is_excused or "damaged" in call.message:
                    yield f"nothing explains {call}"

    def _may_be_lost(self, name, site, since, now):
        for fault in self.history.faults:
            if fault.targets == [site] and since - OPENING_S < fault.end and fault.begin < now:
                hit = name in fault.victims or fault.begin - since < OPENING_S
                if fault.kind == "crash" or (fault.kind == "kill_executor" and hit):
                    return True
        return self.timeline.may_have_timed_out(name, site, since, now)

    def nothing_hangs(self):
        signs = defaultdict(list)
        for call in self.history.calls:
            signs[call.researcher] += [(at, call) for at in (call.begin, call.end) if at]
        for name, moments in signs.items():
            moments.sort(key=lambda moment: moment[0])
            if name not in self._deaths and moments[-1][1].op != "finish":
                yield f"{name} never finished its program: see its log"
            for (begin, call), (end, _) in itertools.pairwise(moments):
                if end - begin > STALL_S:
                    self.judged["long waits"] += 1
                    if end - begin - self.timeline.excused_s(name, begin, end) > STALL_S:
                        yield f"no progress for {end - begin:.1f} s after {call}"

    def no_orphans(self):
        return (f"outlived their door: {f}" for f in self.history.faults if f.kind == "orphans")


def checkers(history):
    for kind, trains in ((check.Checker, False), (TrainingChecker, True)):
        calls = [call for call in history.calls if call.researcher.startswith(TRAINEE) == trains]
        yield kind(History(calls, history.faults, history.samples))


def report(folder):
    history = load(folder)
    return max(
        [
            check.summarize(folder, replace(history, calls=each.history.calls), each)
            for each in checkers(history)
        ]
    )


if __name__ == "__main__":
    sys.exit(max([report(folder) for folder in sys.argv[1:]]))
