"""A run's record: a folder of JSON lines, one file a process. Times are seconds since 1970."""

import json
import os
from dataclasses import dataclass, field
from pathlib import Path


class Log:
    """Appends each line in one unbuffered write, so that a killed writer loses nothing."""

    def __init__(self, folder, name):
        self._path = Path(folder) / f"{name}.jsonl"

    def write(self, record, **fields):
        descriptor = os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        try:
            os.write(descriptor, json.dumps({"record": record, **fields}).encode() + b"\n")
        finally:
            os.close(descriptor)


@dataclass
class Call:
    """One step of a researcher's program. `end` is None if it never returned."""

    id: str
    researcher: str
    thread: int
    op: str
    begin: float
    sites: list = field(default_factory=list)
    outs: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    writes: list = field(default_factory=list)
    args: dict = field(default_factory=dict)
    end: float | None = None
    value: object = None
    error: str | None = None
    message: str = ""
    replays: int = 0
    """How many plans it replayed by reference."""
    skips: int = 0
    """How many of those ran no Python."""

    @property
    def ok(self):
        return self.end is not None and self.error is None


@dataclass
class Fault:
    """It was in force no longer than `begin` to `end`, and at least `margin_s` inside those."""

    kind: str
    targets: list
    begin: float
    end: float
    margin_s: float = 0.0
    victims: list = field(default_factory=list)
    """The researchers whose sessions lived in a killed or stopped executor."""
    locks: list = field(default_factory=list)
    """The site's locks that a stopped process held."""
    state: str = "current"
    """How a crashed site's `state` folder came back: current, old or empty."""


@dataclass
class Sample:
    """What a site said that it held, at some moment between `begin` and `end`."""

    site: str
    begin: float
    end: float
    sessions: list
    """A researcher, a count of objects and a count of bytes for each."""
    parked_bytes: int


@dataclass
class History:
    calls: list
    faults: list
    samples: list


def load(folder):
    calls, faults, samples = {}, [], []
    for path in sorted(Path(folder).glob("*.jsonl")):
        # What follows the last line end is a write that a crash interrupted.
        for line in path.read_text().split("\n")[:-1]:
            fields = json.loads(line)
            match fields.pop("record"):
                case "call":
                    calls[fields["id"]] = Call(**fields)
                case "return":
                    vars(calls[fields["id"]]).update(fields)
                case "fault":
                    faults.append(Fault(**fields))
                case "sample":
                    samples.append(Sample(**fields))
    return History(
        *(sorted(each, key=lambda item: item.begin) for each in (calls.values(), faults, samples))
    )
