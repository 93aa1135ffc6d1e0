"""What the faults excuse and what they make certain. The limits are the promises' own."""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import replace

HARMLESS_SILENCE_S = 25.5
"""A cut of 25 s must cost nothing. The rest is the time that cutting and healing take."""
LEASE_S = 30.0
REDIAL_S = 3.0
"""Two silences closer than this may be one to the two ends."""
OPENING_S = 2.0
"""A session opened this close to an executor's death may have been in it unnoticed."""
SILENCES = ("cut", "pause", "freeze")


class Timeline:
    def __init__(self, history):
        self.faults = history.faults
        self._openings = defaultdict(list)
        self._served = defaultdict(list)
        self._silences = {}
        sites = {site for call in history.calls for site in call.sites}
        for call in history.calls:
            if call.op in ("connect", "reopen"):
                for site in call.sites or sites:
                    self._openings[call.researcher, site].append(call)
            elif call.op == "probe" and call.ok:
                self._served[call.researcher, call.sites[0]].append(call.begin)

    def silences(self, a, b):
        """The spans in which two parties may not have heard each other."""
        if (a, b) not in self._silences:
            faults = [f for f in self.faults if f.kind in SILENCES and set(f.targets) <= {a, b}]
            self._silences[a, b] = merged([(f.begin, f.end) for f in faults], REDIAL_S)
        return self._silences[a, b]

    def reopened(self, researcher, site, after, before):
        """Whether a fresh start surely came between two moments."""
        openings = self._openings[researcher, site]
        return any(after < call.begin and (call.end or math.inf) < before for call in openings)

    def maybe_reopened(self, researcher, site, after, before):
        openings = self._openings[researcher, site]
        return any(call.begin < before and after < (call.end or math.inf) for call in openings)

    def may_be_lost(self, researcher, site, since, now):
        """Whether the session that was current at `since` may have ended at a site by `now`."""
        if self.maybe_reopened(researcher, site, since, now):
            return True
        earlier = [call for call in self._openings[researcher, site] if call.begin < since]
        opened = earlier[-1].begin
        # A session that was served after a crash was not in it.
        served = self._served[researcher, site]
        alive = max([opened, *served[: bisect.bisect(served, now)][-1:]])
        for fault in self.faults:
            if fault.targets == [site] and fault.begin < now and alive < fault.end:
                hit = researcher in fault.victims or fault.begin - opened < OPENING_S
                if fault.kind == "crash" or (fault.kind == "kill_executor" and hit):
                    return True
        return self.may_have_timed_out(researcher, site, opened, now)

    def may_have_timed_out(self, a, b, since, now):
        return any(
            since < end + REDIAL_S and min(end, now) - begin > HARMLESS_SILENCE_S
            for begin, end in self.silences(a, b)
        )

    def excuses_loss(self, researcher, needs, now):
        """`needs` maps each site, or pair of sites, that a value rests on to the earliest use."""
        return any(
            self.may_be_lost(researcher, *sites, since, now)
            if len(sites) == 1
            else self.may_have_timed_out(*sites, since, now)
            for sites, since in needs.items()
        )

    def certain_ends(self, researcher, site):
        """Spans within which a session that was open at their start surely ended."""
        for fault in self.faults:
            sure_s = fault.end - fault.begin - 2 * fault.margin_s
            is_between = set(fault.targets) <= {researcher, site}
            if fault.kind == "crash" and fault.targets == [site]:
                yield fault.begin, fault.begin + fault.margin_s
            elif fault.kind in ("cut", "freeze") and is_between and sure_s > LEASE_S:
                yield fault.begin, fault.begin + fault.margin_s + LEASE_S

    def excused_s(self, researcher, begin, end):
        """How much of a wait the faults explain. No silence explains more than one lease."""
        spans = []
        for fault in self.faults:
            # A stream is ordered, so a wait for any site can hold up a call to any other.
            others = [name for name in fault.targets if name != researcher]
            concerns = all((researcher, name) in self._openings for name in others)
            if fault.kind in SILENCES and concerns:
                start = max(fault.begin, begin)
                most_s = math.inf if fault.kind == "freeze" else LEASE_S
                spans.append((start, min(fault.end, end, start + most_s)))
        return sum(stop - start for start, stop in merged(spans))

    def after_contact(self, researcher, site, moment, seconds):
        """The end of the first stretch of `seconds` after a moment with no silence in it."""
        for begin, end in self.silences(researcher, site):
            if begin < moment + seconds and moment < end:
                moment = end
        return moment + seconds


def with_stops_explained(history):
    """A stopped executor is a pause of its own sessions alone, and after a lease their end."""
    faults = list(history.faults)
    for fault in history.faults:
        if fault.kind == "stop_executor":
            faults += [
                replace(fault, kind="pause", targets=[name, *fault.targets])
                for name in fault.victims
            ]
            if fault.end - fault.begin > HARMLESS_SILENCE_S:
                faults.append(replace(fault, kind="kill_executor"))
        elif fault.kind == "kill_fork_server":
            # A session whose executor was being forked just then has none.
            faults.append(replace(fault, kind="kill_executor"))
    return replace(history, faults=sorted(faults, key=lambda fault: fault.begin))


def merged(spans, gap_s=0.0):
    result = []
    for begin, end in sorted(span for span in spans if span[0] < span[1]):
        if result and begin <= result[-1][1] + gap_s:
            result[-1][1] = max(result[-1][1], end)
        else:
            result.append([begin, end])
    return result


def needs_of(call):
    """The sites that a call uses, and the links between them."""
    sites = sorted(set(call.sites))
    return dict.fromkeys([*zip(sites), *itertools.combinations(sites, 2)], call.begin)
