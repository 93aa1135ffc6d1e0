"""What a site sends back on a stream."""

from typing import Annotated, Literal

import msgspec

from farpoint import accounting, errors
from farpoint.wire.builds import Build
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MESSAGE_CHARACTERS_MAX, NAME_CHARACTERS_MAX

_ERRORS: dict[str, type[errors.FarpointError]] = {
    name: value
    for name, value in vars(errors).items()
    if isinstance(value, type) and issubclass(value, errors.FarpointError)
}
_Kind = Annotated[str, msgspec.Meta(max_length=64)]


class Failure(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An error as a value. It poisons results, and keeps its identity as it spreads."""

    kind: _Kind
    """The name of a class in `farpoint.errors`."""
    message: str
    origin: Annotated[str, msgspec.Meta(max_length=NAME_CHARACTERS_MAX)] = ""
    """Unique to the first failure, so that the client knows when somebody has seen it."""
    definition: int | None = None
    """The signature of the call that failed, from which the client knows the user's line."""
    other_kinds: Annotated[tuple[_Kind, ...], msgspec.Meta(max_length=len(_ERRORS))] = ()
    """Classes that the error belongs to as well."""

    def __post_init__(self) -> None:
        """A longer message is cut, whether it was made here or decoded."""
        if len(self.message) > MESSAGE_CHARACTERS_MAX:
            msgspec.structs.force_setattr(self, "message", self.message[:MESSAGE_CHARACTERS_MAX])

    @classmethod
    def of(cls, kind: type[errors.FarpointError], message: str, origin: str = "") -> "Failure":
        return cls(kind.__name__, message, origin)

    def also(self, kind: type[errors.FarpointError]) -> "Failure":
        if kind.__name__ in (self.kind, *self.other_kinds):
            return self
        return msgspec.structs.replace(self, other_kinds=(*self.other_kinds, kind.__name__))

    def error(self, suffix: str = "") -> errors.FarpointError:
        kinds = dict.fromkeys(_ERRORS.get(name) for name in (self.kind, *self.other_kinds))
        known = tuple(kind for kind in kinds if kind and kind is not errors.FarpointError)
        return errors.error_of(known or (errors.FarpointError,), self.message + suffix)


class Budget(msgspec.Struct, frozen=True):
    """A private grant's. `spent` and `remaining` are costs: a pass costs 1 / noise²."""

    epsilon: float
    delta: float
    spent: float
    remaining: float
    """It is less than the rest of `epsilon` once the dataset's cap on all researchers is near."""

    @property
    def spent_epsilon(self) -> float:
        return accounting.epsilon_of(self.spent, self.delta)


class DatasetInfo(msgspec.Struct, frozen=True):
    """A dataset that a researcher may open, and on what terms."""

    name: str
    fields: dict[str, Layout]
    owner: str | None
    """The researcher who saved it, or None for a steward's import."""
    release: Literal["private", "aggregates"] | None = None
    min_records: int | None = None
    expires: float | None = None
    """When the grant ends, in seconds since 1970."""
    descriptions: dict[str, FieldDescription] = {}
    """What each field's numbers mean. An import has one for every field, and a save has none."""
    import_id: str = ""
    """Appends and withdrawals keep it. Importing or saving again changes it."""
    record_ids: list[tuple[int, int]] = []
    """An import's lasting record ids in row order, as the start and stop of each stretch."""
    revision: str = ""
    """Names exactly these records, for `site.dataset`."""
    budget: Budget | None = None
    """Under a private grant."""
    is_lost: bool = False
    """The site's disks lack it, so it has no fields, and opening it raises `ObjectLost`."""
    appends: list[tuple[int, str]] = []
    """The first id and a random token of each, since a restored site gives ids out again."""


class Usage(msgspec.Struct, frozen=True):
    """What sessions hold. Objects are storages and plans; mapped datasets add no bytes."""

    objects: int = 0
    bytes: int = 0
    sessions: int = 0


class _Reply(msgspec.Struct, array_like=True):
    pass


class Answer(_Reply, tag=0):
    """The outcome of a request, in the fields that the request needs."""

    request: int
    failure: Failure | None = None
    data: list[memoryview] = []
    """A fetched value's bytes, which follow those of its `Piece` replies."""
    layouts: list[Layout | None] = []
    names: list[str] = []
    datasets: list[DatasetInfo] = []
    usage: Usage | None = None
    other_sessions: Usage | None = None
    stamp: float = 0.0
    """For a save or delete: the site's clock."""
    is_stale: bool = False
    """The write's stamp was too old, so it changed nothing."""


class Failed(_Reply, tag=1):
    """An instruction failed of itself, not through a poisoned operand."""

    failure: Failure


class Done(_Reply, tag=2):
    """Everything up to this position has been executed."""

    position: int
    spare_bytes: int = 0
    """About how much of its quota the session has not needed lately."""


class Undelivered(_Reply, tag=3):
    """A transfer cannot reach the other site. The client cancels its receive there."""

    stream: str
    ticket: int
    failure: Failure


class Reached(_Reply, tag=4):
    """Transfers for a stream went to this run of its site. They are lost if it has another."""

    stream: str
    incarnation: str


class Piece(_Reply, tag=5):
    """Bytes of a fetched value, ahead of its answer."""

    request: int
    data: memoryview


class Credit(_Reply, tag=6):
    """From now on the client holds its batches back while the site has this much unexecuted."""

    size_bytes: int


class Welcome(_Reply, tag=30):
    """A stream's first reply."""

    build: Build
    quota_bytes: int = 0
    """The session's memory quota, from which the allowance for its plans follows."""


Reply = Welcome | Piece | Answer | Failed | Done | Credit | Undelivered | Reached
