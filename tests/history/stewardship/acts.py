"""What the stewards' acts make certain and what they make possible. An act that raised or never
returned may take effect at any later time.
"""

import math
from collections import defaultdict

from tests.history.stewardship.records import FIRST_RECORDS

LIMITS = {"revoke": "grant", "block": "unblock", "stop": "resume"}
"""Each act that narrows access, and the act that undoes it."""
CACHED_S = 0.5
"""How long a site may go on refusing after a limit is lifted."""


class Acts:
    def __init__(self, history):
        self._calls = defaultdict(list)
        for call in history.calls:
            if call.researcher.startswith("steward-"):
                self._calls[call.sites[0], call.op].append(call)

    def of(self, site, op, name=None):
        return [each for each in self._calls[site, op] if name in (None, each.args.get("name"))]

    def is_surely_limited(self, site, limit, name, begin, end):
        """Throughout a span."""
        lifts = self.of(site, LIMITS[limit], name)
        return any(
            act.ok and act.end < begin and not any(act.end < each.begin < end for each in lifts)
            for act in self.of(site, limit, name)
        )

    def may_be_limited(self, site, limit, name, begin, end):
        """At any time in a span."""
        lifts = [each for each in self.of(site, LIMITS[limit], name) if each.ok]
        return any(
            act.begin < end
            and not any(act.begin < each.begin and each.end + CACHED_S < begin for each in lifts)
            for act in self.of(site, limit, name)
        )

    def surely(self, site, op, before):
        """The ids of the appends or withdrawals that were acknowledged by then."""
        acts = (act for act in self.of(site, op) if act.ok and act.end < before)
        return self._ids(op, acts)

    def possibly(self, site, op, before):
        return self._ids(op, (act for act in self.of(site, op) if act.begin < before))

    def _ids(self, op, acts):
        first = range(FIRST_RECORDS if op == "append" else 0)
        return {*first, *(each for act in acts for each in act.args["ids"])}

    def may_have_withdrawn(self, site, begin, end, ids=None):
        """A withdrawal that was cut short is finished by the next, or by the site's next start."""
        return any(
            act.begin < end and begin < (act.end if act.ok else math.inf)
            for act in self.of(site, "withdraw")
            if ids is None or set(ids) & set(act.args["ids"])
        )
