"""A researcher who works while stewards act, and writes down each call. It judges nothing.

Every call carries `since`, the time from which a fault or a steward's act can explain its error.
"""

import argparse
import faulthandler
import json
import random
import signal
import threading
import time

import torch
import torch.nn.functional as F

import farpoint as fp
from tests.history.programs import digest, noise
from tests.history.stewardship import records
from tests.history.stewardship.calls import Recorder
from tests.history.stewardship.records import BATCH, COHORT, CROWD, SITES, WARD
from tests.training import one_machine

RETRY_S = 0.3
FIT_STEPS, RUN_STEPS = 12, 60


class Researcher(Recorder):
    def __init__(self, folder, name, thread, profile, seed):
        super().__init__(folder, name, thread)
        self.random = random.Random(f"{seed}/{name}/{thread}")
        self.since = time.time()
        self.session = fp.connect(profile)
        self.forget()

    def run(self):
        while not self.is_stopped:
            self.work(self.random.choice(SITES))
        self.call("close", list(SITES), self.session.close)

    def attempt(self, op, sites, function, **args):
        return self.call(op, sites, function, since=self.since, **args)

    def start_afresh(self):
        time.sleep(RETRY_S)
        self.forget()
        self.since = time.time()
        for site in SITES:
            self.attempt("reopen", [site], lambda site=site: self.session.reopen(site).name)

    def forget(self):
        self.opened = {}

    def open(self, site, how):
        def open_():
            found = self.session.sites[site].datasets().get(WARD)
            if not found:
                raise fp.AccessDenied("it is not listed")
            data = getattr(self.session.sites[site], how)(WARD, found.revision)
            self.opened[site] = data, records.ids_in(found.record_ids)
            return found.record_ids

        if site not in self.opened or self.random.random() < 0.03:
            self.attempt("open", [site], open_)
        return site in self.opened


class Analyst(Researcher):
    """Sums records in many ways, and keeps some in pointers, shares and saves for later."""

    SAVE = "kept"

    def __init__(self, *arguments):
        self.saved, self.python_calls = {}, []
        super().__init__(*arguments)

    def forget(self):
        super().forget()
        self.kept = {}
        self.ways = {
            "direct": lambda scans, rows: scans[rows].sum(0),
            "whole": lambda scans, rows: scans.sum(0),
            "skipped": fp.plan(lambda scans, rows: scans[rows].sum(0)),
            "matched": fp.plan(self.counted_total),
            "moved": self.moved_total,
        }

    def counted_total(self, scans, rows):
        self.python_calls.append(len(rows))
        return scans[rows].sum(0)

    def moved_total(self, scans, rows):
        (other,) = (each for each in self.session.sites.values() if each.device != scans.device)
        return scans[rows].sum(0).to(other.device)

    def work(self, site):
        if self.open(site, "dataset"):
            self.random.choices([self.total, self.keep, self.recall], [6, 2, 1])[0](site)
        if self.error:
            self.try_what_is_left(site)
            self.start_afresh()

    def try_what_is_left(self, site):
        """The pause lets the steward's act return, after which its effect is certain."""
        time.sleep(RETRY_S)
        for way in ("pointer", "share", "save"):
            self.recall(site, way)
        for _ in range(4 * (site in self.opened)):
            self.total(site)

    def choose(self, site, count):
        data, ids = self.opened[site]
        rows = self.random.sample(range(len(ids)), count)
        return data["scans"], torch.tensor(rows), [ids[row] for row in rows]

    def total(self, site):
        way = self.random.choice(list(self.ways))
        scans, rows, ids = self.choose(site, 48)
        ids = self.opened[site][1] if way == "whole" else ids
        sites = sorted(SITES, key=lambda each: each != site) if way == "moved" else [site]
        function = self.ways[way]

        def total():
            before = [getattr(function, count, 0) for count in ("replays", "skips")]
            value = digest(function(scans, rows).cpu())
            after = [getattr(function, count, 0) for count in ("replays", "skips")]
            return {"digest": value, "replays": after[0] - before[0], "skips": after[1] - before[1]}

        self.attempt("total", sites, total, ids=ids, way=way)

    def keep(self, site, way=None, count=64):
        way = way or self.random.choice(["pointer", "share", "save"])
        scans, rows, ids = self.choose(site, count)
        table, made = self.saved if way == "save" else self.kept, time.time()
        table.pop((site, way), None)

        def keep():
            copy = scans[rows]
            if way == "save":
                self.session.sites[site].save(self.SAVE, {"scans": copy}, overwrite=True)
            handle = fp.share(copy, lifetime_s=20) if way == "share" else copy
            table[site, way] = None if way == "save" else handle, ids, made

        self.attempt("keep", [site], keep, ids=ids, way=way)

    def recall(self, site, way=None):
        way = way or self.random.choice(["pointer", "share", "save"])
        found = (self.saved if way == "save" else self.kept).get((site, way))
        if not found or (way == "share" and time.time() > found[2] + 10):
            return
        handle, ids, made = found

        def recall():
            if way == "save":
                copy = self.session.sites[site].dataset(self.SAVE)["scans"]
            else:
                copy = self.session.adopt(handle) if way == "share" else handle
            return {"digest": digest(copy.sum(0).cpu())}

        self.attempt("recall", [site], recall, ids=ids, way=way, made=made)
        if way == "share":
            del self.kept[site, way]
        elif way == "save" and self.error is fp.ObjectLost and self.random.random() < 0.3:
            del self.saved[site, way]


