"""Random faults. Each tells the world's excuses what it may justify."""

import functools

from tests.simulation import checkers
from tests.simulation.excuses import SURVIVABLE_S, pair
from tests.steward.old_folders import COMBINATIONS

_GIVEN_UP_S = 11.0
"""By then a caller has given up on a stalled connection, whatever TCP's backoff."""
_FAULTS_MAX = 4
"""A fifth hang-up on a stream that was never accepted is taken for a rejected certificate."""


class Faults:
    def __init__(self, world, rng, streams_of, folders_rng):
        """`streams_of(client)` gives the ids of all the streams that a client has had."""
        self.injected = []
        self._world, self._rng, self._streams_of = world, rng, streams_of
        self._paused_until = {}
        self._folders_rng = folders_rng
        self.kept_store = folders_rng.choice((1, 2))
        """Until the end it stays current, so that no save may be lost."""
        self.rolled_back = 0
        for site in world.sites.values():
            site.on_power_loss = lambda site=site: self._take_down(site, site.lose_power)
            site.on_disk_work = functools.partial(self._back_up, site)

    def schedule(self):
        """One fault, soon, so that it may land inside a wait or a kernel."""
        if len(self.injected) < _FAULTS_MAX:
            fault = self._rng.choices(list(_WEIGHTS), list(_WEIGHTS.values()))[0]
            delay_s = self._rng.choice((0.0, 0.1, 0.5)) * self._rng.random()
            self.injected.append(fault.__name__)
            self._world.expect_delay(delay_s)
            self._world.after(delay_s, lambda: self._inject(fault))

    def reset(self):
        one, other = self._link()
        self._outage(pair(one, other), 0)
        self._world.network.reset(one, other, self._rng.randrange(300))

    def cut(self):
        world, rng = self._world, self._rng
        (one, other), duration_s = self._link(), self._duration_s()
        # TCP doubles its wait, so its next retry may be as far off as the cut was long.
        backoff_s = rng.choice((0.0, duration_s)) * rng.random()
        world.cut(one, other, duration_s, one_way=rng.random() < 0.4, backoff_s=backoff_s)
        stalled_s = min(duration_s + backoff_s, max(duration_s, _GIVEN_UP_S))
        self._outage(pair(one, other), stalled_s)
        world.expect_delay(stalled_s)
        for client in world.clients:
            if duration_s > checkers.LEASE_RECLAIM_S and client.name in (one, other):
                self._expect_reclaim(client, [other if client.name == one else one])

    def pause(self):
        world, rng = self._world, self._rng
        process, duration_s = (
            rng.choice([*world.sites.values(), *world.clients]),
            self._duration_s(),
        )
        if self._paused_until.get(process.name, 0) < world.now:
            self._paused_until[process.name] = world.now + duration_s
            self._outage(process.name, duration_s)
            world.pause(process, duration_s, input_first=rng.random() < 0.5)

    def executor_pause(self):
        if executors := [each for each in self._site().executors if each.is_running]:
            executor, duration_s = self._rng.choice(executors), self._duration_s()
            self._world.stopped_s += duration_s
            self._world.pause(executor, duration_s)

    def thin_link(self):
        network, link = self._world.network, pair(*self._link())
        network.bytes_per_s[link] = self._rng.choice((4_000, 20_000))
        self._world.after(5 * self._rng.random(), lambda: network.bytes_per_s.pop(link, None))

    def long_kernel(self):
        durations = [self._duration_s()]
        self._site().kernel_s = lambda: durations.pop() if durations else 0.0

    def slow_disk(self):
        durations = [self._duration_s()]
        self._site().disk_s = lambda: durations.pop() if durations else 0.002

    def executor_crash(self):
        if executors := self._site().executors:
            self._rng.choice(executors).exit()

    def door_crash(self):
        site = self._site()
        self._take_down(site, site.crash)

    def shutdown(self):
        world, site = self._world, self._site()
        process, door = site.process, site.door

        def exit_when_done():
            world.excuses.lose([site.name], world.now + 0.25)
            world.expect_delay(0.25)
            if not door.pool.workers:
                self._take_down(site, site.crash)

        process.after(0, door.shut_down)
        process.after(0, exit_when_done)
        process.every(0.25, exit_when_done)

    def power_loss(self):
        site = self._site()
        if site.disk and site.is_up and self._rng.random() < 0.7:
            site.disk.syncs_left = self._rng.randrange(12)
        else:
            site.on_power_loss()

    def client_death(self):
        client = self._rng.choice(self._world.clients)
        if not client.is_dead:
            client.crash(silently=self._rng.random() < 0.5)
            self._expect_reclaim(client, self._world.sites)

    def death_behind_a_cut(self, client, site_name):
        """What the client sends now reaches the site after its death."""
        world, duration_s = self._world, self._rng.uniform(0.5, 6)
        world.cut(client.name, site_name, duration_s)
        self._outage(pair(client.name, site_name), duration_s)
        world.after(0.2, lambda: client.is_dead or client.crash(silently=True))

    def roll_back(self, site, *, keep_data=True):
        """Bring a stopped site's folders back old or empty. True if the data must have survived."""
        choices = [a for a in COMBINATIONS if a[self.kept_store] == "current" or not keep_data]
        ages = self._folders_rng.choice(choices)
        self._world.tell(f"{site.name}'s folders come back as {ages}")
        site.disk.roll_back(ages)
        self.rolled_back += 1
        return ages[self.kept_store] == "current"

    def _back_up(self, site):
        if self._folders_rng.random() < 0.3:
            site.disk.back_up()

    def _inject(self, fault):
        self._world.tell(fault.__name__.upper())
        fault(self)

    def _take_down(self, site, stop):
        if site.is_up:
            down_s = self._rng.choice((0.01, 0.3, 2.0, 2.0, 6.0)) * self._rng.random()
            self._world.tell(f"{site.name} is down for {down_s:.2f} s")
            stop()
            if site.disk and self._folders_rng.random() < 0.5:
                self.roll_back(site)
            self._world.excuses.lose([site.name], self._world.now + down_s)
            self._outage(site.name, down_s)
            self._world.expect_delay(down_s)
            self._world.after(down_s, site.start)

    def _expect_reclaim(self, client, site_names):
        world, streams = self._world, self._streams_of(client)

        def check():
            for name in site_names:
                if self._paused_until.get(name, 0) < world.now - 1.5:
                    checkers.check_lease_reclaimed(world.sites[name], streams)

        world.after(checkers.LEASE_RECLAIM_S, check)

    def _outage(self, resource, duration_s):
        self._world.excuses.outage(resource, self._world.now, self._world.now + duration_s)

    def _site(self):
        return self._rng.choice(list(self._world.sites.values()))

    def _link(self):
        names = [*self._world.sites, *(client.name for client in self._world.clients)]
        site = self._site().name
        ends = [site, self._rng.choice([name for name in names if name != site])]
        self._rng.shuffle(ends)
        return ends

    def _duration_s(self):
        """Mostly short, which is cheap, and otherwise close to the lease on either side."""
        low, high = self._rng.choices(
            [(0, 1), (1, 6), (SURVIVABLE_S, SURVIVABLE_S), (25, 30), (30, 36)], (8, 7, 2, 1, 2)
        )[0]
        return self._rng.uniform(low, high)


_WEIGHTS = {
    Faults.reset: 6,
    Faults.cut: 6,
    Faults.pause: 3,
    Faults.executor_pause: 1,
    Faults.thin_link: 1,
    Faults.long_kernel: 2,
    Faults.slow_disk: 1,
    Faults.executor_crash: 1.5,
    Faults.door_crash: 2,
    Faults.shutdown: 1,
    Faults.power_loss: 1.5,
    Faults.client_death: 0.7,
}
