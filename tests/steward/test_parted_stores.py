"""A store that was away while the site changed a damaged backup gives back what only it has."""

import contextlib
import errno
import os
import random
from pathlib import Path

import pytest
import torch
from msgspec.structs import replace

from farpoint.errors import ObjectLost, OperationFailed
from farpoint.site.store._folder import Incoming
from tests.steward.helpers import back_up, restore
from tests.steward.test_folders import site_in, start
from tests.steward.test_returning_disks import LONG
from tests.store.helpers import data_files, files, files_holding, flip_byte

FLAWS = [flip_byte, Path.unlink, lambda path: os.truncate(path, 1000)]
MORE = -LONG[1:41]


def append(site, values):
    with site.store.appender("chest", site.store.layouts({"x": values})) as writer:
        writer.write("x", values)


def part(root, flaw=flip_byte, before=(), between=(7,), later=(1999,)):
    """The first store is a flawed backup, and the site has made the `later` changes to it alone."""
    site = start(config := site_in(root, values=LONG))
    for each in before:
        site.withdraw("chest", [each])
    back_up(config.stores[:1], "old")
    for each in between:
        site.withdraw("chest", [each])
    restore(config.stores[:1], ["old"])
    flaw(min(data_files(config.stores[0]), key=os.path.getsize))
    site = start(replace(config, stores=config.stores[:1]))
    for each in later:
        if each == "append":
            append(site, MORE)
        else:
            # A short file cannot be erased yet, and the withdrawal counts all the same.
            with contextlib.suppress(OperationFailed):
                site.withdraw("chest", [each])
    return config


def check(config, changes):
    values = torch.cat([LONG, MORE]) if "append" in changes else LONG
    kept = [row for row in range(len(values)) if row not in changes]
    for stores in (config.stores, config.stores[:1], config.stores[1:]):
        found = start(replace(config, stores=stores)).store.open("chest").fields["x"]
        assert torch.equal(found, values[kept])
        for row in set(changes) - {"append"}:
            assert not any(files_holding(store, values[row]) for store in config.stores)


@pytest.mark.parametrize("flaw", FLAWS)
@pytest.mark.parametrize("later", [[1999], [8], [0, 31, 500], ["append"], ["append", 2003, 3]])
def test_the_neighbours_of_a_withdrawn_record_come_back(tmp_path, flaw, later):
    check(part(tmp_path, flaw, later=later), [7, *later])


@pytest.mark.parametrize("seed", range(12))
def test_they_come_back_whichever_store_is_ahead(tmp_path, seed):
    chance = random.Random(seed)
    ids = [*chance.sample(range(32), 5), *chance.sample(range(32, 70), 3)]
    before, rest = ids[: seed % 2], chance.sample(ids[1:], 7)
    between, later = rest[: (count := chance.randint(1, 4))], rest[count:]
    check(part(tmp_path, FLAWS[seed % 3], before, between, later), before + rest)


@pytest.mark.parametrize("cure", ["finish the copy", "remove the file"])
def test_a_short_file_with_their_only_copy_is_kept(tmp_path, cure):
    config = part(tmp_path)
    content = (path := min(data_files(config.stores[1]), key=os.path.getsize)).read_bytes()
    os.truncate(path, 100)
    with pytest.raises(ObjectLost, match=path.name):
        start(config).store.open("chest")
    assert not files_holding(config.stores[1], LONG[1999])
    if cure == "finish the copy":
        with path.open("r+b") as file:
            file.write(content)
        check(config, [7, 1999])
    else:
        path.unlink()
        start(config).withdraw("chest", range(32))
        check(config, [*range(32), 1999])


def test_their_only_copy_is_kept_on_a_full_disk(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    config = part(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(Incoming, "write", fail)
        with pytest.raises(OperationFailed, match="free space"):
            start(config).store.open("chest")
    check(config, [7, 1999])


def test_the_store_that_was_away_may_be_the_damaged_one(tmp_path):
    config = part(tmp_path, between=(7, 100, 200, 300), later=(1999,))
    flip_byte(max(data_files(config.stores[1]), key=os.path.getsize), 1990 * LONG[0].nbytes)
    check(config, [7, 100, 200, 300, 1999])


def test_no_record_is_taken_for_another_that_a_restored_site_gave_its_id(tmp_path):
    config = site_in(tmp_path, values=LONG)
    back_up(folders := [config.state, *config.stores], "old")
    append(start(config), MORE - 0.5)
    found = files(config.stores[0] / "format-2" / "datasets")
    others = {path: path.read_bytes() for path in found}
    restore(folders, ["old"] * 3)
    append(site := start(config), MORE)
    for store in config.stores:
        flip_byte(min(data_files(store), key=os.path.getsize))
    site.withdraw("chest", [2003])
    for path, content in others.items():
        path.write_bytes(content)
    with pytest.raises(ObjectLost, match="damaged"):
        _ = start(config).store.open("chest").fields
