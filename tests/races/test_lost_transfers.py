"""A loss that cancels a transfer is no idle one, although its site had run all that it was sent."""

import pytest

import farpoint as fp
from farpoint.wire.limits import MIB
from tests.simulation.excuses import pair
from tests.simulation.scenes import ones


@pytest.fixture
def moved(world, ada):
    """It is on its way for some seconds more."""
    world.network.bytes_per_s[pair("a", "b")] = MIB
    ones(ada, "b")
    return ones(ada, "a", MIB).to(ada.device("b"))


def crash_after(world, duration_s):
    world.run(duration_s)
    world.sites["a"].crash()
    world.run(2)


def test_the_end_of_a_block_raises_it(world, ada, moved):
    with pytest.raises(fp.SiteUnreachable), ada.session:
        crash_after(world, 1)


@pytest.mark.parametrize("is_early", [True, False])
def test_a_mark_fails(world, ada, moved, is_early):
    early = ada.session.mark()
    crash_after(world, 1)
    with pytest.raises(fp.SiteUnreachable):
        world.result(early if is_early else ada.session.mark())


def test_a_pending_mark_fails_although_another_call_has_seen_the_loss(world, ada, moved):
    pending = ada.session.mark()
    world.run(1)
    world.cut("ada", "b", 4)
    crash_after(world, 0)
    with pytest.raises(fp.SiteUnreachable):
        ones(ada, "a")
    with pytest.raises(fp.SiteUnreachable):
        world.result(pending)


def test_it_is_not_raised_again_once_it_is_seen(world, ada, moved):
    world.run(1)
    world.cut("ada", "b", 4)
    crash_after(world, 0)
    with pytest.raises(fp.SiteUnreachable):
        ones(ada, "a")
    ada.session.synchronize()


def test_a_loss_after_the_transfer_is_idle(world, ada, moved):
    with ada.session:
        crash_after(world, 10)
        assert world.result(ada.session.mark()) is None
        assert moved.sum().item() == MIB
