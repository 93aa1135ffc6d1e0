import pytest
import torch

from farpoint.training import quantising
from tests.training.one_machine import coded

each_width = pytest.mark.parametrize("bits", quantising.BITS)


def drawn(count, dtype=torch.float32):
    """Blocks of very different sizes, from subnormal to nearly the largest, and some zeros."""
    source = torch.Generator().manual_seed(count)
    blocks = torch.randn(quantising.block_shape(count), generator=source, dtype=dtype)
    powers = torch.randint(-44, 35, (len(blocks), 1), generator=source)
    return (blocks * 10.0 ** powers.to(dtype)).where(blocks.abs() > 0.1, 0)


@each_width
@pytest.mark.parametrize("count", [1, 9, 512, 513, 100_000])
@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
def test_the_code_and_its_error_are_those_of_the_manual(bits, count, dtype):
    values = drawn(count, dtype)
    codes = quantising.encode_(error := values.clone(), bits)
    wanted = coded(values.flatten(), bits).view_as(values)
    assert codes.nbytes == len(values) * quantising.code_bytes(values.shape[1], bits)
    assert torch.equal(quantising.decode(codes, bits, dtype), wanted)
    assert torch.equal(error, values - wanted)


@each_width
def test_a_block_s_code_does_not_depend_on_its_neighbours(bits):
    values = drawn(20_000)
    apart = [quantising.encode_(part.clone(), bits) for part in values.tensor_split([1, 4, 23])]
    assert torch.equal(torch.cat(apart), quantising.encode_(values, bits))


@each_width
def test_no_change_stays_none(bits):
    codes = quantising.encode_(torch.zeros(2, 16), bits)
    assert not quantising.decode(codes, bits, torch.float32).any()


@each_width
@pytest.mark.parametrize("bad", [torch.nan, torch.inf, -torch.inf])
def test_a_value_that_is_not_finite_is_not_hidden(bits, bad):
    values = torch.ones(2, 16)
    values[1, 3] = bad
    decoded = quantising.decode(quantising.encode_(values, bits), bits, torch.float32)
    assert decoded.isfinite().all(1).tolist() == [True, False]


@pytest.mark.parametrize(("bits", "times_fewer"), [(8, 3.98), (4, 7.9), (1, 31)])
def test_the_scales_and_padding_add_little(bits, times_fewer):
    blocks, block = quantising.block_shape(1_000_001)
    assert blocks * quantising.code_bytes(block, bits) * times_fewer < 4 * 1_000_001
