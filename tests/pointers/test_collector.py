"""A collection runs only when a storage cannot be found, and always when one is garbage."""

import ctypes
import gc
import random
import sys
import threading
import types
import weakref

import pytest
import torch

import farpoint as fp
from farpoint.client.pointer import Pointer
from farpoint.client.transport import collector
from farpoint.client.transport.untracking import Untracker
from farpoint.wire.limits import COLLECT_S
from tests.plans.twins import dataset, draw_rows, network, trainer

pytestmark = pytest.mark.skipif(not collector._search, reason="the native module is not built")
GLOBAL = []


@pytest.fixture
def device(session):
    return session.sites["site-00"].device


@pytest.fixture
def rounds(session, monkeypatch):
    """Runs rounds of a collector of its own, and counts their collections. No other runs."""
    own = collector.Collector(lambda: list(session._courier.streams.values()), Untracker(Pointer))
    run_round = own.run_round
    monkeypatch.setattr(collector.Collector, "run_round", lambda self: None)

    def run(count):
        before = own.collections
        for _ in range(count):
            session.synchronize()
            run_round()
        return own.collections - before

    run.collector = own
    gc.disable()
    yield run
    gc.enable()


class Holder:
    def __init__(self, value):
        self.value, self.me = value, self


def suspended(value):
    yield value


def test_pointers_in_use_bring_no_collection(device, rounds, monkeypatch):
    def new():
        return torch.ones(2, device=device)

    monkeypatch.setattr(sys.modules[__name__], "GLOBAL", [new()])
    monkeypatch.setattr(torch.nn, "kept_by_a_library", new(), raising=False)
    monkeypatch.setattr(Holder, "shared", new(), raising=False)
    held = [Holder(new()), suspended(new()), (lambda x: lambda: x)(new()), [[0]] * 5000 + [new()]]
    entered, release = threading.Event(), threading.Event()

    def hold_in_a_thread():
        own = new()
        entered.set()
        release.wait()
        return own

    thread = threading.Thread(target=hold_in_a_thread)
    thread.start()
    entered.wait()
    try:
        for _ in range(4):
            held.append(new())
            assert rounds(2) == 0
    finally:
        release.set()
        thread.join()


@pytest.mark.parametrize("wrap", [fp.plan, lambda step: step])
def test_training_brings_no_collection(device, rounds, wrap):
    model = network(device)
    step = wrap(trainer(model, torch.optim.AdamW(model.parameters()), *dataset(device)))
    losses = [step(draw_rows()) for _ in range(6)]
    gc.collect()
    for _ in range(6):
        losses.append(step(draw_rows()))
        assert rounds(1) == 0
    # Only PyTorch holds the gradients of an idle model, unless a plan made them.
    assert rounds(4) == (0 if wrap is fp.plan else 2)


def test_a_cycle_goes_in_two_rounds_whenever_it_is_dropped(cluster, session, device, rounds):
    for age in (0, 1, 2, 3, 4) * 3:
        holder = Holder(torch.ones(2, device=device))
        rounds(age)
        gone = weakref.ref(holder)
        del holder
        assert rounds(2) == 1
        assert gone() is None


def test_a_cycle_through_a_frozen_object_goes(device, rounds):
    holder = Holder(torch.ones(2, device=device))
    gone = weakref.ref(holder)
    gc.freeze()
    del holder
    try:
        rounds(2)
        assert gone() is None
    finally:
        gc.unfreeze()


def test_rounds_are_short_unless_collections_are_futile(session, device, rounds):
    own = rounds.collector
    holder = Holder(torch.ones(2, device=device))
    del holder
    assert rounds(4) == 1
    assert 2 * own.round_s <= 1
    pointer = torch.ones(2, device=device)
    address = id(pointer)
    ctypes.pythonapi.Py_IncRef(ctypes.c_void_p(address))
    del pointer
    rounds(3)
    slow_s = own.round_s
    ctypes.pythonapi.Py_DecRef(ctypes.c_void_p(address))
    rounds(2)
    assert 2 * slow_s == COLLECT_S and 2 * own.round_s <= 1


