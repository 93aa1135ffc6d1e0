"""One site's steward, who changes records and access at random and writes down each act.

It can be killed and started again at any time. It runs until the history has a file named `stop`.
"""

import argparse
import contextlib
import random
import time
from collections import Counter

import torch

from farpoint.config import load_site_config
from farpoint.site.policy.steward import Steward
from tests.history.stewardship import records
from tests.history.stewardship.calls import Recorder
from tests.history.stewardship.records import BYSTANDERS, COHORT, ROLES, WARD

ACTS = {
    "append": 3, "append_to_cohort": 1, "withdraw": 1.2, "revoke": 1.5, "block": 0.7,
    "stop": 0.3, "raise_budget": 1, "toggle_bystander": 3, "look": 3,
}  # fmt: skip
EPSILON_FIRST, EPSILON_A_SECOND, EPSILON_AMPLE = 8.0, 0.1, 400.0
"""The spender's budget grows more slowly than it is spent, so it runs out again and again."""
ERASURE_PATIENCE_S = 5.0
"""A store that came back old is brought up to date in the background."""


class Acts:
    def __init__(self, config, folder, seed):
        self.config, self.site = config, config.name
        self.recorder = Recorder(folder, f"steward-{self.site}")
        self.random = random.Random(f"{seed}/{self.site}")
        self.steward = Steward(config)

    def call(self, op, function, **args):
        return self.recorder.call(op, [self.site], function, **args)

    def set_up(self):
        (self.recorder.folder / f"{self.site}.began").write_text(str(time.time()))
        self.steward.add_dataset(
            WARD, records.ward_records(self.site, range(records.FIRST_RECORDS))
        )
        self.steward.add_dataset(COHORT, records.cohort_records(self.site))
        self.steward.set_cap(WARD, 10_000)
        for name in (*ROLES, *BYSTANDERS):
            self.grant(name)

    def run(self, gap_s):
        self.take_over()
        while not self.recorder.is_stopped:
            time.sleep(self.random.uniform(0, 2 * gap_s))
            (act,) = self.random.choices(list(ACTS), list(ACTS.values()))
            getattr(self, act)()

    def take_over(self):
        """Look first, and then undo the limits that a killed steward left."""
        terms = self.look()
        for name in set(ROLES) - set(terms["granted"]):
            self.grant(name)
        for name in terms["blocked"]:
            self.unblock(name)
        if terms["stopped"]:
            self.resume()

    def finish(self):
        self.take_over()
        self.search(self.ward().withdrawn, is_last=True)

    def ward(self):
        return self.steward.import_named(WARD).records

    def pause(self):
        time.sleep(self.random.uniform(0.2, 1))

    def append(self):
        first = self.ward().added
        ids = range(first, min(first + self.random.randint(1, 8), records.RECORDS_MAX))
        if ids:
            fields = records.ward_records(self.site, ids)
            self.call("append", lambda: list(self.steward.append(WARD, fields)), ids=list(ids))

    def append_to_cohort(self):
        fields = records.cohort_records(self.site, self.random.randint(1, 8))
        self.call("append_to_cohort", lambda: list(self.steward.append(COHORT, fields)))

    def withdraw(self):
        ids = self.random.sample(records.ids_in(self.ward().ranges()), 3)
        self.call("withdraw", lambda: len(self.steward.withdraw(WARD, ids)), ids=ids)
        if not self.recorder.error:
            self.search(ids, is_last=False)

    def search(self, ids, is_last):
        scans = [records.scan_of(self.site, each)[:16].numpy().tobytes() for each in ids]

        def holders():
            for folder in (self.config.state, *self.config.stores):
                with contextlib.suppress(FileNotFoundError):
                    for path in folder.rglob("*"):
                        with contextlib.suppress(FileNotFoundError):
                            content = path.read_bytes() if path.is_file() else b""
                            if any(scan in content for scan in scans):
                                yield str(path)

        def patiently():
            deadline = time.monotonic() + ERASURE_PATIENCE_S
            at_once = later = list(holders())
            while later and time.monotonic() < deadline:
                time.sleep(0.2)
                later = list(holders())
            return {"at_once": at_once, "later": later}

        self.call("search", patiently, ids=list(ids), is_last=is_last)

    def grant(self, name):
        release, dataset = ROLES.get(name, ("aggregates", WARD))
        epsilon = EPSILON_AMPLE if release == "private" else None
        if name == "spender":
            began = float((self.recorder.folder / f"{self.site}.began").read_text())
            epsilon = EPSILON_FIRST + EPSILON_A_SECOND * (time.time() - began)

        def grant():
            self.steward.grant(dataset, name, release, epsilon=epsilon)

        self.call("grant", grant, name=name, epsilon=epsilon)

    def raise_budget(self):
        self.grant("spender")

    def revoke(self):
        name = self.random.choice(list(ROLES))
        self.call("revoke", lambda: self.steward.revoke(ROLES[name][1], name), name=name)
        self.pause()
        self.grant(name)

    def toggle_bystander(self):
        name = self.random.choice(BYSTANDERS)
        if name in self.terms()["granted"]:
            self.call("revoke", lambda: self.steward.revoke(WARD, name), name=name)
        else:
            self.grant(name)

    def block(self):
        name = self.random.choice(list(ROLES))
        self.call("block", lambda: self.steward.block(name), name=name)
        self.pause()
        self.unblock(name)

    def unblock(self, name):
        self.call("unblock", lambda: self.steward.unblock(name), name=name)

    def stop(self):
        self.call("stop", lambda: self.steward.stop_releases(True), name="")
        self.pause()
        self.resume()

    def resume(self):
        self.call("resume", lambda: self.steward.stop_releases(False), name="")

    def terms(self):
        grants = self.steward.grants
        return {
            "granted": [grant.researcher for grant in grants.list()],
            "blocked": sorted(grants.blocked()),
            "stopped": grants.releases_stopped(fresh=True),
            "spent": {name: self.steward.budgets.balance(WARD, name).spent for name in ROLES},
        }

    def audit(self):
        released = Counter()
        for entry in self.steward.audit.entries():
            if entry.event == "release":
                released[entry.researcher] += entry.size_bytes
        return {"bytes": released, "problem": self.steward.audit.verify().problem}

    def look(self):
        self.call("list", lambda: self.ward().ranges())
        found = self.call("audit", self.audit)
        if found and found["problem"]:
            self.call("accept_loss", self.steward.accept_audit_losses)
        return self.call("terms", self.terms)


def keep_noise_keys(config, folder):
    """Among the history's files, where neither a power loss nor an old folder takes them."""
    link = config.state / "noise-keys.jsonl"
    link.unlink(missing_ok=True)
    (keys := folder / f"{config.name}.keys").touch()
    link.symlink_to(keys)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="the history's folder")
    parser.add_argument("config", help="the site's settings")
    parser.add_argument("--seed", default="0")
    parser.add_argument("--gap", type=float, default=0.4, help="mean seconds between acts")
    parser.add_argument("--only", choices=["set_up", "finish"])
    options = parser.parse_args()
    torch.set_num_threads(1)
    acts = Acts(load_site_config(options.config), options.folder, options.seed)
    if options.only == "set_up":
        acts.set_up()
        keep_noise_keys(acts.config, acts.recorder.folder.resolve())
    elif options.only == "finish":
        acts.finish()
    else:
        acts.run(options.gap)


if __name__ == "__main__":
    main()
