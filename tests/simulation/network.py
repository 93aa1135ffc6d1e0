"""Connections with TCP's guarantees and no more: bytes in order, split anywhere, late or never."""

from collections import deque

from farpoint import errors
from farpoint.wire.network import Flow
from farpoint.wire.replies import Failure

_OPENED, _CLOSED = "opened", "closed"
_PACKET_BYTES = 4096


class _Unlimited:
    def limit(self, bytes_s):
        assert bytes_s > 0

    def flow(self):
        return Flow(0, 0, 0)


class Line:
    """One direction of a site's link: a first-in, first-out queue for all its connections."""

    def __init__(self, bytes_per_s):
        self.bytes_per_s, self.free_at, self.carried_bytes = bytes_per_s, 0.0, 0

    def book(self, size_bytes, now):
        """When the bytes start to pass, and when they have."""
        start = max(self.free_at, now)
        self.free_at = start + size_bytes / self.bytes_per_s
        self.carried_bytes += size_bytes
        return start, self.free_at


class End:
    """One end of a connection, with what is on its way to it."""

    def __init__(self, network, process, remote, handler):
        self.process, self.remote, self.handler = process, remote, handler
        self.other = None
        self.is_open = self.is_paced = False
        self.incoming = deque()
        self._network = network
        self._sent_until = 0.0

    def write(self, data):
        if self.is_open and self.other.handler:
            for piece in self._network.split(bytes(data), self.process.name, self.remote):
                self.other.carry(piece)

    def pace(self):
        self.is_paced = True
        return _Unlimited()

    def close(self):
        if self.is_open:
            self.other.carry(_CLOSED)
        self.forget()

    def forget(self):
        self.handler, self.is_open = None, False
        self._network.ends.pop(self, None)

    def reset(self, kept_bytes):
        """What is on its way stops after this many bytes, in mid-frame as a rule."""
        items = [item for _, item in self.incoming]
        kept = b"".join(item for item in items if isinstance(item, bytes))[:kept_bytes]
        items = [_OPENED] * (_OPENED in items) + [kept] * bool(kept) + [_CLOSED]
        due = self._network.clock.time
        was_idle, self.incoming = not self.incoming, deque((due, item) for item in items)
        if was_idle:
            self.wake(0)

    def carry(self, item):
        network = self._network
        if network.lines:
            network.cross_lines(self.remote, self.process.name, item, self._arrive)
            return
        now, pair = network.clock.time, frozenset((self.remote, self.process.name))
        self._sent_until = max(now, self._sent_until)
        if bytes_per_s := network.bytes_per_s.get(pair):
            self._sent_until += len(item) / bytes_per_s
        due = self._sent_until + network.delay_s()
        self.incoming.append((due, item))
        if len(self.incoming) == 1:
            self.wake(due - now)

    def _arrive(self, item, due):
        self._sent_until = due = max(due, self._sent_until)
        self.incoming.append((due, item))
        if len(self.incoming) == 1:
            self.wake(due - self._network.clock.time)

    def wake(self, delay_s):
        self.process.after(delay_s, self._deliver, True)

    def _deliver(self):
        network = self._network
        if self.handler is None:
            return
        if network.cuts.get((self.remote, self.process.name)):
            network.stalled.append(self)
            return
        item, handler = self.incoming.popleft()[1], self.handler
        if self.incoming:
            self.wake(max(self.incoming[0][0] - network.clock.time, 0))
        if item is _OPENED:
            self.is_open = True
            handler.opened(self)
        elif item is _CLOSED:
            self.forget()
            handler.closed(self, None)
        else:
            handler.received(self, item)


class Network:
    def __init__(self, clock, rng, one_way_s, jitter_s, split_share):
        self.clock = clock
        self.listeners = {}
        """By site: its door's process and the door. A site without power has no entry."""
        self.ends = {}
        self.cuts = {}
        self.stalled = []
        self.bytes_per_s = {}
        self.lines = {}
        """By site and direction. Set them before the first connection."""
        self._rng = rng
        self._one_way_s, self._jitter_s, self._split_share = one_way_s, jitter_s, split_share

    def delay_s(self):
        return self._one_way_s + self._jitter_s * self._rng.random()

    def give_line(self, site, bytes_per_s):
        self.lines[site, "in"], self.lines[site, "out"] = Line(bytes_per_s), Line(bytes_per_s)

    def line_delay_s(self, source, target):
        """It has no jitter, which would reorder a connection's bytes."""
        return self._one_way_s

    def cross_lines(self, source, target, item, arrive):
        now, delay_s = self.clock.time, self.line_delay_s(source, target)
        size_bytes = len(item) if isinstance(item, bytes) else 0
        line = self.lines.get((source, "out"))
        start, end = line.book(size_bytes, now) if line else (now, now)

        def reach():
            line = self.lines.get((target, "in"))
            passed = line.book(size_bytes, self.clock.time)[1] if line else 0.0
            arrive(item, max(passed, end + delay_s, self.clock.time))

        self.clock.at(start + delay_s, reach)

    def split(self, data, source, target):
        if self.bytes_per_s and frozenset((source, target)) in self.bytes_per_s:
            return [data[at : at + _PACKET_BYTES] for at in range(0, len(data), _PACKET_BYTES)]
        if len(data) > 1 and self._rng.random() < self._split_share:
            at = self._rng.randrange(1, len(data))
            return [data[:at], *self.split(data[at:], source, target)]
        return [data]

    def dial(self, process, site, handler):
        """A dial into a cut is never answered, as if its retries were backed off for good."""
        end = End(self, process, site, handler)

        def reach():
            is_cut = self.cuts.get((process.name, site)) or self.cuts.get((site, process.name))
            if end.handler and not is_cut and site in self.listeners:
                listener, door = self.listeners[site]
                if listener.is_dead:
                    process.after(self.delay_s(), lambda: self._refuse(end), True)
                else:
                    listener.after(0, lambda: self._accept(end, listener, door), True)

        process.after(3 * self.delay_s(), reach)
        return end

    def cut(self, source, target):
        self.cuts[source, target] = self.cuts.get((source, target), 0) + 1

    def mend(self, source, target, backoff_s):
        """Old connections carry on when TCP next retries, which may be much later."""
        self.cuts[source, target] -= 1
        stalled, self.stalled = self.stalled, []
        for end in stalled:
            if (end.remote, end.process.name) == (source, target):
                end.wake(backoff_s)
            else:
                self.stalled.append(end)

    def between(self, one, other):
        """The open ends at `one` of connections to `other`."""
        return [end for end in self.ends if (end.process.name, end.remote) == (one, other)]

    def reset(self, one, other, kept_bytes):
        for end in self.between(one, other) + self.between(other, one):
            end.reset(kept_bytes)

    def drop(self, process, *, silently):
        """A killed process's connections are closed for it. A dead machine's are not."""
        for end in [end for end in self.ends if end.process is process]:
            end.forget() if silently else end.close()

    def _accept(self, end, listener, door):
        if end.handler and not end.process.is_dead:
            end.other = served = End(self, listener, end.process.name, door)
            served.other, served.is_open = end, True
            self.ends[end] = self.ends[served] = None
            end.carry(_OPENED)
            door.opened(served)

    def _refuse(self, end):
        if handler := end.handler:
            end.forget()
            message = f"{end.remote} refused the connection: it is down"
            handler.closed(end, Failure.of(errors.SiteUnreachable, message))
