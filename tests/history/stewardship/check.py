"""Checks the history of a stewardship run against each promise. It never imports Farpoint."""

import functools
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

import torch

from tests.history import check
from tests.history.check import LOSSES, PROMPT_S, Violation
from tests.history.history import load
from tests.history.programs import digest, noise
from tests.history.stewardship import records
from tests.history.stewardship.acts import LIMITS, Acts
from tests.history.stewardship.records import BATCH, CROWD, RECORDS_MAX, ROLES, SITES
from tests.history.timeline import LEASE_S, OPENING_S, SILENCES, Timeline, merged
from tests.private.one_machine import normal_noise, sum_on_one_machine
from tests.training.one_machine import OneMachine, adamw, cosine

SUMS = ("total", "recall")
FITS = ("fit", "count", "private_fit")
DELTA = 1e-5
ROOM_PATIENCE_S = 10.0
SLACK = 1 + 1e-6
WAIT_S = 45.0
"""Beyond what silences explain. It allows for a busy machine and a wait for room."""


@functools.cache
def cost_of(epsilon):
    """Gaussian differential privacy's largest μ² that is (ε, δ)-private."""
    low, high = torch.tensor([0.0, 100.0], dtype=torch.float64)
    for _ in range(60):
        mu = (low + high) / 2
        far = torch.special.log_ndtr(-mu / 2 - epsilon / mu)
        is_past = torch.special.ndtr(mu / 2 - epsilon / mu) - (epsilon + far).exp() > DELTA
        low, high = (low, mu) if is_past else (mu, high)
    return low.item() ** 2


def load_keys(folder):
    keys = defaultdict(list)
    for site in SITES:
        for entry in map(json.loads, (Path(folder) / f"{site}.keys").read_text().split("\n")[:-1]):
            keys[site, entry["researcher"]].append(bytes.fromhex(entry["key"]))
    return keys


