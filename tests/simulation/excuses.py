"""Which errors the injected faults justify. It reads nothing of the system under test.

A resource is a site, a client, a stream, or the pair of names at the ends of a link. A value
depends on resources, each since some time. An error on it is excused only by a lethal fault on
one of them that was not over by that time.
"""

SURVIVABLE_S = 25.0
RECOVERY_S = 2.0
"""Outages closer together than this count as one, since no renewal need pass between them."""


def pair(one, other):
    return frozenset((one, other))


def merged(*dependencies):
    result = {}
    for each in dependencies:
        for resource, since in each.items():
            result[resource] = min(since, result.get(resource, since))
    return result


class Excuses:
    def __init__(self):
        self._lethal_until = {}
        self._chain = set()
        self._chain_start = self._chain_end = float("-inf")

    def lose(self, resources, until):
        for resource in resources:
            self._lethal_until[resource] = max(until, self._lethal_until.get(resource, until))

    def outage(self, resource, start, end):
        if start > self._chain_end + RECOVERY_S:
            self._chain, self._chain_start = set(), start
        self._chain.add(resource)
        self._chain_end = max(self._chain_end, end)
        if self._chain_end > self._chain_start + SURVIVABLE_S:
            self.lose(self._chain, self._chain_end)

    def excuse(self, dependencies):
        return any(
            since <= self._lethal_until.get(resource, float("-inf")) + RECOVERY_S
            for resource, since in dependencies.items()
        )
