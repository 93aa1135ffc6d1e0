"""Open bugs of the store."""

import shutil

import pytest
import torch

from tests.steward.test_folders import Folders, config_in, released_site, start
from tests.store.helpers import files_holding


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="earlier releases signed nothing, so it believes all")
def test_the_first_start_believes_no_unsigned_file_of_another_sites(tmp_path):
    ours, alone = (released_site(tmp_path / name, "format 2") for name in ("ours", "alone"))
    theirs = released_site(tmp_path / "theirs", "format 1")
    shutil.copytree(theirs.stores[0], ours.stores[0], dirs_exist_ok=True)
    found, expected = ([each.name for each in start(site).store.list()] for site in (ours, alone))
    assert found == expected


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
