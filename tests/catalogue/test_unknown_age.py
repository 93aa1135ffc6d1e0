"""A copy that cannot tell its age may be the newest."""

import errno
import os

import pytest
import torch

from farpoint.errors import OperationFailed, SetupError
from farpoint.site.catalogue import Embedded
from farpoint.site.catalogue.mirror import AGE_NAME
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
@pytest.mark.parametrize("damaged", [0, 2])
def test_a_copy_that_is_no_newer_than_the_others_is_mended(folders, damaged, damage):
    put(Embedded(folders), "grant", b"no")
    for mend in (Embedded.settle, lambda catalogue: put(catalogue, "x", b"1")):
        DAMAGE[damage](file_in(folders[damaged]))
        zero_start(file_in(folders[damaged]).with_name(AGE_NAME), 8192)
        mend(Embedded(folders))
        assert Embedded([folders[damaged]]).get("grant") == b"no"


@pytest.mark.parametrize("later_changes", [0, 1, 5])
def test_the_others_never_answer_for_a_damaged_copy_that_is_newer(folders, newest, later_changes):
    zero_start(newest, 8192)
    content = newest.read_bytes()
    for _ in range(later_changes):
        put(Embedded(folders[1:]), "x", b"1")
    with pytest.raises(SetupError, match="no other folder's is as new"):
        Embedded(folders).get("grant")
    with pytest.raises(SetupError, match="may be newer"):
        Embedded(folders).settle()
    assert newest.read_bytes() == content


def test_an_age_that_cannot_be_written_is_never_left_too_low(folders, monkeypatch):
    def write(descriptor, *given, pwrite=os.pwrite):
        if os.readlink(f"/proc/self/fd/{descriptor}").endswith(AGE_NAME):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return pwrite(descriptor, *given)

    put(Embedded(folders), "grant", b"yes")
    back_up(folders, "old")
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", write)
        put(Embedded(folders), "grant", b"no", urgent=True)
    restore(folders[1:], ["old", "old"])
    zero_start(file_in(folders[0]), 8192)
    with pytest.raises(SetupError, match="may be newer"):
        Embedded(folders).settle()


@pytest.mark.timeout(120)
def test_a_site_mends_one_catalogue_whose_start_is_damaged(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    path = file_in(cluster.config("site-00").stores[0])
    with cluster.connect() as session:
        site = session.sites["site-00"]
        site.save("a", {"x": torch.ones(3)})
        with path.open("r+b") as file:
            file.write(b"\xff" * 8192)
        site.save("b", {"x": torch.ones(3)})
        assert site.datasets().keys() == {"a", "b"}
    cluster.kill("site-00")
    zero_start(path, 8192)
    cluster.restart("site-00")
    assert len(Embedded([path.parents[1]]).scan("store/")) == 2


@pytest.mark.parametrize("is_age_lost", [False, True])
@pytest.mark.parametrize("damage", DAMAGE)
def test_damage_that_hides_its_age_stops_a_start_and_is_not_written_over(
    folders, newest, damage, is_age_lost
):
    DAMAGE[damage](newest)
    if is_age_lost:
        DAMAGE["all"](newest.with_name(AGE_NAME))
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
