"""Open bugs of the store."""

import os
import shutil
import signal

import pytest
import torch

from farpoint.site import locks
from tests.steward.helpers import steward_in
from tests.steward.test_folders import Folders, config_in, released_site, start
from tests.store.helpers import files_holding, start_process


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="a waiter can only resume or kill a holder that it can see")
def test_the_stop_switch_passes_a_frozen_holder_in_another_container(tmp_path, monkeypatch):
    # From another container, no process shows.
    monkeypatch.setattr(locks.psutil, "pids", list)
    steward_in(tmp_path).catalogue.settle()
    processes = [start_process(steward_in(tmp_path).catalogue.update, _stop)]
    try:
        os.waitpid(processes[0].pid, os.WUNTRACED)
        processes.append(waiter := start_process(lambda: steward_in(tmp_path).stop_releases(True)))
        waiter.join(5)
        assert waiter.exitcode == 0
    finally:
        for each in processes:
            each.kill()
            each.join()


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="earlier releases signed nothing, so it believes all")
def test_the_first_start_believes_no_unsigned_file_of_another_sites(tmp_path):
    ours, alone = (released_site(tmp_path / name, "format 2") for name in ("ours", "alone"))
    theirs = released_site(tmp_path / "theirs", "format 1")
    shutil.copytree(theirs.stores[0], ours.stores[0], dirs_exist_ok=True)
    found, expected = ([each.name for each in start(site).store.list()] for site in (ours, alone))
    assert found == expected


def _stop(_):
    os.kill(os.getpid(), signal.SIGSTOP)


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="a segment with no manifest waits an hour for one")
def test_deleted_records_that_a_stalling_copy_brings_back_are_erased_when_it_ends(tmp_path):
    Folders(config := config_in(tmp_path)).create()
    site, store, deleted = start(config), config.stores[0], torch.randn(4, 300)
    site.add_dataset("chest", {"x": deleted})
    backup = {path: path.read_bytes() for path in store.glob("format-2/datasets/*/*")}
    site.add_dataset("chest", {"x": torch.randn(4, 300)}, overwrite=True)
    for path in sorted(backup, key=lambda each: deleted[0].numpy().tobytes() in backup[each]):
        path.write_bytes(backup[path])
        site.store.erase_again(path.parent.name, site.acts.purge)
    assert not files_holding(store, deleted[0])
