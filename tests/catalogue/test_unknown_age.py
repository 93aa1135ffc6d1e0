"""A copy that cannot tell its age may be the newest."""

import errno
import os

import pytest

from farpoint.errors import OperationFailed, SetupError
from farpoint.site.catalogue import Embedded
from tests.catalogue.helpers import fail_in
from tests.catalogue.test_mirrors import file_in, folders, put
from tests.steward.helpers import back_up, restore

__all__ = ["folders"]


def zero_start(path, size_bytes):
    with path.open("r+b") as file:
        file.write(bytes(size_bytes))


DAMAGE = {
    "first pages": lambda path: zero_start(path, 8192),
    "all": lambda path: zero_start(path, path.stat().st_size),
    "cut": lambda path: os.truncate(path, 0),
    "watermark and end": lambda path: (zero_start(path, 64), os.truncate(path, 4200)),
}


@pytest.fixture
def newest(folders):
    """The other two are old, and lack a revocation."""
    put(Embedded(folders), "grant", b"yes")
    back_up(folders, "old")
    put(Embedded(folders), "grant", b"no")
    restore(folders[1:], ["old", "old"])
    return file_in(folders[0])


@pytest.mark.parametrize("damage", DAMAGE)
def test_damage_that_hides_its_age_stops_a_start_and_is_not_written_over(folders, newest, damage):
    DAMAGE[damage](newest)
    content = newest.read_bytes()
    with pytest.raises(SetupError, match="may be newer"):
        Embedded(folders).settle()
    with pytest.raises(OperationFailed):
        put(Embedded(folders), "x", b"1")
    put(Embedded(folders), "stopped", b"yes", urgent=True)
    assert newest.read_bytes() == content


def test_a_read_error_stops_a_start_and_costs_nothing_once_it_passes(folders, newest, monkeypatch):
    with monkeypatch.context() as patch:
        fail_in(patch, "pread", folders[:1])
        with pytest.raises(SetupError, match="may be newer"):
            Embedded(folders).settle()
        with pytest.raises(OperationFailed):
            put(Embedded(folders), "x", b"1")
    assert Embedded(folders).get("grant") == b"no"


@pytest.mark.parametrize("step", range(12))
def test_one_failed_read_during_a_commit_spoils_no_copy(folders, monkeypatch, step):
    catalogue, reads = Embedded(folders), iter(range(1000))

    def read(descriptor, *given, pread=os.pread):
        is_first = os.readlink(f"/proc/self/fd/{descriptor}").startswith(str(folders[0]))
        if is_first and next(reads) == step:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(descriptor, *given)

    put(catalogue, "x", b"1")
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", read)
        put(catalogue, "y", b"2", urgent=True)
    assert Embedded(folders[:1]).get("x") == b"1"