class Checker:
    """Each rule yields the violations that it finds, and counts the cases that it judged."""

    def __init__(self, history, keys):
        torch.set_num_threads(1)
        self.history, self.keys = history, keys
        self.timeline, self.acts, self.judged = Timeline(history), Acts(history), Counter()

    def violations(self):
        rules = (
            self.right_sums, self.right_training, self.right_private_sums, self.lasting_records,
            self.withdrawals, self.access, self.budgets, self.audit, self.room,
            self.justified_errors, self.nothing_hangs, self.neighbours,
        )  # fmt: skip
        return [Violation(rule.__name__, text) for rule in rules for text in rule()]

    def calls(self, *ops):
        return [call for call in self.history.calls if call.op in ops]

    def done(self, *ops):
        return [call for call in self.calls(*ops) if call.ok]

    def right_sums(self):
        """Promises 1 and 5: rows name the records of their opening, whatever has changed since."""
        for call in self.done(*SUMS):
            self.judged["sums"] += 1
            for count in ("replays", "skips"):
                self.judged[f"{count} of sums"] += call.value.get(count, 0)
            scans = records.ward_records(call.sites[0], call.args["ids"])["scans"]
            if call.value["digest"] != digest(scans.sum(0)):
                yield f"one machine gives another sum: {call}"

    def right_training(self):
        """A run has an unbroken one's bits, takes each step once, and never loses a checkpoint."""
        runs, reached = {}, Counter()
        for call in self.done("fit", "count"):
            run, step = call.args["run"], call.value["step"]
            self.judged["fits"] += 1
            if call.value["first"] < reached[call.op, run]:
                yield f"went back before its checkpoint of step {reached[call.op, run]}: {call}"
            reached[call.op, run] = step
            if call.op == "count":
                self.judged["fits that outlived a site"] += bool(call.value["events"])
                if call.value["uses"] != step * BATCH * len(SITES):
                    yield f"lost or repeated a step: {call}"
                continue
            if run not in runs or runs[run].step > step:
                settings = {"sites": SITES, "seed": run, **records.averaging_of(run)}
                runs = {run: OneMachine(optimizer=adamw, scheduler=cosine, **settings)}
            state = runs[run].fit(step).model().state_dict()
            if call.value["digests"] != [digest(each) for each in state.values()]:
                yield f"one machine gives other weights: {call}"

    def right_private_sums(self):
        """Each is the clipped sum plus the noise of one kept key, and no key serves twice."""
        for site in SITES:
            keys = dict.fromkeys(self.keys[site, "spender"])
            if len(keys) < len(self.keys[site, "spender"]):
                yield f"{site} used a key twice"
            sums = [call for call in self.done("private_sum") if call.sites == [site]]
            for call in sums:
                self.judged["private sums"] += 1
                if key := _key_of(call, keys):
                    del keys[key]
                else:
                    yield f"no unused key gives it: {call}"

    def lasting_records(self):
        """Promise 3: acknowledged appends and withdrawals last, and so does what anyone saw."""
        seen = defaultdict(list)
        for call in self.done("open", "list"):
            site, ids, acts = call.sites[0], set(records.ids_in(call.value)), self.acts
            self.judged["lists of records"] += 1
            added = acts.surely(site, "append", call.begin)
            gone = acts.surely(site, "withdraw", call.begin)
            earlier = [each for end, each in seen[site][-8:] if end < call.begin]
            for each in earlier[-1:]:
                added, gone = added | each, gone | (set(range(max(each))) - each)
            if missing := added - acts.possibly(site, "withdraw", call.end) - ids:
                yield f"lost records {sorted(missing)}: {call}"
            if extra := ids & gone | ids - acts.possibly(site, "append", call.end):
                yield f"has records {sorted(extra)}: {call}"
            seen[site].append((call.end, ids))
        for call in self.done("append"):
            self.judged["acknowledged appends"] += 1
            if call.value != call.args["ids"]:
                yield f"gave other ids: {call}"

    def withdrawals(self):
        """No later result rests on a withdrawn record, and no file holds one."""
        for call in self.calls(*SUMS, "private_sum"):
            gone = self.acts.surely(call.sites[0], "withdraw", call.begin)
            if gone.intersection(call.args["ids"]):
                self.judged[f"uses of withdrawn records by {call.args.get('way', call.op)}"] += 1
                if call.ok:
                    yield f"used withdrawn records: {call}"
        yield from self._counted_records()
        for call in self.done("search"):
            self.judged["searches of files"] += 1
            # The last search may meet an old store that is still catching up.
            if call.value["later" if call.args["is_last"] else "at_once"]:
                yield f"files hold withdrawn records: {call}"

    def _counted_records(self):
        pinned_by = {}
        for call in self.done("count"):
            pinned = pinned_by.setdefault(call.args["run"], call.end)
            for index, site in enumerate(SITES):
                used = {s % RECORDS_MAX for s in call.value["used"] if s // RECORDS_MAX == index}
                if gone := used & self.acts.surely(site, "withdraw", call.begin):
                    yield f"trained on withdrawn records {sorted(gone)} of {site}: {call}"
                if late := used - self.acts.possibly(site, "append", pinned):
                    yield f"trained on records {sorted(late)} of {site} that came later: {call}"

    def access(self):
        """Revocations, blocks and the stop switch are in force when they return, and last."""
        for call in self.calls(*SUMS, *FITS, "private_sum", "keep", "open"):
            for site, limit, name in self._limits(call):
                span = call.begin, call.end or math.inf
                if self.acts.is_surely_limited(site, limit, name, *span):
                    self.judged[f"calls under a {limit}"] += 1
                    if call.ok and self._needs_access(call, site, limit):
                        yield f"served under a {limit} at {site}: {call}"
        for call in self.done("terms"):
            self.judged["readings of the terms"] += 1
            site, terms, span = call.sites[0], call.value, (call.begin, call.end)
            shown = {("stop", ""): terms["stopped"]}
            for name in (*ROLES, *records.BYSTANDERS):
                shown["revoke", name] = name not in terms["granted"]
                shown["block", name] = name in terms["blocked"]
            for (limit, name), is_shown in shown.items():
                if not is_shown and self.acts.is_surely_limited(site, limit, name, *span):
                    yield f"the {limit} of {name!r} was undone: {call}"
                if is_shown and not self.acts.may_be_limited(site, limit, name, *span):
                    yield f"the {LIMITS[limit]} of {name!r} was undone: {call}"

    def _limits(self, call):
        sites = call.sites if call.op in FITS else call.sites[:1]
        return [
            (site, limit, "" if limit == "stop" else call.researcher)
            for site in sites
            for limit in LIMITS
        ]

    def _needs_access(self, call, site, limit):
        if call.op in FITS:
            return bool(_bytes_out(call, site))
        if call.op == "keep":
            return limit != "stop" and call.args["way"] != "pointer"
        return limit != "stop" or call.op != "open"

    def budgets(self):
        """No more leaves than was granted, and no crash or old folder refunds any of it."""
        for site in SITES:
            sums = [call for call in self.calls("private_sum") if call.sites == [site]]
            spent = 0
            for call in sorted((call for call in sums if call.ok), key=lambda call: call.end):
                spent += call.args["noise"] ** -2
                if spent > self._budget(site, call.end, is_sure=False) * SLACK:
                    yield f"overspent, with {spent} in all: {call}"
            for call in self.acts.of(site, "terms"):
                if call.ok:
                    self.judged["readings of budgets"] += 1
                    yield from self._ledger(call, sums)

    def _ledger(self, call, sums):
        spent = call.value["spent"]
        least = sum(each.args["noise"] ** -2 for each in sums if each.ok and each.end < call.begin)
        if not least / SLACK <= spent["spender"] <= _charged_at_most(sums, call.end) * SLACK:
            yield f"the ledger does not fit sums that cost {least}: {call}"
        fits, cost = self.calls("private_fit"), cost_of(records.RUN_EPSILON)
        begun = {each.args["run"] for each in fits if each.begin < call.end}
        if spent["private-learner"] > len(begun) * cost * SLACK:
            yield f"{len(begun)} private runs spent more than their epsilon: {call}"

    def _budget(self, site, moment, is_sure):
        """It only grows."""
        grants = self.acts.of(site, "grant", "spender")
        counted = [g for g in grants if (g.ok and g.end < moment if is_sure else g.begin < moment)]
        return cost_of(max(each.args["epsilon"] for each in counted))

    def audit(self):
        """The log never shows less than what left, and fails verification only after a loss."""
        for site in SITES:
            left = [(c.end, c.researcher, _bytes_out(c, site)) for c in self.history.calls if c.ok]
            left = [each for each in left if each[2]]
            for call in self.acts.of(site, "audit"):
                if not call.ok:
                    continue
                self.judged["readings of the audit log"] += 1
                totals = Counter()
                for end, researcher, size_bytes in left:
                    totals[researcher] += size_bytes * (end < call.begin)
                if short := totals - Counter(call.value["bytes"]):
                    yield f"the log lacks {dict(short)} bytes: {call}"
                yield from self._verdict(call)

    def _verdict(self, call):
        acts = self.acts.of(call.sites[0], "accept_loss")
        crashes = self._faults(("crash",), call.sites, 0, call.end)
        # The folders are swapped only once the site and its steward are dead.
        losses = [each.begin + each.margin_s for each in crashes if each.state != "current"]
        last = max((each for each in losses if each < call.end), default=None)
        acts = [each for each in acts if last and last < each.begin < call.begin]
        if call.value["problem"] and (not last or any(each.ok for each in acts)):
            yield f"the log fails verification with no loss: {call}"
        if last and not acts and last < call.begin:
            self.judged["audit logs that came back old or empty"] += 1
            if not call.value["problem"]:
                yield f"the log hides its loss: {call}"

    def room(self):
        """Sessions within their own quotas take turns at a full site, which stays in its own."""
        for call in self.done("crowd"):
            self.judged["steps at a full site"] += 1
            if call.value != _crowd_digest(call.args["seed"]):
                yield f"one machine gives another value: {call}"
        for sample in self.history.samples:
            if sum(size for _, _, size in sample.sessions) > records.MEMORY_BYTES:
                yield f"holds more than its quota: {sample}"

    def justified_errors(self):
        for call in self.history.calls:
            if call.error:
                self.judged[call.error] += 1
                if "since" not in call.args or not self._is_justified(call):
                    yield f"nothing explains {call}"

    def _is_justified(self, call):
        span, acts = (call.args["since"], call.end), self.acts
        limits = {
            limit
            for site, limit, name in self._limits(call)
            if acts.may_be_limited(site, limit, name, *span)
        }
        # A transfer's other end may have blocked the researcher too.
        if any(acts.may_be_limited(each, "block", call.researcher, *span) for each in call.sites):
            limits.add("block")
        if "damaged" in call.message and "withdrawn" not in call.message:
            return False
        if call.error == "ObjectLost" and ROLES.get(call.researcher, "  ")[1] == records.WARD:
            since = min(span[0], call.args.get("made", math.inf))
            # A save or a share goes only with one of its own records. Nothing acknowledges a
            # pointer, which may have been computed from a field that was lost already.
            is_confirmed = call.op == "recall" and call.args["way"] != "pointer"
            ids = call.args["ids"] if is_confirmed else None
            if any(acts.may_have_withdrawn(site, since, call.end, ids) for site in call.sites):
                return True
        if call.error in LOSSES:
            return "block" in limits or self._may_be_lost(call)
        if call.error == "QuotaExceeded":
            # A dead or silent client's step keeps its room for a lease.
            holders, span = (*CROWD, *SITES), (call.begin - LEASE_S, call.end)
            faults = self._faults(("kill_client", "cut", "freeze"), holders, *span)
            return any(f.kind == "kill_client" or f.end - f.begin > ROOM_PATIENCE_S for f in faults)
        if call.error == "ReleaseRefused":
            return "stop" in limits or self._may_be_over_budget(call)
        return call.error == "AccessDenied" and bool(limits - {"stop"})

    def _may_be_lost(self, call):
        span = call.args["since"], call.end
        pairs = [(call.researcher, site) for site in call.sites] + [SITES]
        return (
            self._faults(("crash",), call.sites, *span)
            or self._faults(("kill_executor",), call.sites, span[0] - OPENING_S, span[1])
            or any(self.timeline.may_have_timed_out(*pair, *span) for pair in pairs)
        )

    def _may_be_over_budget(self, call):
        if call.op == "private_fit":
            run = [each for each in self.calls(call.op) if each.args["run"] == call.args["run"]]
            return run[0] is not call and not run[0].ok
        sums = [each for each in self.calls("private_sum") if each.sites == call.sites]
        if call.op != "private_sum":
            return False
        asked = _charged_at_most(sums, call.end) + call.args["noise"] ** -2
        return asked * SLACK > self._budget(call.sites[0], call.begin, is_sure=True)

    def _faults(self, kinds, targets, begin, end):
        return [
            fault
            for fault in self.history.faults
            if fault.kind in kinds and fault.targets[0] in targets
            if fault.begin < end and begin < fault.end
        ]

    def nothing_hangs(self):
        deaths = ("kill_client", "kill_steward", "crash")
        for call in self.history.calls:
            victim = call.researcher.removeprefix("steward-")
            if call.end is None:
                if not self._faults(deaths, [victim], call.begin, call.begin + WAIT_S):
                    yield f"never returned: {call}"
            elif call.end - call.begin - self._silent_s(call) > WAIT_S:
                yield f"took {call.end - call.begin:.1f} s: {call}"
        closed = {call.researcher for call in self.done("close")}
        for name in {call.researcher for call in self.history.calls if "since" in call.args}:
            if name not in closed:
                yield f"{name} never finished its program: see its log"

    def neighbours(self):
        """A stopped executor or steward holds up nobody else's short calls."""
        for stop in self._faults(("stop_executor", "stop_steward"), SITES, 0, math.inf):
            self.judged["stops inside locks"] += bool(stop.locks)
            for call in self.history.calls:
                is_neighbour = call.sites == stop.targets and call.op != "crowd"
                overlap_s = min(call.end or 0, stop.end) - max(call.begin, stop.begin)
                if is_neighbour and overlap_s > PROMPT_S + self._silent_s(call, PROMPT_S):
                    yield f"waited {overlap_s:.1f} s for {stop}: {call}"

    def _silent_s(self, call, least_s=WAIT_S):
        if not call.end or call.end - call.begin < least_s:
            return 0
        silences = self._faults(SILENCES, [call.researcher, *SITES], call.begin, call.end)
        silences += [each for each in self.history.faults if self._stops(each, call)]
        spans = [(max(each.begin, call.begin), min(each.end, call.end)) for each in silences]
        return sum(end - begin for begin, end in merged(spans))

    def _stops(self, fault, call):
        return fault.kind.startswith("stop_") and call.researcher in fault.victims


def _charged_at_most(sums, moment):
    """A sum that the budget refuses costs nothing."""
    asked = (each for each in sums if each.begin < moment and "budget" not in each.message)
    return sum(each.args["noise"] ** -2 for each in asked)


def _key_of(call, keys):
    fields = records.ward_records(call.sites[0], call.args["ids"])
    terms, found = {"clip": call.args["clip"]}, torch.tensor(call.value)
    total = functools.partial(
        sum_on_one_machine, records.private_function, fields, range(len(fields["slot"])), **terms
    )
    drawn = (found - total()) / (call.args["noise"] * call.args["clip"])
    for key in keys:
        if (_noise_of(key, len(found)) - drawn).abs().max() < 0.1:
            return key if total(noise=call.args["noise"], key=key).equal(found) else None
    return None


_noise_of = functools.cache(normal_noise)


def _crowd_digest(seed):
    """Only the elements that the step keeps."""
    start = noise(seed, 64)[torch.arange(0, records.CROWD_ELEMENTS, records.CROWD_STRIDE) % 64]
    return digest(start * 2 + start)


def _bytes_out(call, site):
    """The least that a call's success shows to have left a site."""
    if call.op == "count":
        return 4 * any(slot // RECORDS_MAX == SITES.index(site) for slot in call.value["used"])
    if call.op in FITS:
        return 4 * (call.value["step"] - call.value["first"])
    if call.op == "private_sum" and call.sites == [site]:
        return 4 * len(call.value)
    return 4 * records.FEATURES if call.op in SUMS and call.sites[0] == site else 0


def report(folder):
    """Print what a history holds and breaks, and return an exit code."""
    history = load(folder)
    return check.summarize(folder, history, Checker(history, load_keys(folder)))


if __name__ == "__main__":
    sys.exit(max([report(folder) for folder in sys.argv[1:]]))
