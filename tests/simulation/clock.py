"""Simulated time, and the processes that live in it."""

import heapq
import itertools


class Clock:
    def __init__(self):
        self.time = 1000.0
        self.events = 0
        self._queue = []
        self._order = itertools.count()

    def now(self):
        return self.time

    def after(self, delay_s, action, process=None, is_input=False):
        """Events of one instant run in the order in which they were scheduled."""
        entry = (self.time + delay_s, next(self._order), action, process, is_input)
        heapq.heappush(self._queue, entry)

    def at(self, time, action):
        heapq.heappush(self._queue, (time, next(self._order), action, None, False))

    def run(self, duration_s, until=None):
        """Let time pass, or less if `until()` comes true. An event may call this again."""
        end, queue = self.time + duration_s, self._queue
        while not (until and until()):
            if not queue or queue[0][0] > end:
                self.time = max(self.time, end)
                return False
            self.time, _, action, process, is_input = heapq.heappop(queue)
            self.events += 1
            if process is None or process.is_running:
                action()
            elif not process.is_dead:
                process.deferred.append((is_input, action))
        return True


class Process:
    """Its events wait while it is paused, and are dropped once it is dead."""

    def __init__(self, clock, name):
        self.clock, self.name = clock, name
        self.is_running, self.is_dead = True, False
        self.deferred = []

    def after(self, delay_s, action, is_input=False):
        self.clock.after(delay_s, action, self, is_input)

    def every(self, period_s, action):
        def repeat():
            self.after(period_s, repeat)
            action()

        self.after(period_s, repeat)

    def pause(self):
        self.is_running = False

    def resume(self, input_first=False):
        """An event loop that wakes may see its timers or its sockets first."""
        self.is_running = not self.is_dead
        deferred, self.deferred = self.deferred, []
        for is_input, action in sorted(deferred, key=lambda each: each[0] != input_first):
            self.after(0, action, is_input)

    def kill(self):
        self.is_running, self.is_dead = False, True
        self.deferred = []
