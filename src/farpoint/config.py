"""A researcher's profile and a site's settings, as read from and written to TOML."""

import contextlib
import hashlib
import math
import os
import re
import stat
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
import psutil
import tomli_w

from farpoint.errors import SetupError

Role = Literal["site", "researcher"]

PORT_MAX = 65535
UNIX_PATH_BYTES_MAX = 107
MIN_RECORDS_DEFAULT = 10
"""The fewest records behind an aggregate, unless its grant says otherwise."""
MIN_RECORDS_FLOOR = 2
"""One record is never an aggregate."""

# A site's name is checked as a host name, and those ignore case: so lower case only.
_NAME_RULES: dict[Role, tuple[str, str]] = {
    "site": (r"[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?", "lower-case letters, digits and inner '-'"),
    "researcher": (
        r"[a-z0-9][a-z0-9._@-]{0,62}",
        "lower-case letters, digits and, after the first, any of '._@-'",
    ),
}
_ADDRESS = re.compile(r"(?:\[(?P<ipv6>[0-9A-Fa-f:.]+)\]|(?P<host>[\w.-]+)):(?P<port>[0-9]{1,5})")
_OWN_CGROUPS, _CGROUPS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")

_Positive = Annotated[int, msgspec.Meta(gt=0)]
_Settings = TypeVar("_Settings", bound=msgspec.Struct)


def check_name(role: Role, name: str) -> None:
    """Refuse a name that a certificate cannot carry."""
    pattern, alphabet = _NAME_RULES[role]
    if not re.fullmatch(pattern, name):
        raise SetupError(f"{name!r} is not a valid {role} name: use 1 to 63 {alphabet}")


def usable_cores() -> int:
    """Those that this process may run on, or fewer if its container or service has a quota."""
    quotas = [
        *_cgroup_limits("", "cpu.max"),
        *_cgroup_limits("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us"),
    ]
    cores = (math.ceil(quota / period) for quota, period in quotas)
    return min([len(os.sched_getaffinity(0)), *cores])


def usable_memory_bytes() -> int:
    """The machine's, or less if this process's container or service has a limit."""
    limits = [
        *_cgroup_limits("", "memory.max"),
        *_cgroup_limits("", "memory.high"),
        *_cgroup_limits("memory", "memory.limit_in_bytes"),
    ]
    return min([int(psutil.virtual_memory().total), *(limit for (limit,) in limits)])


def _cgroup_limits(controller: str, *names: str) -> Iterator[list[int]]:
    """The numbers in those files, for this process's cgroup and each above it that sets them.

    Version 2 of cgroups has no controller's name. In a container, the top may be all that shows.
    """
    for line in _OWN_CGROUPS.read_text().splitlines() if _OWN_CGROUPS.exists() else ():
        _, controllers, own = line.split(":", 2)
        if controller in controllers.split(","):
            group = Path(own.lstrip("/"))
            for each in (group, *group.parents):
                with contextlib.suppress(OSError):
                    texts = [(_CGROUPS / controller / each / name).read_text() for name in names]
                    # No limit is written "max" or "-1".
                    if all(map(str.isdigit, words := " ".join(texts).split())):
                        yield [int(word) for word in words]


class Address:
    """A host and a port, written `host:port`. Not a struct, which would be written as a table."""

    __slots__ = ("host", "port")

    def __init__(self, host: str, port: int) -> None:
        self.host = host
        self.port = port

    @classmethod
    def parse(cls, text: str) -> "Address":
        match = _ADDRESS.fullmatch(text)
        if match is None or not 0 < int(match["port"]) <= PORT_MAX:
            raise SetupError(f"{text!r} is not an address: write host:port, port 1 to {PORT_MAX}")
        return cls(match["ipv6"] or match["host"], int(match["port"]))

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    def __repr__(self) -> str:
        return f"Address({self.host!r}, {self.port})"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Address) and (self.host, self.port) == (other.host, other.port)

    def __hash__(self) -> int:
        return hash((self.host, self.port))


