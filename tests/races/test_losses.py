"""What a researcher is told when a session at a site ends."""

import pickle

import pytest

import farpoint as fp
from farpoint.wire import limits
from tests.simulation.scenes import ones


def past_the_object_limit(world, ada):
    world.patch(limits, "OBJECTS_MAX", 0)


FAULTS = {
    "crash": (lambda world, ada: world.sites["a"].crash(), [fp.SiteUnreachable]),
    "shutdown": (lambda world, ada: world.sites["a"].door.shut_down(), [fp.SiteUnreachable]),
    "restart": (lambda world, ada: (world.sites["a"].crash(), world.sites["a"].start()), []),
    "power loss": (
        lambda world, ada: world.sites["a"].lose_power(),
        [fp.SiteUnreachable, fp.LeaseExpired],
    ),
    "cut": (lambda world, ada: world.cut("ada", "a", 40, one_way=True), [fp.LeaseExpired]),
    "limit": (past_the_object_limit, [fp.QuotaExceeded]),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_lost_pointer_raises_object_lost_whatever_else_it_raises(world, ada, fault):
    x, far, (inflict, other_kinds) = ones(ada), ones(ada, "b"), FAULTS[fault]
    inflict(world, ada)
    world.run(0.01)
    moved = x.to(far.device) if fault != "limit" else x
    for use in (x.cpu, moved.cpu, lambda: x + 1, lambda: fp.fetch(x).result()):
        with pytest.raises(fp.ObjectLost) as caught:
            use()
        for error in (caught.value, pickle.loads(pickle.dumps(caught.value))):
            assert all(isinstance(error, kind) for kind in (fp.ObjectLost, *other_kinds))
            assert type(error).__name__ in fp.__all__


def test_a_pointer_made_for_a_site_that_is_down_is_lost_too(world, ada):
    world.sites["a"].crash()
    with pytest.raises(fp.ObjectLost) as caught:
        ones(ada)
    assert isinstance(caught.value, fp.SiteUnreachable)


def test_a_site_that_was_never_reached_has_lost_nothing(world, ada):
    world.sites["a"].crash()
    with pytest.raises(fp.SiteUnreachable) as caught:
        ada.site("a").datasets()
    assert not isinstance(caught.value, fp.ObjectLost)


@pytest.mark.parametrize("input_first", [False, True])
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_client_that_was_frozen_is_told_that(world, ada, input_first, is_cut_off):
    x = ones(ada)
    if is_cut_off:
        world.cut("ada", "a", 35)
    world.pause(ada, 35, input_first=input_first)
    with pytest.raises(
        fp.LeaseExpired, match=r"^this process was frozen or asleep for 35 s"
    ) as caught:
        x.cpu()
    assert isinstance(caught.value, fp.ObjectLost)
    assert not isinstance(caught.value, fp.SiteUnreachable)


def test_a_short_freeze_does_not_take_the_blame_from_a_silent_site(world, ada):
    x = ones(ada)
    world.sites["a"].lose_power()
    world.pause(ada, 5)
    with pytest.raises(fp.SiteUnreachable, match=r"^a was silent.*frozen or asleep for 5 s"):
        x.cpu()
