"""A researcher's process in the simulation: the production session on a simulated loop."""

from farpoint.client.session import Session
from tests.simulation.clock import Process


class Died(BaseException):
    """The researcher's process was killed while it waited."""


class Client(Process):
    """Named "researcher" or "researcher#2". A wait of its session drives the whole world."""

    def __init__(self, world, name):
        super().__init__(world.clock, name)
        self._world = world
        self.now = world.clock.now
        self.session = Session(self, world.sites)

    def site(self, name):
        return self.session.sites[name]

    def device(self, name):
        return self.session.sites[name].device

    def stream(self, name):
        return self.session.sites[name].place().stream

    def dial(self, site, handler):
        return self._world.network.dial(self, site, handler)

    def post(self, action):
        self.after(0, action)

    notify = post

    def later(self, delay_s, action):
        self.after(delay_s, action)

    def wait(self, waiter, timeout_s=-1):
        def is_over():
            return self.is_dead or (self.is_running and not waiter.latch.locked())

        if timeout_s >= 0:
            self.clock.run(timeout_s, is_over)
        else:
            self._world.wait(is_over)
            if self.is_dead:
                raise Died

    def give_way(self):
        """There is one thread."""

    def on_exit(self, action):
        """A bug on the simulated loop fails its test."""

    def stop(self):
        self.post(self.crash)

    def crash(self, *, silently=False):
        self.kill()
        self._world.network.drop(self, silently=silently)