class Credentials(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """PEM files: the consortium's certificate, and the holder's certificate and private key."""

    authority: Path
    certificate: Path
    key: Path


class Profile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A researcher's keys and the sites' addresses."""

    credentials: Credentials
    sites: dict[str, Address]

    def __post_init__(self) -> None:
        for name in self.sites:
            check_name("site", name)


class SiteConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Everything that a site needs to run."""

    name: str
    listen: Address
    credentials: Credentials
    stores: Annotated[list[Path], msgspec.Meta(min_length=1)]
    """Folders that each hold a full copy of the datasets, best on separate disks."""
    state: Path
    """The folder for grants, the audit log and run-time files."""
    peers: dict[str, Address] = {}
    """The only sites that this one dials."""
    memory_bytes: _Positive = msgspec.field(default_factory=lambda: usable_memory_bytes() // 2)
    """What all sessions together may hold."""
    session_memory_bytes: _Positive = 0
    """What one session may hold. Left out, it becomes a quarter of `memory_bytes`."""
    cache_bytes: _Positive = 0
    """For checked data, beside `memory_bytes`. Left out, it becomes half of that."""
    researcher_disk_bytes: _Positive | None = None
    """What one researcher's saves may take of each store. Left out, a tenth of the least disk."""
    sessions_max: _Positive = 1024
    executors_max: _Positive = msgspec.field(default_factory=usable_cores)
    """How many compute at a time. These are the cores that researchers share."""
    sessions_per_executor: _Positive = 1
    """It has no effect, since every session has its own. Existing settings files name it."""
    threads_max: _Positive = msgspec.field(default_factory=lambda: max(usable_cores(), 8))
    # Off, since it opens one more port, with no authentication. It lets Prometheus read the site's
    # figures: set it where somebody monitors the site. The gain was not measured. No journal entry
    # covers it.
    metrics_port: Annotated[int, msgspec.Meta(gt=0, le=PORT_MAX)] | None = None
    metrics_host: Annotated[str, msgspec.Meta(min_length=1)] = "127.0.0.1"
    """The metrics have no authentication, so only this machine may ask unless this is changed."""
    # Off, since the kept keys undo all privacy. With them a test can repeat a private sum bit for
    # bit, so turn it on only for made-up records. There is no gain to measure. See
    # journal/fault-runs.md, whose checker uses it.
    keep_noise_keys: bool = False
    """For tests: whoever reads the kept keys can take the noise off every private sum."""
    device: str = "cpu"

    def __post_init__(self) -> None:
        if self.device != "cpu":
            raise SetupError(
                f'sites compute on the CPU only, not on {self.device!r}: set `device` to "cpu"'
            )
        for name in (self.name, *self.peers):
            check_name("site", name)
        # Following links could hang on a silent disk. The store refuses two links to one folder.
        if len(set(map(os.path.abspath, self.stores))) < len(self.stores):
            raise SetupError("`stores` names a folder twice: give each copy its own")
        if not self.session_memory_bytes:
            quarter_bytes = max(self.memory_bytes // 4, 1)
            msgspec.structs.force_setattr(self, "session_memory_bytes", quarter_bytes)
        if not self.cache_bytes:
            msgspec.structs.force_setattr(self, "cache_bytes", max(self.memory_bytes // 2, 1))

    @property
    def run_dir(self) -> Path:
        """Emptied at each start, and made for the site's user alone (mode 0700)."""
        return self.state / "run"

    @property
    def admin_socket(self) -> Path:
        """The steward's way in to a running site, in a folder that admits only the site's user."""
        path = self.run_dir.resolve() / "admin.sock"
        if len(bytes(path)) <= UNIX_PATH_BYTES_MAX:
            return path
        return _short_private_folder() / f"{hashlib.sha256(bytes(path)).hexdigest()[:32]}.sock"


def _short_private_folder() -> Path:
    # Not $TMPDIR: it can be as deep as the state folder, and differ between site and steward.
    folder = Path(f"/tmp/farpoint-{os.geteuid()}")
    folder.mkdir(mode=0o700, exist_ok=True)
    found = folder.lstat()
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or found.st_mode & 0o077:
        raise SetupError(f"{folder} is open to other users: remove it, or use a shorter `state`")
    return folder


def load_profile(path: str | os.PathLike[str]) -> Profile:
    return _load(Path(path), Profile)


def load_site_config(path: str | os.PathLike[str]) -> SiteConfig:
    """Through a link too, its relative paths start from where the file itself is."""
    return _load(Path(os.path.realpath(path) if os.path.islink(path) else path), SiteConfig)


def write_profile(profile: Profile, path: str | os.PathLike[str]) -> None:
    _write(profile, Path(path))


def write_site_config(config: SiteConfig, path: str | os.PathLike[str]) -> None:
    _write(config, Path(path))


def _load(path: Path, kind: type[_Settings]) -> _Settings:
    folder = path.absolute().parent

    def decode(wanted: type, value: object) -> Address | Path:
        if not isinstance(value, str):
            raise TypeError(f"Expected `str`, got `{type(value).__name__}`")
        if wanted is Address:
            return Address.parse(value)
        if not value or "\0" in value:
            raise ValueError("Expected a path, neither empty nor with a null character")
        return folder / os.path.expanduser(value)

    try:
        # Some editors begin a file with a byte order mark.
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        return msgspec.convert(table, kind, dec_hook=decode)
    except OSError as error:
        raise SetupError(f"cannot read {path} ({error.strerror}): check the path") from None
    except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
        raise SetupError(f"{path} is not TOML in UTF-8 ({error}): correct the file") from None
    except msgspec.ValidationError as error:
        cause = " ".join(str(error).replace("`$.", "`").split())
        settings = ", ".join(kind.__struct_fields__)
        raise SetupError(
            f"{path}: {cause}: correct it (the settings are {settings}; "
            "plain ones go above the first [table])"
        ) from None
    except SetupError as error:
        raise SetupError(f"{path}: {error}") from None


def _write(settings: msgspec.Struct, path: Path) -> None:
    """Replace the file in one step. Paths beneath its folder are relative, so that it can move."""
    folder = path.absolute().parent

    def encode(value: Address | Path) -> str:
        if isinstance(value, Path):
            value = value.absolute()
            if value.is_relative_to(folder):
                return f"./{value.relative_to(folder)}"
        return str(value)

    table = msgspec.to_builtins(settings, enc_hook=encode)
    text = tomli_w.dumps({key: value for key, value in table.items() if value is not None})
    draft = path.with_name(f".{path.name}.{os.urandom(4).hex()}")
    try:
        draft.write_text(text, encoding="utf-8")
        draft.replace(path)
    except OSError as error:
        raise SetupError(f"cannot write {path} ({error.strerror}): check its folder") from None
