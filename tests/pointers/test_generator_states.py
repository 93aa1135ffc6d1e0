"""A site takes every state that a generator can have, and no other."""

import struct

import pytest
import torch

import farpoint as fp


def draw_from(state, device):
    torch.get_device_module(device).set_rng_state(state, device)
    return torch.rand(700, device=device).cpu()


@pytest.mark.parametrize("drawn", [0, 1, 623, 624, 625])
def test_a_state_at_any_position_gives_the_same_draws(session, drawn):
    generator = torch.Generator().manual_seed(drawn)
    torch.rand(drawn, generator=generator)
    at_site = draw_from(generator.get_state(), session.sites["site-00"].device)
    assert torch.equal(at_site, torch.rand(700, generator=generator))


@pytest.mark.parametrize(("left", "index"), [(624, 624), (2, 624), (624, 2), (1, 1 << 32)])
def test_a_state_that_points_past_its_words_is_refused(session, left, index):
    state = torch.Generator().manual_seed(0).get_state()
    struct.pack_into("=i", state.numpy(), 8, left)
    struct.pack_into("=Q", state.numpy(), 16, index)
    with pytest.raises(fp.OperationFailed, match="no generator's state"):
        draw_from(state, session.sites["site-00"].device)
