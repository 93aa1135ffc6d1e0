"""Writes down a call before it runs, and its outcome afterwards."""

import itertools
import time
from pathlib import Path

from tests.history.history import Log


class Recorder:
    def __init__(self, folder, name, thread=0):
        self.folder, self.name, self.thread = Path(folder), name, thread
        self.error = None
        """The class of the last call's error."""
        self._log = Log(folder, f"{name}-{thread}")
        self._ids = (f"{name}-{thread}-{time.time_ns():x}-{n}" for n in itertools.count())

    @property
    def is_stopped(self):
        return (self.folder / "stop").exists()

    def call(self, op, sites, function, **args):
        """Gives the function's result, or None if it raised."""
        call, who = next(self._ids), {"researcher": self.name, "thread": self.thread}
        self._log.write("call", id=call, **who, op=op, sites=sites, args=args, begin=time.time())
        try:
            value, self.error = function(), None
        except Exception as error:
            self.error = type(error)
            outcome = {"error": self.error.__name__, "message": str(error)}
            self._log.write("return", id=call, end=time.time(), **outcome)
            return None
        self._log.write("return", id=call, end=time.time(), value=value)
        return value
