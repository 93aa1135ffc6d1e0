"""What the cluster tells an emulator process. Each command is answered with a list of integers."""

import msgspec


class _Command(msgspec.Struct, tag=True, frozen=True):
    pass


class Route(msgspec.Struct, frozen=True):
    source: str
    site: str
    site_port: int
    rtt_s: float


class Open(_Command, frozen=True):
    """Make links. The answer is their ports."""

    routes: list[Route]


class SiteUp(_Command, frozen=True):
    """Admit dials to a site for as long as this process lives."""

    site: str
    pid: int


class SiteDown(_Command, frozen=True):
    site: str


class Cut(_Command, frozen=True):
    """Silence every link, present or future, that has all of these names among its ends."""

    ends: frozenset[str]


class Heal(_Command, frozen=True):
    pass


class Reset(_Command, frozen=True):
    """Reset the connections between these ends. The answer is how many there were."""

    ends: frozenset[str]


Command = Open | SiteUp | SiteDown | Cut | Heal | Reset


class Settings(msgspec.Struct, frozen=True):
    """The first message to an emulator process."""

    bytes_per_s: dict[str, float]
    """The caps of the sites that have one."""
    clocks_fd: int
    """Memory for the clocks of `Wires`, shared by all the processes."""
