"""A pause of the process itself is not held against a disk."""

import threading
from queue import Empty, SimpleQueue

import pytest

from farpoint.site.catalogue import stalls


@pytest.fixture
def resumed(monkeypatch):
    """The first timed wait ends unanswered, as after a pause. The other threads then go on."""
    event, caller = threading.Event(), threading.current_thread()

    class Paused(SimpleQueue):
        def get(self, timeout=None):
            if timeout and threading.current_thread() is caller and not event.is_set():
                event.set()
                raise Empty
            return super().get(timeout=timeout)

    monkeypatch.setattr(stalls, "PATIENCE_S", 600)
    monkeypatch.setattr(stalls, "SimpleQueue", Paused)
    return event


def test_a_write_is_not_left_behind(tmp_path, resumed):
    done = []
    stalls.call(tmp_path, lambda: done.append(resumed.wait()), lambda: True)
    assert done == [True]


def test_no_folder_counts_as_silent(tmp_path, resumed):
    folders = [tmp_path / "a", tmp_path / "b"]
    assert not stalls.silent(folders, lambda folder: folder.name == "a" or resumed.wait())