class Copier(Analyst):
    """Saves records all the time, so that withdrawals meet saves at every stage."""

    SAVE = "copy"

    def work(self, site):
        if self.open(site, "dataset"):
            self.keep(site, "save", self.random.choice([16, len(self.opened[site][1])]))
        if self.error:
            self.start_afresh()
        self.recall(self.random.choice(SITES), "save")


class Spender(Researcher):
    """Takes private sums. Each has the first row, so each is a pass of its own."""

    def forget(self):
        super().forget()
        self.planned = fp.plan(_private_total)

    def work(self, site):
        if self.open(site, "private"):
            data, ids = self.opened[site]
            rows = [0, *self.random.sample(range(1, len(ids)), 40)]
            terms = {"clip": self.random.choice([1.0, 20.0]), "noise": self.random.uniform(3, 6)}

            function = self.random.choice([_private_total, self.planned])
            if function is self.planned:
                terms = {"clip": 1.0, "noise": 4.0}

            def total():
                return function(data, torch.tensor(rows), **terms).tolist()

            self.attempt("private_sum", [site], total, ids=[ids[row] for row in rows], **terms)
            if self.error is fp.ReleaseRefused:
                time.sleep(RETRY_S)
                return
        if self.error:
            self.start_afresh()


def _private_total(data, rows, clip, noise):
    # The operations around the sum change no bit, and give a plan something to match.
    return data.sum(records.private_function, rows, clip=clip, noise=noise).neg().neg()


