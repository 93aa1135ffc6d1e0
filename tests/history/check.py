"""Checks a recorded history against each promise. It never imports Farpoint."""

import bisect
import itertools
import math
import sys
from collections import Counter, defaultdict
from typing import NamedTuple

from tests.history import reference
from tests.history.history import load
from tests.history.programs import BALLAST_BYTES
from tests.history.timeline import LEASE_S, Timeline, with_stops_explained

RECLAIM_S = 5.0
PROMPT_S = 15.0
"""The longest that a call may take beyond what silences explain. It allows for a busy machine."""
REPORT_LAG_S = 2.0
"""How old a site's report of its memory may be."""
LOSSES = ("ObjectLost", "LeaseExpired", "SiteUnreachable")
READS = ("fetch", "collect", "save", "share")
ANSWERED = ("fetch", "save", "share", "adopt", "probe", "load", "delete", "ballast")
"""The steps that cannot succeed without an answer from their one site."""
FAILED_DISKS = {
    "full_disk": ("File too large", "disk I/O error"),
    "unmount": ("mount its disk",),
}
"""How the system, SQLite and the site put each fault."""
SHOWN_MAX = 5


class Violation(NamedTuple):
    rule: str
    text: str


class Checker:
    """Each rule yields the violations that it finds, and counts the cases that it judged."""

    def __init__(self, history, owed=None):
        self.history = history = with_stops_explained(history)
        self.timeline = Timeline(history)
        self.owed = owed or reference.replay(history, self.timeline)
        self.judged = Counter()
        self._deaths = {f.targets[0]: f for f in history.faults if f.kind == "kill_client"}
        self._samples = defaultdict(list)
        for sample in history.samples:
            self._samples[sample.site].append(sample)

    def violations(self):
        rules = (
            self.right_values, self.justified_errors, self.durable_saves, self.memory,
            self.cleanup, self.final_expiry, self.scans_stay, self.nothing_hangs,
        )  # fmt: skip
        return [Violation(rule.__name__, text) for rule in rules for text in rule()]

    def calls(self, *ops):
        return (call for call in self.history.calls if call.op in ops)

    def right_values(self):
        """Promises 1 and 5: the reference runs plans op by op."""
        for call in self.calls("replay", "train"):
            self.judged[f"plans matched in {call.op}"] += call.replays - call.skips
            self.judged[f"plans skipped in {call.op}"] += call.skips
        for call in self.calls(*READS):
            owed = self.owed[call.id]
            self.judged["poisoned reads"] += bool(owed.fate.must_fail)
            if call.ok and owed.fate.must_fail:
                yield f"succeeded, though {owed.fate.must_fail}: {call}"
            elif call.ok and call.op in ("fetch", "collect"):
                self.judged["values"] += 1
                if call.value != owed.value:
                    yield f"one machine gives {owed.value}: {call}"

    def justified_errors(self):
        """Promise 2: a lost object shows as an error that no fault explains."""
        provoked = set()
        for call in self.history.calls:
            if call.op in ("fail", "fail_write"):
                provoked.add((call.researcher, "OperationFailed"))
            elif _found_nothing(call):
                # Another thread's `synchronize` may see it before this thread does.
                provoked.add((call.researcher, "AccessDenied"))
            elif call.op == "steal":
                provoked.add((call.researcher, "ReleaseRefused"))
        for call in self.history.calls:
            if call.error:
                self.judged["losses" if call.error in LOSSES else "other errors"] += 1
                if not self._is_justified(call, provoked):
                    yield f"nothing explains {call}"

    def _is_justified(self, call, provoked):
        owed = self.owed[call.id]
        if self._met_a_failed_disk(call):
            return True
        if call.op == "synchronize":
            # It reports on all earlier work, which other threads may have issued meanwhile.
            since = next(c.begin for c in self.calls("connect") if c.researcher == call.researcher)
            needs = dict.fromkeys(owed.fate.needs, since + 1e-3)
            if call.error not in LOSSES:
                return (call.researcher, call.error) in provoked
            return self.timeline.excuses_loss(call.researcher, needs, call.end)
        if call.error in LOSSES:
            if call.op == "adopt" and self._share_may_be_gone(owed.value, call.end):
                return True
            return self.timeline.excuses_loss(call.researcher, owed.fate.needs, call.end)
        return {
            "OperationFailed": owed.fate.may_fail,
            "ReleaseRefused": call.op == "steal",
            "AccessDenied": _found_nothing(call),
        }.get(call.error, False)

    def _met_a_failed_disk(self, call):
        """The error must name the cause. Poison carries it to later calls, and to other sites."""
        faults = [fault for fault in self.history.faults if fault.begin < call.end]
        if "No such file or directory" in call.message:
            # The store went in the middle of this call, or of one that it reports on.
            away = (fault for fault in faults if fault.kind == "unmount")
            return any(call.begin < fault.end or call.op == "synchronize" for fault in away)
        return any(words in call.message for f in faults for words in FAILED_DISKS.get(f.kind, ()))

    def _share_may_be_gone(self, sharing, now):
        crashes = (f for f in self.history.faults if f.kind == "crash")
        return now - sharing.begin > sharing.args["lifetime_s"] or any(
            f.targets == sharing.sites and sharing.begin < f.end and f.begin < now for f in crashes
        )

    def durable_saves(self):
        """Promise 3. A dataset's writes are issued one after another, and any thread may read it.

        That holds for a dead writer and its successor too.
        """
        datasets = defaultdict(list)
        for call in self.calls("save", "delete", "load"):
            datasets[call.sites[0], call.args["name"]].append(call)
            # It is a loss by its class, but none of these faults may damage a dataset.
            if "damaged" in call.message:
                yield f"found damage: {call}"
        for calls in datasets.values():
            yield from self._one_dataset(calls)

    def _one_dataset(self, calls):
        versions = [(-math.inf, None)]
        """When each was sent, and its digests. None is the dataset's absence."""
        known = []
        """From when on each version, or a later one, must be what a read finds."""
        for call in calls:
            refused = call.error and call.error not in LOSSES and not _found_nothing(call)
            if call.op != "load" and (not refused or "not confirmed" in call.message):
                versions.append((call.begin, self.owed[call.id].value))
                if call.ok:
                    self.judged["acknowledged writes"] += 1
                    known.append((call.end, len(versions) - 1))
        for call in calls:
            if not _found_nothing(call) and not (call.op == "load" and call.ok):
                continue
            self.judged["dataset reads"] += 1
            # A delete that finds nothing must not count itself as the reason.
            sent_by = call.end if call.op == "load" else call.begin
            oldest = max((number for since, number in known if since < call.begin), default=0)
            matches = [
                number
                for number, (sent, content) in enumerate(versions)
                if sent < sent_by and content == call.value
            ]
            if fresh := [number for number in matches if number >= oldest]:
                known.append((call.end, fresh[0]))
            elif matches:
                yield f"found version {matches[-1]}, but {oldest} was acknowledged or read: {call}"
            else:
                yield f"found what no save wrote as a whole: {call}"

    def held(self, researcher, site, begin, end):
        """The researcher's sessions in each sample that lies wholly inside a span."""
        samples = self._samples[site]
        first = bisect.bisect(samples, begin, key=lambda sample: sample.begin)
        for sample in samples[first:]:
            if sample.end > end:
                break
            yield sample, [each for each in sample.sessions if each[0] == researcher]

    def memory(self):
        """Promises 2 and 4 under load: ballast stays while it is held, and goes when dropped."""
        drops = {
            (call.researcher, name): call
            for call in self.calls("drop")
            for name in call.args["names"]
            if call.thread == 0
        }
        ballasts = defaultdict(list)
        for call in self.calls("ballast"):
            ballasts[call.researcher, call.sites[0]].append(call)
        for (researcher, _), calls in ballasts.items():
            for call, following in zip(calls, [*calls[1:], None], strict=True):
                drop = drops.get((researcher, call.outs[0])) if call.ok else call
                if call.ok:
                    yield from self._stays(call, drop)
                if drop and drop.end:
                    yield from self._goes(call, drop, following.begin if following else math.inf)

    def _stays(self, call, drop):
        researcher, site = call.researcher, call.sites[0]
        ends = [each.begin for each in (drop, self._deaths.get(researcher)) if each]
        span = call.end + REPORT_LAG_S, min(ends, default=math.inf)
        for sample, sessions in self.held(researcher, site, *span):
            if self.timeline.may_be_lost(researcher, site, call.begin, sample.end):
                return
            self.judged["samples of held memory"] += 1
            if sum(size for _, _, size in sessions) < BALLAST_BYTES:
                yield f"freed early: {sample} lacks {call}"
                return

    def _goes(self, call, drop, until):
        researcher, site = call.researcher, call.sites[0]
        deadline = self.timeline.after_contact(researcher, site, drop.end, RECLAIM_S)
        death = self._deaths.get(researcher)
        if death and death.begin < deadline:
            return
        for sample, sessions in self.held(researcher, site, deadline, until):
            self.judged["samples after a drop"] += 1
            if any(size >= BALLAST_BYTES for _, _, size in sessions):
                yield f"kept {sample.begin - drop.end:.1f} s after its drop: {sample} has {call}"
                return

    def cleanup(self):
        """Promise 4: idle, closed, dead and cut-off clients."""
        for researcher, site, begin, end, what in self._vacancies():
            for sample, sessions in self.held(researcher, site, begin, end):
                self.judged[f"samples of {what} clients"] += 1
                if any(each[1:] != [0, 0] for each in sessions) if what == "idle" else sessions:
                    yield f"{what} {researcher} stays {sample.begin - begin:.1f} s late: {sample}"
                    break
        for samples in self._samples.values():
            if samples[-1].parked_bytes:
                yield f"transfers were left behind: {samples[-1]}"

    def _vacancies(self):
        connects = list(self.calls("connect"))

        def next_connect(researcher, after):
            later = (c.begin for c in connects if c.researcher == researcher and c.begin > after)
            return min(later, default=math.inf)

        for site in self._samples:
            for call in self.calls("idle", "close"):
                if call.ok:
                    name, idle = call.researcher, call.op == "idle"
                    begin = self.timeline.after_contact(name, site, call.begin, RECLAIM_S)
                    end = call.end if idle else next_connect(name, call.end)
                    yield name, site, begin, end, "idle" if idle else "closed"
            for name in {call.researcher for call in connects}:
                for fault in self.history.faults:
                    if set(fault.targets) <= {name, site}:
                        begin = self._awake(name, site, fault.begin + fault.margin_s + LEASE_S)
                        if fault.kind == "kill_client":
                            yield name, site, begin, next_connect(name, fault.end), "dead"
                        elif fault.kind in ("cut", "freeze"):
                            yield name, site, begin, fault.end - fault.margin_s - 0.5, "cut-off"

    def _awake(self, name, site, deadline):
        """A paused site reclaims nothing, so its deadline moves to just after the pause."""
        for fault in self.history.faults:
            paused = fault.kind == "pause" and fault.targets in ([site], [name, site])
            if paused and fault.begin < deadline < fault.end + REPORT_LAG_S:
                deadline = fault.end + REPORT_LAG_S
        return deadline

    def final_expiry(self):
        """Promise 4: once a session has ended at a site, nothing works there until a reopen."""
        streams = defaultdict(list)
        for call in self.calls(*ANSWERED):
            streams[call.researcher, call.sites[0]].append(call)
        for (researcher, site), calls in streams.items():
            ends = [(c.begin, c.end) for c in calls if c.op == "probe" and c.error in LOSSES]
            served = [call for call in calls if call.ok]
            for begin, end in self.timeline.certain_ends(researcher, site):
                if before := [call.begin for call in served if call.end < begin]:
                    ends.append((before[-1], end))
            for was_open, ended in ends:
                self.judged["ended sessions"] += 1
                call = next((call for call in served if call.begin > ended), None)
                if call and not self.timeline.maybe_reopened(researcher, site, was_open, call.end):
                    yield f"served after its session ended at {ended}: {call}"

    def scans_stay(self):
        """Promise 6."""
        for call in self.calls("steal"):
            self.judged["attempts on scans"] += 1
            if call.ok:
                yield f"released: {call}"

    def nothing_hangs(self):
        for call in self.history.calls:
            death = self._deaths.get(call.researcher)
            end = call.end or (death.end if death and call.begin < death.end else None)
            if end is None:
                yield f"never returned: {call}"
            elif call.op != "idle" and end - call.begin > PROMPT_S:
                self.judged["long waits"] += 1
                excused_s = self.timeline.excused_s(call.researcher, call.begin, end)
                if end - call.begin - excused_s > PROMPT_S:
                    yield f"took {end - call.begin:.1f} s, {excused_s:.1f} s in silence: {call}"
        closed = {call.researcher for call in self.calls("idle")}
        for name in {call.researcher for call in self.history.calls} - closed - set(self._deaths):
            yield f"{name} never finished its program: see its log"


def _found_nothing(call):
    return call.op in ("load", "delete") and call.error == "AccessDenied"


def report(folder):
    """Print what a history holds and breaks, and return an exit code."""
    history = load(folder)
    return summarize(folder, history, Checker(history))


def summarize(folder, history, checker):
    violations = checker.violations()
    lines = [f"{folder}: {len(history.calls)} calls, {len(history.samples)} samples"]
    for title, counts in (
        ("calls", Counter(call.op for call in history.calls)),
        ("faults", Counter(fault.kind for fault in history.faults)),
        ("judged", checker.judged),
        ("violations", Counter(violation.rule for violation in violations)),
    ):
        listed = ", ".join(f"{count} {name}" for name, count in counts.most_common())
        lines.append(f"  {title}: {listed or 'none'}")
    for rule, found in itertools.groupby(violations, lambda violation: violation.rule):
        lines += [f"  {rule}: {each.text}" for each in itertools.islice(found, SHOWN_MAX)]
    print("\n".join(lines), flush=True)
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(max([report(folder) for folder in sys.argv[1:]]))