def test_searching_beside_a_thread_that_trains(session, device):
    """Reading `grad` here once raised a tensor that `zero_grad` was freeing."""
    model, is_done = network(device), threading.Event()
    step = trainer(model, torch.optim.SGD(model.parameters()), *dataset(device))
    session.synchronize()
    (stream,), found = session._courier.streams.values(), []

    def search():
        paths = b""
        while not is_done.wait(1e-5):
            keys = {(stream, number) for number in list(stream.live)}
            count = len(keys)
            paths = collector._search(keys, (), paths, 3000 if found else 10**6, collector._TOOLS)
            found.append(count - len(keys))

    thread = threading.Thread(target=search)
    thread.start()
    try:
        losses = [step(draw_rows()) for _ in range(100)]
    finally:
        is_done.set()
        thread.join()
    assert losses[-1].item() > 0
    assert max(found) >= 6


def test_without_the_native_module_every_other_round_collects(device, rounds, monkeypatch):
    monkeypatch.setattr(collector, "_search", None)
    assert rounds(2) == 0
    holder = Holder(torch.ones(2, device=device))
    gone = weakref.ref(holder)
    assert rounds(4) == 2
    del holder
    assert (rounds(2), gone()) == (1, None)


def test_an_id_that_another_session_has_proves_nothing(cluster, device, rounds):
    holder = Holder(torch.ones(2, device=device))
    with cluster.connect() as other:
        kept = [torch.ones(2, device=other.sites["site-00"].device) for _ in range(20)]
        holder.value = kept, holder.value
        assert rounds(4) == 0
        del holder
        assert rounds(2) == 1


def test_a_pointer_that_only_c_code_holds_costs_a_collection_every_other_round(device, rounds):
    pointer = torch.ones(2, device=device)
    address = id(pointer)
    ctypes.pythonapi.Py_IncRef(ctypes.c_void_p(address))
    del pointer
    assert rounds(6) == 3
    ctypes.pythonapi.Py_DecRef(ctypes.c_void_p(address))
    assert rounds(4) == 0


def test_the_search_frees_nothing_that_it_has_yet_to_visit(device):
    """The wanted keys are themselves reachable, from the caller's frame."""
    near = [torch.ones(1, device=device)._location[0] for _ in range(1000)]
    freed = []

    class Id(int):
        def __del__(self):
            freed.append(len(wanted))

    wanted = {(storage.place.stream, Id(storage.id)) for storage in near}
    collector._search(wanted, (), b"", 1_000_000, collector._TOOLS)
    assert freed == [0] * 1000


def test_the_search_leaves_no_trace(device, rounds):
    base = torch.ones(4, device=device, requires_grad=True) * 2
    view, variables = base[1:], locals()
    base.add_(1)
    later = Holder(None)
    counts = [sys.getrefcount(each) for each in (base, view, later)]
    rounds(4)
    assert [sys.getrefcount(each) for each in (base, view, later)] == counts
    assert "later" not in variables
    assert not gc.isenabled()


@pytest.mark.parametrize("seed", range(3))
def test_no_garbage_outlives_two_rounds_of_a_changing_graph(device, rounds, seed):
    chance, root, known = random.Random(seed), types.SimpleNamespace(edges=[]), []

    def reachable():
        found, pending = {}, [root]
        while pending:
            if id(node := pending.pop()) not in found:
                found[id(node)] = node
                pending += node.edges
        return list(found.values())

    def change():
        nodes = reachable()
        for node in chance.choices(nodes, k=3):
            new = Holder(torch.ones(1, device=device))
            new.edges = [chance.choice(nodes)]
            node.edges.append(new)
            known.append(weakref.ref(new))
        if (edges := chance.choice(nodes).edges) and chance.random() < 0.4:
            edges.pop(chance.randrange(len(edges)))
        alive = set(map(id, reachable()))
        return [each for each in known if each() and id(each()) not in alive]

    dropped, earlier = 0, []
    for _ in range(30):
        garbage = change()
        rounds(1)
        assert not any(each() for each in earlier)
        dropped, earlier = dropped + len(garbage), garbage
    assert dropped


