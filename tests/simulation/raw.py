"""Callers that say what a test tells them to, where a session says only what is right."""

from farpoint.wire import frames, limits
from farpoint.wire import instructions as ins
from farpoint.wire.caller import Caller
from farpoint.wire.replies import Answer, Reply
from tests.simulation.clock import Process

_decode_replies = frames.Decoder(list[Reply])


class _Raw(Process):
    def __init__(self, world, name):
        super().__init__(world.clock, name)
        self.now = world.clock.now
        self._world = world

    def dial(self, site, handler):
        return self._world.network.dial(self, site, handler)


class RawStream(_Raw):
    """The production caller, carrying any commands."""

    def __init__(self, world, site, name="bob"):
        super().__init__(world, name)
        self.answers, self.replies, self.failure = {}, [], None
        self.caller = Caller(self, site, self)
        self.caller.tick()
        self.every(limits.TICK_S, self.caller.tick)

    def send(self, *instructions):
        self.caller.send(frames.encode(ins.Batch(frames.raw(instructions))))

    def connected(self):
        pass

    def message(self, data):
        self.replies += _decode_replies(data)
        self.answers = {each.request: each for each in self.replies if isinstance(each, Answer)}

    def ended(self, failure):
        self.failure = failure


class RawConnection(_Raw):
    """One open connection, carrying any bytes."""

    def __init__(self, world, site, name="bob"):
        super().__init__(world, name)
        self.frames, self.is_closed = [], False
        self._reader = frames.FrameReader(frames.decode_site_frame, limits.FRAME_BYTES_MAX)
        self.connection = self.dial(site, self)
        world.wait(lambda: self.connection.is_open)

    @property
    def refusal(self):
        refusals = (each.failure for each in self.frames if isinstance(each, frames.Refusal))
        return next(refusals, None)

    def say(self, *said):
        """Write frames or bytes, and wait for what they bring about."""
        for each in said:
            self.connection.write(each if isinstance(each, bytes) else frames.framed(each))
        self._world.run(0.2)

    def opened(self, connection):
        pass

    def received(self, connection, data):
        self.frames += self._reader.feed(data)

    def closed(self, connection, failure):
        self.is_closed = True


def hello(stream="0" * 32, attempt=1, incarnation=None, threads=1, version=limits.VERSION):
    return frames.Hello(
        version, frames.raw(frames.Opening(stream, attempt, incarnation, 0, threads))
    )


def chunk(number, *instructions):
    batch = frames.encode(ins.Batch(frames.raw(instructions)))
    return frames.Chunk(number, 0, True, False, 0, memoryview(batch))
