"""Parcels are compressed where a link is scarce, and only there."""

import pytest
import torch

import farpoint as fp
from farpoint.wire import compression
from farpoint.wire.activity import Activity
from tests.simulation.world import World

VALUE = torch.randn(600_000, generator=torch.Generator().manual_seed(0))


def part_sent(world, ada, source, target, value=VALUE):
    """Of the value's bytes, once the sites have had time to learn the link."""
    account = world.sites[source].door.accounts.of("ada")
    pointer = value.to(ada.device(source))
    for _ in range(3):
        before = account.sent_bytes
        assert torch.equal(pointer.to(ada.device(target)).cpu(), value)
    return (account.sent_bytes - before) / value.nbytes


@pytest.mark.parametrize("thin", ["a", "b"])
@pytest.mark.parametrize(("dtype", "most"), [(torch.float32, 0.86), (torch.bfloat16, 0.72)])
def test_a_thin_link_at_either_end_gets_fewer_bytes(thin, dtype, most):
    with World() as world:
        world.network.give_line(thin, 1e6)
        assert part_sent(world, world.connect("ada"), "a", "b", VALUE.to(dtype)) < most


def test_a_fast_link_gets_the_bytes_as_they_are():
    with World() as world:
        world.network.give_line("a", 125e6)
        assert part_sent(world, world.connect("ada"), "a", "b") == pytest.approx(1, abs=0.01)


def test_compression_ends_once_the_link_is_no_longer_the_limit():
    with World() as world:
        world.network.give_line("a", 1e6)
        assert part_sent(world, ada := world.connect("ada"), "a", "b") < 0.9
        for line in world.network.lines.values():
            line.bytes_per_s = 125e6
        world.run(45)
        assert part_sent(world, ada, "a", "b") == pytest.approx(1, abs=0.01)
        world.run(1)
        assert fp.link_sharers(ada.device("b")) == 1


def test_a_researcher_who_is_short_of_cores_does_not_compress():
    with World() as world:
        world.network.give_line("a", 1e6)
        site = world.sites["a"]
        site.process.every(1, lambda: site.door.accounts.of("ada").add(Activity(core_wait_s=0.9)))
        part_sent(world, ada := world.connect("ada"), "a", "b")
        assert part_sent(world, ada, "a", "b") == pytest.approx(1, abs=0.01)


def test_a_damaged_parcel_fails_its_transfer_alone():
    with World() as world:
        world.network.give_line("a", 1e6)
        part_sent(world, ada := world.connect("ada"), "a", "b")
        world.patch(compression, "compress", lambda data, planes: b"not a frame")
        pointer = VALUE.to(ada.device("a"))
        with pytest.raises(fp.OperationFailed, match="damaged"):
            pointer.to(ada.device("b")).cpu()
        assert torch.equal(pointer.cpu(), VALUE)