@pytest.fixture
def many(device, rounds, monkeypatch):
    """So many pointers that the collector no longer searches, and has untracked them."""
    monkeypatch.setattr(collector, "_MANY_STORAGES", 100)
    threshold, pointers = gc.get_threshold(), [torch.ones(2, device=device) for _ in range(200)]
    rounds(2)
    yield pointers
    pointers.clear()
    rounds(1)
    assert gc.get_threshold() == threshold


@pytest.mark.skipif(sys.version_info >= (3, 14), reason="dictionaries are always tracked")
def test_a_collection_does_not_visit_many_plain_pointers(many):
    parts = [(each, vars(each), each._location, each._location[0]) for each in many]
    assert not any(gc.is_tracked(part) for each in parts for part in each)
    assert sum(many).tolist() == [200, 200]


def _hooked(pointer):
    pointer.requires_grad_().register_hook(lambda _, me=pointer: None)


CYCLES = {
    "a holder": Holder,
    "an attribute": lambda pointer: setattr(pointer, "me", pointer),
    "its dictionary": lambda pointer: vars(pointer).update(me=[pointer]),
    "a hook": _hooked,
}


@pytest.mark.parametrize("through", CYCLES)
@pytest.mark.parametrize("are_still_many", [True, False])
def test_one_of_many_pointers_goes_in_two_rounds_from_a_later_cycle(
    many, rounds, through, are_still_many
):
    pointer = many.pop()
    if not are_still_many:
        many.clear()
        rounds(2)
    stream, number = pointer._location[0].place.stream, pointer._location[0].id
    CYCLES[through](pointer)
    del pointer
    assert number in stream.live
    rounds(2)
    rounds(1)
    assert number not in stream.live


def test_untracking_holds_no_tuple_that_another_thread_is_building(many):
    """Python resizes such a tuple in place, and fails if anything else refers to it."""
    untracker, is_done = Untracker(Pointer), threading.Event()

    def scan():
        for _ in range(15):
            untracker.untrack_plain()
        is_done.set()

    thread = threading.Thread(target=scan)
    thread.start()
    try:
        while not is_done.is_set():
            assert len(tuple(number for number in range(5000))) == 5000
    finally:
        thread.join()


def test_searching_resumes_once_the_pointers_are_few(many, rounds):
    del many[10:]
    rounds(1)
    assert rounds(6) == 0


def test_hidden_pointers_are_looked_for_only_while_some_may_live(device, rounds, many, monkeypatch):
    def looks_before_freeing_a_cycle():
        looks.clear()
        Holder(torch.ones(2, device=device))
        assert rounds(2) == 1
        return len(looks)

    del many[1:]
    rounds(3)
    looks, track_all = [], Untracker.track_all
    monkeypatch.setattr(Untracker, "track_all", lambda self: looks.append(track_all(self)))
    assert looks_before_freeing_a_cycle() == 1
    many.clear()
    rounds(1)
    assert looks_before_freeing_a_cycle() == 0


@pytest.mark.parametrize("how", ["data", "resize", "set"])
def test_a_hidden_pointer_that_takes_a_new_storage_goes_with_its_cycle(device, rounds, many, how):
    pointer = many.pop()
    many.clear()
    rounds(2)
    if how == "data":
        pointer.data = torch.ones(2, device=device)
    elif how == "set":
        pointer.set_(torch.ones(2, device=device))
    else:
        pointer.resize_(500)
    rounds(1)
    stream, number = pointer._location[0].place.stream, pointer._location[0].id
    pointer.me = pointer
    del pointer
    rounds(2)
    assert number not in stream.live
