import os
import socket
from pathlib import Path

import msgspec
import psutil
import pytest

from farpoint import config
from farpoint.config import Address, Credentials, Profile
from farpoint.errors import SetupError

SITE = """
name = "north"
listen = "127.0.0.1:7700"
stores = ["a", "/disks/b"]
state = "state"

[credentials]
authority = "authority.pem"
certificate = "north.pem"
key = "keys/north.key"
"""


def load(folder, text=SITE, encoding="utf-8"):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "site.toml").write_text(text, encoding=encoding)
    return config.load_site_config(folder / "site.toml")


@pytest.fixture
def cgroups(tmp_path, monkeypatch):
    """Writes a file of a made-up tree of cgroups, which sets no limit at first."""

    def write(name, text):
        (path := tmp_path / "cgroups" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{text}\n")

    monkeypatch.setattr(config, "_CGROUPS", tmp_path / "cgroups")
    monkeypatch.setattr(config, "_OWN_CGROUPS", tmp_path / "cgroups" / "own")
    return write


@pytest.mark.usefixtures("cgroups")
def test_paths_are_relative_to_the_file_and_defaults_are_resolved(tmp_path):
    site = load(tmp_path)
    assert site.stores == [tmp_path / "a", Path("/disks/b")]
    assert site.credentials.key == tmp_path / "keys" / "north.key"
    assert site.listen == Address("127.0.0.1", 7700)
    assert site.memory_bytes == psutil.virtual_memory().total // 2
    assert site.executors_max == len(os.sched_getaffinity(0))
    assert load(tmp_path, "memory_bytes = 4000" + SITE).session_memory_bytes == 1000


@pytest.mark.parametrize(
    "files",
    [
        {"own": "0::/", "memory.max": 1 << 28, "cpu.max": "150000 100000"},
        {
            "own": "0::/system.slice/farpoint.service",
            "system.slice/memory.max": 1 << 30,
            "system.slice/cpu.max": "20000 10000",
            "system.slice/farpoint.service/memory.max": "max",
            "system.slice/farpoint.service/memory.high": 1 << 28,
            "system.slice/farpoint.service/cpu.max": "max 100000",
        },
        {
            "own": "4:memory:/docker/1f\n3:cpuset:/\n2:cpu,cpuacct:/docker/1f\n0::/",
            "memory/memory.limit_in_bytes": 1 << 28,
            "cpu/cpu.cfs_quota_us": 200_000,
            "cpu/cpu.cfs_period_us": 100_000,
            "cpu/docker/cpu.cfs_quota_us": -1,
            "cpu/docker/cpu.cfs_period_us": 100_000,
        },
    ],
    ids=["container", "service", "version 1"],
)
def test_defaults_follow_the_limits_of_a_container(tmp_path, monkeypatch, cgroups, files):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    for name, text in files.items():
        cgroups(name, text)
    site = load(tmp_path)
    assert (site.memory_bytes, site.cache_bytes) == (1 << 27, 1 << 26)
    assert (site.executors_max, site.threads_max) == (2, 8)


def test_a_limit_above_the_machine_changes_no_default(tmp_path, cgroups):
    unlimited = load(tmp_path)
    cgroups("own", "0::/")
    cgroups("memory.max", 1 << 60)
    cgroups("cpu.max", "1000000000 1000")
    assert load(tmp_path) == unlimited


def test_a_byte_order_mark_is_ignored(tmp_path):
    assert load(tmp_path, encoding="utf-8-sig") == load(tmp_path)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("state =", "sessions = 1\nstate =", "unknown field `sessions`"),
        ("key =", "password = 1\nkey =", "unknown field `password`"),
        ('state = "state"', "", "missing required field `state`"),
        ('"state"', "3", "Expected `str`, got `int` - at `state`"),
        ("state =", "sessions_max = 0\nstate =", ">= 1 - at `sessions_max`"),
        ("state =", "session_memory_bytes = 0\nstate =", ">= 1 - at `session_memory_bytes`"),
        ("state =", 'memory_bytes = "2 GB"\nstate =', "got `str` - at `memory_bytes`"),
        (":7700", "", "write host:port"),
        (":7700", ":77000", "write host:port"),
        ('"north"', '"North Wing"', "not a valid site name"),
        ("[cred", '[peers]\n"a\\nb" = "b:1"\n[cred', "not a valid site name"),
        ('"/disks/b"', '"b/../a"', "names a folder twice"),
        ('["a", "/disks/b"]', "[]", "length >= 1 - at `stores`"),
        ('"state"', '"a\\u0000b"', "null"),
        ('"north"', "north", "line 2"),
    ],
)
def test_a_mistake_gives_one_line_with_the_file_and_the_cause(tmp_path, old, new, cause):
    with pytest.raises(SetupError) as caught:
        load(tmp_path, SITE.replace(old, new))
    (line,) = str(caught.value).splitlines()
    assert cause in line
    assert "site.toml" in line


def test_unreadable_files_are_named(tmp_path):
    with pytest.raises(SetupError, match=r"cannot read .*missing"):
        config.load_profile(tmp_path / "missing")
    with pytest.raises(SetupError, match="not TOML in UTF-8"):
        load(tmp_path, encoding="utf-16")


def test_a_site_config_survives_writing(tmp_path):
    peers = {"south": Address("::1", 1)}
    site = msgspec.structs.replace(load(tmp_path), peers=peers, metrics_port=9)
    config.write_site_config(site, tmp_path / "copy.toml")
    assert config.load_site_config(tmp_path / "copy.toml") == site


def test_a_profile_moves_with_its_folder(tmp_path):
    def profile(folder):
        credentials = Credentials(folder / "~", folder / 'a "b"', tmp_path / "key")
        return Profile(credentials, {"north": Address("north.example", 7700)})

    old, new = tmp_path / "old", tmp_path / "new"
    old.mkdir()
    config.write_profile(profile(old), old / "ada.toml")
    old.rename(new)
    assert config.load_profile(new / "ada.toml") == profile(new)


def test_deep_state_folders_have_distinct_private_admin_sockets(tmp_path):
    first, second = (load(tmp_path / ("deep" * 30) / name).admin_socket for name in "ab")
    assert first != second
    assert first.parent.stat().st_mode & 0o777 == 0o700
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(first))
    first.unlink()