class Training(Researcher):
    """One run after another. A successor goes on from the checkpoint."""

    def forget(self):
        self.trainer = None

    def work(self, _):
        marker = self.folder / f"{self.name}.run"
        run = json.loads(marker.read_text()) if marker.exists() else 0
        at = ("researcher", "sites")[run % 2]
        name = f"{self.name}-{run}"
        saving = {"checkpoint": name if at == "sites" else self.folder / name, "checkpoint_at": at}

        def fit():
            self.trainer = self.trainer or self.make(seed=run, checkpoint_every=5, **saving)
            first = self.trainer.step
            return {"first": first, **self.fit(self.trainer), "step": self.trainer.step}

        found = self.attempt(self.OP, list(SITES), fit, run=run)
        if self.is_over(found):
            marker.with_suffix(".draft").write_text(json.dumps(run + 1))
            marker.with_suffix(".draft").replace(marker)
            self.forget()
        if self.error:
            self.after_error()

    def is_over(self, found):
        return found and found["step"] >= RUN_STEPS

    def after_error(self):
        self.start_afresh()

    def advance(self, trainer):
        trainer.fit(min((trainer.step // FIT_STEPS + 1) * FIT_STEPS, RUN_STEPS), progress=False)


class Learner(Training):
    OP = "fit"

    def make(self, **settings):
        return fp.Trainer(
            self.session,
            one_machine.network(),
            COHORT,
            rows={site: range(one_machine.RECORDS[site]) for site in SITES},
            loss=one_machine.loss,
            optimizer=one_machine.adamw,
            scheduler=one_machine.cosine,
            batch_size=one_machine.BATCH,
            **records.averaging_of(settings["seed"]),
            **settings,
        )

    def fit(self, trainer):
        self.advance(trainer)
        return {"digests": [digest(each) for each in trainer.model().state_dict().values()]}


class Counter(Training):
    """Its weights count how often each record has been trained on."""

    OP = "count"
    has_retried = False

    def make(self, **settings):
        model = torch.nn.Linear(records.SLOTS, 1, bias=False)
        torch.nn.init.zeros_(model.weight)
        return fp.Trainer(
            self.session,
            model,
            WARD,
            loss=lambda model, batch: -model(batch["marks"].float()).mean(),
            optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=BATCH * len(SITES)),
            batch_size=BATCH,
            weighting="equal",
            on_site_loss=("raise", "continue")[settings["seed"] // 2 % 2],
            **settings,
        )

    def fit(self, trainer):
        before = trainer.model().weight.detach()[0]
        self.advance(trainer)
        after, self.has_retried = trainer.model().weight.detach()[0], False
        # A run has fewer uses than slots, so the least weight has only what every weight has.
        used = (after - after.min() > before - before.min()).nonzero()[:, 0].tolist()
        uses = after.double().sum().item() / (records.SLOTS + 1)
        return {"used": used, "uses": uses, "events": len(trainer.events)}

    def after_error(self):
        """After a withdrawal, the same Trainer goes on with the records that are left."""
        self.has_retried = self.error is fp.ObjectLost and not self.has_retried
        if not self.has_retried:
            self.start_afresh()


class PrivateLearner(Training):
    OP = "private_fit"
    refusals = 0

    def make(self, **settings):
        return fp.Trainer(
            self.session,
            torch.nn.Linear(records.FEATURES, 2),
            WARD,
            loss=lambda model, batch: F.cross_entropy(model(batch["scans"]), batch["slot"] % 2),
            optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=0.1),
            privacy=fp.Privacy(epsilon=records.RUN_EPSILON, passes=4, clip=1, evaluations=0),
            batch_size=128,
            **settings,
        )

    def fit(self, trainer):
        trainer.fit(progress=False)
        return {}

    def is_over(self, found):
        """A run whose last pass was cut short is refused for good."""
        self.refusals = self.refusals + 1 if self.error is fp.ReleaseRefused else 0
        return found or (self.refusals and self.refusals % 3 == 0)


class CrowdMember(Researcher):
    """Its steps are within its own quota, and together they are more than a site holds."""

    def forget(self):
        self.planned = fp.plan(records.crowd_step)

    def work(self, _):
        site, seed = SITES[0], self.random.getrandbits(31)
        step = self.random.choice([records.crowd_step, self.planned])

        def crowd():
            start = noise(seed, 64).to(self.session.sites[site].device)
            return digest(step(start.repeat(records.CROWD_ELEMENTS // 64)).cpu())

        self.attempt("crowd", [site], crowd, seed=seed)
        if self.error:
            self.start_afresh()
        time.sleep(self.random.uniform(0, 0.1))


PROGRAMS = {
    "analyst": [Analyst, Copier],
    "counter": [Counter],
    "learner": [Learner],
    "spender": [Spender, Spender],
    "private-learner": [PrivateLearner],
    **dict.fromkeys(CROWD, (CrowdMember, CrowdMember)),
}
"""A researcher's threads. Each has a session of its own."""


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="the history's folder")
    parser.add_argument("name", choices=PROGRAMS)
    parser.add_argument("profile")
    parser.add_argument("--seed", default="0")
    options = parser.parse_args()
    torch.set_num_threads(1)
    faulthandler.register(signal.SIGUSR1)
    researchers = [
        program(options.folder, options.name, thread, options.profile, options.seed)
        for thread, program in enumerate(PROGRAMS[options.name])
    ]
    threads = [threading.Thread(target=each.run) for each in researchers[1:]]
    for thread in threads:
        thread.start()
    researchers[0].run()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main()
