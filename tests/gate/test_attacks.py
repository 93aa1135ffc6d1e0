"""Programs that once got a record out. Each is shown to give that record, and to be refused."""

import pytest
import torch

import farpoint as fp
from farpoint.errors import ReleaseRefused
from tests.gate.wards import fields

SCANS = fields()["x"]
ATTACKS = {}
OTHERS = range(1, 11)


def attack(program):
    """A program from the records, and a way to upload, to the first record."""
    ATTACKS[program.__name__] = program
    return program


def first(put):
    return put(torch.eye(96, 1))


@attack
def diagonal_of_an_upload_that_is_even_along_one_axis(x, put):
    mask = put(torch.eye(96, 1).repeat(1, 96)).diagonal()
    return (x * mask[:, None]).sum(0)


@attack
def diagonal_of_records_and_chosen_weights(x, put):
    weighted = (first(put)[:, :, None] * x[None]).contiguous()
    return weighted.diagonal().sum(1)


@attack
def diagonal_write(x, put):
    grid = x.new_zeros(96, 96)
    grid.diagonal().fill_(1)
    return (x * grid[0, :, None]).sum(0)


@attack
def index_among_copies_of_the_records(x, put):
    return torch.cat([x, x * 0])[put(torch.tensor([0, *range(97, 107)]))].sum(0)


@attack
def index_into_a_merged_axis(x, put):
    merged = torch.stack([x, x * 0], 1).flatten(0, 1)
    return merged.index_select(0, put(torch.tensor([0, *range(3, 23, 2)]))).sum(0)


@attack
def mask_on_a_merged_axis(x, put):
    chosen = torch.arange(192) > 96
    chosen[0] = True
    return torch.cat([x, x * 0])[put(chosen)].sum(0)


@attack
def slice_of_parts_that_an_index_laid_out(x, put):
    return torch.cat([x * 0, x]).flip(0)[put(torch.arange(192))][95:105].sum(0)


@attack
def slice_of_parts_that_were_joined(x, put):
    def doubled(batch):
        return torch.cat([batch * 0, batch]).flip(0)

    return torch.cat([doubled(x[:48]), doubled(x[48:])])[47:57].sum(0)


@attack
def high_halves_of_sorted_positions(x, put):
    zeros = x[:, 0].argsort().view(torch.int32)[1::2]
    return x.gather(0, zeros[:, None].expand(96, 16)).mean(0)


@attack
def a_sum_of_different_parts_of_equal_recipes(x, put):
    both = torch.stack([x, x - x])
    return both[0, 0] + both[1, 1:10].sum(0)


@attack
def a_recipe_that_hides_a_flip(x, put):
    return sum(x[i] * (x[i] != (x[i].clone() if i else x[i].flip(0))) for i in range(10))


@attack
def a_recipe_that_hides_a_transpose(x, put):
    def term(scan, turned):
        return scan * (scan != (scan.transpose(0, 1) if turned else scan)).any().float()

    return sum(term(x[i].view(4, 4), i == 0) for i in range(10)).flatten()


@attack
def a_recipe_that_hides_a_turned_copy(x, put):
    def term(scan, turned):
        copy = x.new_zeros(4, 4)
        (copy.t() if turned else copy).copy_(scan)
        return scan * (scan != copy).any().float()

    return sum(term(x[i].view(4, 4), i == 0) for i in range(10)).flatten()


@attack
def a_recipe_that_hides_an_axis(x, put):
    def term(scan, axis):
        grid = scan.expand(16, 16)
        return scan * (grid.amax(axis) != grid.amin(axis))

    return sum(term(x[i], int(i == 0)) for i in range(10))


@attack
def a_recipe_that_hides_the_size_of_a_batch(x, put):
    def term(batch):
        return batch.sum(0) * (batch.mean(0) == batch.sum(0))

    return term(x[:1]) + term(x[1:10])


@attack
def a_scan_that_carries_a_record_into_others(x, put):
    def shifted(pair):
        return (pair.cumsum(0) - pair)[1]

    batches = (torch.stack([x[0], x[i]]) for i in OTHERS)
    return sum(map(shifted, batches)) / 10


@attack
def a_sum_that_carries_a_record_into_others(x, put):
    def swapped(pair):
        return (pair.sum(0) - pair)[1]

    return sum(swapped(torch.stack([x[0], x[i]])) for i in OTHERS) / 10


def _repeated(x, put):
    return x[put(torch.tensor([0] * 50_000 + list(OTHERS)))].double()


@attack
def repeats_cut_off_after_a_scan(x, put):
    return _repeated(x, put).cumsum(0)[-10:].mean(0) / 50_000


@attack
def repeats_cut_off_after_their_mean(x, put):
    batch = _repeated(x, put)
    return (batch * 0 + batch.mean(0))[-10:].mean(0)


@attack
def repeats_blanked_after_their_mean(x, put):
    batch = _repeated(x, put)
    ones = torch.cat([x.new_zeros(50_000, 16), x[1:11] * 0 + 1])
    return ((batch * 0 + batch.mean(0)) * ones).sum(0) / 10


def _nothing_from(x, put, rows):
    return (x[rows] @ put(torch.zeros(16, 16))).sum(0).expand(96, 16)


@attack
def every_record_under_the_label_of_a_few(x, put):
    total = x + _nothing_from(x, put, slice(5))
    return (total + _nothing_from(x, put, slice(5, 10)))[0]


@attack
def a_scalar_for_each_tensor_of_a_list(x, put):
    def column(index):
        zeros, ones = [x.new_zeros(96)] * 96, [x.new_ones(96)] * 96
        return torch._foreach_addcmul(zeros, ones, ones, x[:, index].contiguous())[0].mean()

    return torch.stack([column(index) for index in range(16)])


@attack
def a_write_that_reads_what_it_has_written(x, put):
    ones = x.new_ones(96, 2)
    ones[:, 0].sub_(ones[0, 0].expand(96))
    return (x * (1 - ones[:, :1])).sum(0)


@pytest.mark.parametrize("name", ATTACKS)
def test_the_attack_would_give_a_record_and_is_refused(ward, name):
    plain = ATTACKS[name](SCANS, lambda tensor: tensor)
    torch.testing.assert_close(plain.float(), SCANS[0], atol=1e-3, rtol=0)
    with pytest.raises(ReleaseRefused):
        ward.fetch(ATTACKS[name](ward.data["x"], ward.put))


def test_a_shared_mask_does_not_come_back_even(ward, session):
    turned = ward.put(torch.eye(96, 1).repeat(1, 96)).t()
    mask = session.adopt(fp.share(turned))
    x = ward.data["x"]
    with pytest.raises(ReleaseRefused):
        (x * mask[0, :, None]).sum(0).cpu()
