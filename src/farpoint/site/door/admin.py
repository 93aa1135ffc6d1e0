"""What a running site tells its own steward, over a Unix socket. It holds no protected values."""

import socket

import msgspec

from farpoint.config import SiteConfig
from farpoint.errors import SiteUnreachable
from farpoint.site.door.door import Door, usage_of
from farpoint.site.door.site_link import LinkReport
from farpoint.wire.activity import Activity
from farpoint.wire.replies import Usage

_TIMEOUT_S = 10.0


class SessionReport(msgspec.Struct, frozen=True):
    researcher: str
    session: str
    """The start of the stream's id."""
    executor: int | None
    """A process id."""
    objects: int
    bytes: int
    backlog_bytes: int
    instructions: int
    """Executed so far. A replay is one."""
    lease_left_s: float
    connected: bool


class SiteReport(msgspec.Struct, frozen=True):
    name: str
    usage: Usage
    executors: list[int]
    """Process ids."""
    sessions: list[SessionReport]
    parked_bytes: int
    """Tensors from other sites that wait for their sessions to open."""
    researchers: dict[str, Activity]
    """Those who have a session, or had one in the last minutes."""
    link: LinkReport


def report(name: str, door: Door, now: float) -> SiteReport:
    sessions = [
        SessionReport(
            researcher=session.identity.name,
            session=session.stream[:8],
            executor=session.worker.pipe.pid if session.worker else None,
            objects=session.usage.objects if session.usage else 0,
            bytes=session.usage.size_bytes if session.usage else 0,
            backlog_bytes=session.backlog_bytes,
            instructions=session.usage.position if session.usage else 0,
            lease_left_s=max(session.lease.expires_at - now, 0.0),
            connected=session.lease.connection is not None,
        )
        for session in door.sessions.values()
    ]
    usage = usage_of(door.sessions.values())
    pids = [worker.pipe.pid for worker in door.pool.workers if worker.pipe.pid]
    researchers = {each: account.activity() for each, account in door.accounts.by_name.items()}
    return SiteReport(
        name, usage, pids, sessions, door.parking.size_bytes, researchers, door.link.report()
    )


def query(config: SiteConfig) -> SiteReport:
    try:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(_TIMEOUT_S)
            connection.connect(str(config.admin_socket))
            with connection.makefile("rb") as reply:
                return msgspec.json.decode(reply.read(), type=SiteReport)
    except (OSError, msgspec.DecodeError) as error:
        raise SiteUnreachable(
            f"{config.name} does not answer ({error}): start it with `farpoint site serve`"
        ) from None
