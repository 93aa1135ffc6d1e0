"""All that a run's Python has been through, in order, so that a new process can go through it too.

A checkpoint holds the journal beside the tensors. It never holds a Python object of the researcher.
"""

from typing import Any

import msgspec

import farpoint as fp


class Cohort(msgspec.Struct, array_like=True):
    """What a step's Python sees of one site's records."""

    count: int
    least: int
    fields: dict[str, tuple[str, list[int], list[int]]]
    """Each one's type, the shape of a record, and its strides."""


class _Entry(msgspec.Struct, array_like=True, gc=False):
    pass


class Stepped(_Entry, tag=0):
    account: fp.Witness.Account | None
    """None if its Python cannot be run again."""
    settings: int = 0
    """A digest of the optimizers' groups before it."""
    losses: list[float] | None = None
    is_reported: bool = False
    of_report: fp.Witness.Account | None = None
    """Only if its report used the run's tensors, or a loss cut it short."""
    outer_settings: int | None = None
    """The same digest for the outer optimizers. Format 2 has none."""
    moments: int | None = None
    """After the script has had a turn: a digest of the form of the optimizers' state."""


class Regrouped(_Entry, tag=1):
    """The run began, went back, or changed its sites."""

    back_to: int | None
    """How many entries there were when the snapshot was taken that it went on from."""
    cohorts: dict[str, Cohort]
    made: dict[str, fp.Witness.Account]
    """Of making a newcomer's model and optimizer."""
    is_whole: bool = False
    undoes_python: bool = False
    """Whether the variables went back to what they were before the first step."""


class Told(_Entry, tag=2):
    is_loss: bool
    fields: list[Any]
    is_reported: bool = False
    of_report: fp.Witness.Account | None = None


class Adjusted(_Entry, tag=3):
    """The Trainer set the optimizers' groups and the schedules."""

    outlines: dict[str, Any]


class FitBegan(_Entry, tag=4):
    """What follows came after the script's edits."""

    steps: int = 0
    """The step that it was to reach. Format 2 lacks it."""
    before: fp.Witness.Account | None = None
    """Only if the script used the run's tensors since the last fit."""


class Failed(_Entry, tag=5):
    """`fit` raised for a NaN."""

    message: str


class Restored(_Entry, tag=6):
    """The run went on from a checkpoint of format 1, with what that kept of Python's state."""

    shared: bytes
    of_models: dict[str, bytes]


class Probed(_Entry, tag=7):
    """Each site's loss was called once more, to find the gradients that hold a NaN."""

    account: fp.Witness.Account


class Compared(_Entry, tag=8):
    """Digests of the tensors that steps only read, or that the script has put into a model."""

    digests: dict[str, str]


Entry = Stepped | Regrouped | Told | Adjusted | FitBegan | Failed | Restored | Probed | Compared


class Look(msgspec.Struct, array_like=True):
    """A call of `evaluate` or `model`."""

    step: int
    call: str
    code: dict[str, str]
    """The fingerprint of the functions that it was given."""
    line: str
    """For one before the first `fit`: where the script made it."""
    result: bytes | None = None
    """None if there was no room for it."""
    beside: str | None = None
    """The name under which it is then kept beside the checkpoint."""
    same_as: int | None = None
    """The number of an earlier look that has its result."""
    draws: dict[str, tuple[str, bool, str]] = {}
    """For each generator of its own that the metric drew from: a digest of its state before,
    whether it was unseeded, and its state after. Releases up to 0.3.0 kept none."""
    edits: int | None = None
    """A digest of what the script had written to the run's tensors since the step, if known."""
    place: int | None = None
    """A digest of the lines that led to the call. It only chooses among a step's like looks."""
    changed: str | None = None
    """The path of state that the metric changed."""


class Journal(msgspec.Struct, array_like=True):
    entries: list[Entry] = []
    looks: list[Look] = []

    def has_reports(self) -> bool:
        return any(isinstance(x, Stepped | Told) and x.is_reported for x in self.entries)

    def encoded(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def decoded(cls, data: bytes) -> "Journal":
        return msgspec.msgpack.decode(data, type=cls)
