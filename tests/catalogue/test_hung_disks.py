"""Whatever narrows access takes effect while a mirror's disk does not answer."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from farpoint.errors import OperationFailed
from farpoint.site.catalogue import Embedded, stalls
from farpoint.site.policy.grants import Grant, Grants

NAMES = ("a", "b", "state")


@pytest.fixture
def folders(tmp_path, monkeypatch):
    monkeypatch.setattr(stalls, "PATIENCE_S", 0.2)
    folders = [tmp_path / name for name in NAMES]
    Grants(Embedded(folders)).put(Grant("d", "ada"))
    return folders


@contextlib.contextmanager
def hanging(call, folders):
    """Gives an event that is set once a call hangs."""
    real, has_hung, is_mended = getattr(os, call), threading.Event(), threading.Event()

    def hang(descriptor, *rest):
        if os.readlink(f"/proc/self/fd/{descriptor}").startswith(tuple(f"{f}/" for f in folders)):
            has_hung.set()
            is_mended.wait()
        return real(descriptor, *rest)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, call, hang)
        try:
            yield has_hung
        finally:
            is_mended.set()
            for thread in threading.enumerate():
                if thread.name == "catalogue" and thread.is_alive():
                    thread.join()


@pytest.mark.parametrize("is_behind_a_writer", [False, True])
@pytest.mark.parametrize("call", ["fsync", "pwrite"])
@pytest.mark.parametrize("hung", [(0,), (2,), (0, 1)])
def test_a_revocation_and_the_stop_switch_get_through(folders, hung, call, is_behind_a_writer):
    steward, other = Grants(Embedded(folders)), Grants(Embedded(folders))
    with ThreadPoolExecutor() as pool, hanging(call, [folders[at] for at in hung]) as has_hung:
        if is_behind_a_writer:
            ahead = pool.submit(other.put, Grant("d", "bob"))
            assert has_hung.wait(30)
        assert pool.submit(steward.revoke, "d", "ada").result(30)
        pool.submit(steward.stop_releases, True).result(30)
        if is_behind_a_writer:
            assert "does not answer" in str(ahead.exception(30))
        with pytest.raises(OperationFailed, match="does not answer"):
            other.stop_releases(False)
        reader = Grants(Embedded(folders))
        assert (reader.list(), reader.releases_stopped()) == ([], True)
    other.put(Grant("d", "eve"))
    for folder in folders:
        alone = Grants(Embedded([folder]))
        assert (alone.list(), alone.releases_stopped()) == ([Grant("d", "eve")], True)


def test_other_changes_wait_for_a_slow_disk(folders):
    grants = Grants(Embedded(folders))
    with ThreadPoolExecutor() as pool:
        with hanging("fsync", folders[:1]) as has_hung:
            change = pool.submit(grants.put, Grant("d", "bob"))
            assert has_hung.wait(30)
            time.sleep(3 * stalls.PATIENCE_S)
            assert not change.done()
        change.result(30)
    assert Grants(Embedded(folders[:1])).find("d", "bob")


def test_a_process_that_can_start_no_thread_still_writes(folders, monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    monkeypatch.setattr(threading.Thread, "start", refuse)
    Grants(Embedded(folders)).put(Grant("d", "bob"))
    assert all(Grants(Embedded([folder])).find("d", "bob") for folder in folders)
