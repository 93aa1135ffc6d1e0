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
        return torch.cat([batch * 0, batch]) @ put(torch.eye(16))

    return torch.cat([doubled(x[:48].flip(0)), doubled(x[48:])])[95:105].sum(0)


@attack
def index_among_parts_that_a_mask_laid_out(x, put):
    parts = torch.stack([x, x * 0], 1)[x.new_ones(96, 2).bool()]
    return parts[put(torch.tensor([0, *range(3, 23, 2)]))].sum(0)


@attack
def a_mask_that_adds_each_record_in_its_own_place(x, put):
    every = x.new_ones(96).bool()
    return x.new_ones(96, 16).index_put((every,), x, accumulate=True).cpu()[0] - 1


@attack
def a_mask_that_lays_records_side_by_side_in_one_row(x, put):
    top_row = put(torch.eye(2, 1).repeat(1, 96).bool())
    return x.new_zeros(2, 96, 16).index_put((top_row,), x, accumulate=True).sum(0).cpu()[0]


@attack
def a_mask_as_the_second_index_of_a_write(x, put):
    indices = (x.new_zeros(96).long(), x.new_ones(96).bool())
    return x.new_zeros(2, 96, 16).index_put(indices, x, accumulate=True).sum(0).cpu()[0]


@attack
def a_mask_as_the_second_index_of_a_read(x, put):
    weighted = x[:, None] * first(put)
    return weighted[put(torch.arange(96)), x.new_ones(96).bool()].sum(0)


@attack
def a_mask_beside_records_that_index_a_table(x, put):
    table = put(torch.arange(256, dtype=torch.uint8)[:, None].repeat(1, 96))
    octets = x.view(torch.uint8).t().long()
    return table[octets, x.new_ones(96).bool()].cpu().t().contiguous().view(torch.float32)[0]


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


@attack
def a_loss_kernel_that_squeezes_its_operands(x, put):
    def column(index):
        chance = x[:, index, None].sigmoid()
        mask = first(put)[:, 0]
        gradient = torch.ops.aten.binary_cross_entropy_backward(mask, chance, chance * 0, None, 0)
        return (gradient.sum() - 1).log()

    return torch.stack([column(index) for index in range(16)])


@attack
def a_constant_beside_rows_of_zeros(x, put):
    others = torch.cat([x.new_zeros(1, 1), x[1:, :1] * 0 + 1])
    mask = torch.cat([others, x.new_ones(96, 1)], 1) @ put(torch.tensor([[-1.0], [1.0]]))
    return (x * mask).sum(0)


@attack
def rows_of_zeros_as_the_input_of_a_gradient(x, put):
    below = torch.cat([x.new_zeros(1, 16), x[1:] @ x.new_zeros(16, 16) - 1])
    return torch.ops.aten.threshold_backward(x, below, -0.5).sum(0)


def _alone(x, row):
    buffer = x.new_zeros(96, 16)
    buffer[row] = x[row]
    return buffer


@attack
def every_record_beside_one_among_zeros(x, put):
    terms = (torch.cat([_alone(x, row), x], 1)[:, :, None].sum(2) for row in OTHERS)
    return sum(terms).cpu()[0, 16:] / 10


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


def test_a_product_with_zeros_does_not_pass_for_one_record(ward):
    """Its zeros keep the sign of every record that they were multiplied by."""

    def signs(x):
        high_bytes = ((_alone(x, row) * x).view(torch.uint8)[:, 3::4, None] for row in OTHERS)
        return sum(term.sum(2) for term in high_bytes).cpu()[11:] > 0

    assert torch.equal(signs(SCANS), SCANS[11:] < 0)
    with pytest.raises(ReleaseRefused):
        signs(ward.data["x"])


def test_a_model_fed_only_noise_would_give_its_targets_away(ward):
    def gradient(targets, put):
        model, noise = put(torch.nn.Linear(16, 16)), torch.rand_like(targets)
        (model(noise) * targets).sum().backward()
        return noise, model.weight.grad

    noise, plain = gradient(SCANS[:12], lambda model: model)
    solved = torch.linalg.lstsq(noise.t(), plain.t()).solution
    torch.testing.assert_close(solved, SCANS[:12], atol=1e-3, rtol=0)
    with pytest.raises(ReleaseRefused, match="noise"):
        gradient(ward.data["x"][:12], ward.put)[1].cpu()
