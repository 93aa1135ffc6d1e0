"""Saves and deletes of one name from several sessions, some of them held up on the way."""

import pytest
import torch

import farpoint as fp
from farpoint.client.transport import issue
from farpoint.site.store._order import Timing, WriteOrder
from farpoint.wire import limits
from tests.simulation.client import Died
from tests.simulation.scenes import next_kernel_takes, ones

WRITES = {
    "save": lambda site, x: site.save("w", {"x": x}, overwrite=True),
    "delete": lambda site, x: site.delete("w"),
}


def save(client, number):
    client.site("a").save("w", {"x": ones(client) * number}, overwrite=True)


def saved(client):
    return client.site("a").dataset("w")["x"][0].item()


def interrupt():
    raise KeyboardInterrupt


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("end", ["killed", "unplugged", "interrupted"])
def test_a_write_that_a_cut_held_back_cannot_undo_a_successors_save(world, ada, write, end):
    save(ada, 1)
    x = ones(ada)
    world.cut("ada", "a", 2)
    if end == "interrupted":
        world.after(0.3, interrupt)
    else:
        world.after(0.3, lambda: ada.crash(silently=end == "unplugged"))
    with pytest.raises((Died, KeyboardInterrupt)):
        WRITES[write](ada.site("a"), x)
    successor = world.connect("ada#2")
    save(successor, 2)
    world.run(10)
    assert saved(successor) == 2


def test_a_save_that_a_cut_held_back_cannot_undo_a_successors_delete(world, ada):
    save(ada, 1)
    x = ones(ada)
    world.cut("ada", "a", 2)
    world.after(0.3, ada.crash)
    with pytest.raises(Died):
        ada.site("a").save("w", {"x": x}, overwrite=True)
    successor = world.connect("ada#2")
    successor.site("a").delete("w")
    world.run(10)
    assert successor.site("a").datasets() == {}


@pytest.mark.parametrize("write", WRITES)
def test_a_frozen_client_that_wakes_is_told_that_it_was_overtaken(world, ada, write):
    save(ada, 1)
    x, successor = ones(ada), world.connect("ada#2")
    world.cut("ada", "a", 2)
    world.after(0.3, lambda: world.pause(ada, 5))
    world.after(0.5, lambda: save(successor, 2))
    with pytest.raises(fp.OperationFailed, match="another session"):
        WRITES[write](ada.site("a"), x)
    assert saved(ada) == 2
    ada.session.synchronize()


def test_a_dead_clients_save_that_lands_first_does_not_refuse_its_successors(world, ada):
    x, successor = ones(ada), world.connect("ada#2")
    y = ones(successor) * 2
    world.cut("ada", "a", 1)
    world.cut("ada#2", "a", 2)
    world.after(0.3, ada.crash)
    with pytest.raises(Died):
        ada.site("a").save("w", {"x": x})
    successor.site("a").save("w", {"x": y}, overwrite=True)
    assert saved(successor) == 2


def test_sessions_that_take_turns_are_never_refused(world, ada):
    other = world.connect("ada#2")
    for number in range(20):
        client = (ada, other)[number % 2]
        if number % 5 == 4:
            client.site("a").delete("w")
        else:
            next_kernel_takes(world.sites["a"], number % 3)
            save(client, number)
            assert saved(client) == number
    ada.session.synchronize()
    other.session.synchronize()


def test_a_sessions_own_writes_take_one_round_trip_each(world, ada, monkeypatch):
    x, requests, request = ones(ada), [], issue.request
    monkeypatch.setattr(issue, "request", lambda *given: requests.append(1) or request(*given))
    for write in ("save", "save", "delete", "save"):
        WRITES[write](ada.site("a"), x)
    assert len(requests) == 4


@pytest.mark.parametrize("write", WRITES)
def test_a_sessions_first_write_counts_its_wait_for_the_connection(world, ada, write):
    save(ada, 1)
    late = world.connect("ada#2")
    world.cut("ada#2", "a", 6)
    world.after(4, lambda: save(ada, 2))
    with pytest.raises(fp.OperationFailed, match="another session"):
        WRITES[write](late.site("a"), torch.ones(4))
    assert saved(ada) == 2


def test_a_save_counts_its_wait_for_its_own_upload(world, ada):
    world.patch(limits, "UPLOAD_PIECE_BYTES", 1024)
    world.patch(limits, "CREDIT_BYTES", 2048)
    save(ada, 1)
    successor = world.connect("ada#2")
    world.cut("ada", "a", 6)
    world.after(4, lambda: save(successor, 2))
    with pytest.raises(fp.OperationFailed, match="another session"):
        ada.site("a").save("w", {"x": torch.ones(4096)}, overwrite=True)
    assert saved(successor) == 2


def test_writes_that_each_began_just_before_the_last_do_not_go_back_far(tmp_path):
    order = WriteOrder(tmp_path / "state" / "run")
    (tmp_path / "state").mkdir()
    for received_at, began_at in ((11, 10), (12, 9.6)):
        order.check("w", Timing(received_at, received_at, began_at), lambda: True)
        order.note("w", Timing(received_at, received_at, began_at))
    with pytest.raises(fp.OperationFailed, match="another session"):
        order.check("w", Timing(13, 13, 9.2), lambda: True)
