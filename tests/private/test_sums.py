"""A private sum equals the same program on one machine, given the steward's kept keys."""

import copy
import math

import pytest
import scipy.stats
import torch
from torch import nn

import farpoint as fp
from tests.private.conftest import AMPLE, SITE
from tests.private.one_machine import kept_keys, sum_on_one_machine

ROWS = 48


def scans(*shape):
    return {"x": torch.randn(ROWS, *shape), "y": torch.randint(4, (ROWS,))}


def loss_of(model, record):
    return nn.functional.cross_entropy(model(record["x"][None]), record["y"][None])


def gradient_of(model):
    return lambda record: torch.autograd.grad(loss_of(model, record), list(model.parameters()))


def assert_same_bits(pointers, expected):
    fetched = torch.utils._pytree.tree_map_only(torch.Tensor, torch.Tensor.cpu, pointers)
    torch.testing.assert_close(fetched, expected, rtol=0, atol=0)


class Recurrent(nn.Module):
    def __init__(self):
        super().__init__()
        self.lstm, self.head = nn.LSTM(8, 12, batch_first=True), nn.Linear(12, 4)

    def forward(self, x):
        return self.head(self.lstm(x)[0][:, -1])


MODELS = {
    "mlp": (lambda: nn.Sequential(nn.Linear(16, 32), nn.Tanh(), nn.Linear(32, 4)), (16,)),
    "dropout": (lambda: nn.Sequential(nn.Linear(16, 32), nn.Dropout(), nn.Linear(32, 4)), (16,)),
    "cnn": (
        lambda: nn.Sequential(
            *(nn.Conv2d(1, 4, 3), nn.GroupNorm(2, 4), nn.ReLU(inplace=True), nn.MaxPool2d(2)),
            *(nn.Flatten(), nn.Linear(100, 4)),
        ),
        (1, 12, 12),
    ),
    "transformer": (
        lambda: nn.Sequential(
            nn.TransformerEncoderLayer(8, 2, 16, batch_first=True), nn.Flatten(), nn.Linear(48, 4)
        ),
        (6, 8),
    ),
    "lstm": (Recurrent, (6, 8)),
}


@pytest.mark.parametrize("is_planned", [False, True])
@pytest.mark.parametrize("kind", MODELS)
def test_training_equals_one_machine_bit_for_bit(clinic, kind, is_planned):
    build, shape = MODELS[kind]
    fields, local = scans(*shape), build()
    remote, data = copy.deepcopy(local).to(clinic.device), clinic.open(fields)
    terms = {"clip": 0.7, "noise": 1.1}
    batches = [*torch.randperm(ROWS).split(16), *torch.randperm(ROWS).split(16)]

    def stepper(model, summed):
        optimizer = torch.optim.Adam(model.parameters(), lr=0.01)

        def step(rows):
            for parameter, total in zip(model.parameters(), summed(rows), strict=True):
                parameter.grad = total / len(rows)
            optimizer.step()

        return step

    clinic.site.manual_seed(5)
    step = stepper(remote, lambda rows: data.sum(gradient_of(remote), rows, **terms))
    step = fp.plan(step) if is_planned else step
    for rows in batches:
        step(rows)
    clinic.session.synchronize()
    keys = iter(kept_keys(clinic.cluster, SITE)[-len(batches) :])
    terms["generator"] = torch.Generator().manual_seed(5)
    step = stepper(
        local,
        lambda rows: sum_on_one_machine(gradient_of(local), fields, rows, key=next(keys), **terms),
    )
    for rows in batches:
        step(rows)
    assert_same_bits(list(remote.parameters()), list(local.parameters()))


def test_backward_gives_one_records_gradient_and_leaves_earlier_ones_alone(clinic):
    fields, local = scans(16), nn.Linear(16, 4)
    remote, data = copy.deepcopy(local).to(clinic.device), clinic.open(fields)
    remote.weight.grad = earlier = torch.ones_like(remote.weight)

    def gradient(record):
        loss_of(remote, record).backward()
        return tuple(parameter.grad for parameter in remote.parameters())

    for _ in range(2):
        found = data.sum(gradient, range(ROWS), clip=1, noise=1)
        clinic.session.synchronize()
        terms = {"clip": 1, "noise": 1, "key": clinic.last_key()}
        assert_same_bits(
            found, sum_on_one_machine(gradient_of(local), fields, range(ROWS), **terms)
        )
    assert remote.bias.grad is None and remote.weight.grad is earlier
    assert earlier.cpu().eq(1).all()


def test_sums_inside_one_autocast_region(clinic):
    fields, local = scans(16), nn.Linear(16, 4)
    remote, data = copy.deepcopy(local).to(clinic.device), clinic.open(fields)
    with torch.autocast(clinic.device.type, torch.bfloat16):
        for _ in range(2):
            found = data.sum(gradient_of(remote), range(ROWS), clip=1, noise=1)
        assert remote(torch.ones(1, 16, device=clinic.device)).cpu().dtype == torch.bfloat16
    terms = {"clip": 1, "noise": 1, "key": clinic.last_key()}
    with torch.autocast("cpu", torch.bfloat16):
        expected = sum_on_one_machine(gradient_of(local), fields, range(ROWS), **terms)
    assert_same_bits(found, expected)


def results_of_many_kinds(record):
    x = record["x"]
    counter = torch.tensor([1.0, 2.0]).to(x.device)
    counter += x[:2]
    x.clamp_(min=0)
    nested = [x.double().view(4, 4).t(), (x.bfloat16(), x[:0])]
    return {
        "right": record["y"] == 1,
        "class": record["y"],
        "none": None,
        "counter": counter,
        "nested": nested,
    }


def test_results_keep_their_nesting_and_types_and_no_record_sees_anothers_writes(clinic):
    fields = scans(16)
    found = clinic.open(fields).sum(results_of_many_kinds, [3, -1, 7], clip=5, noise=1)
    clinic.session.synchronize()
    terms = {"clip": 5, "noise": 1, "key": clinic.last_key()}
    assert_same_bits(found, sum_on_one_machine(results_of_many_kinds, fields, [3, -1, 7], **terms))
    assert found["class"].dtype == torch.float32 and found["nested"][0].dtype == torch.float64


def test_a_function_too_large_for_one_turn_runs_in_parts(clinic):
    def large(record):
        x = record["x"].repeat(1 << 18)
        kept = x[:16] * 2
        for _ in range(9):
            x = x.roll(1) + torch.rand(1, device=x.device)
            kept += 1
        return x[:16], kept

    fields = scans(16)
    clinic.site.manual_seed(1)
    found = clinic.open(fields).sum(large, [0, 1], clip=99, noise=1)
    clinic.session.synchronize()
    terms = {"key": clinic.last_key(), "generator": torch.Generator().manual_seed(1)}
    assert_same_bits(found, sum_on_one_machine(large, fields, [0, 1], clip=99, noise=1, **terms))


def test_records_that_take_several_reads_are_all_summed(clinic):
    fields = {"x": torch.randn(12, 1 << 19)}
    found = (
        clinic.open(fields).sum(lambda record: record["x"] * 2, range(12), clip=9, noise=1).cpu()
    )
    terms = {"clip": 9, "noise": 1, "key": clinic.last_key()}
    assert_same_bits(found, sum_on_one_machine(lambda r: r["x"] * 2, fields, range(12), **terms))


HOSTILE = [0.0, 1e-30, 1e30, 3e38, -3e38, math.inf, -math.inf, math.nan]


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
def test_one_record_moves_a_sum_by_no_more_than_the_clip(clinic, dtype):
    ordinary, clip = 20, 0.5
    x = torch.cat([torch.randn(ordinary, 4), torch.tensor(HOSTILE)[:, None].expand(-1, 4)])
    x = torch.cat([x, torch.randn(2, 4)]).to(dtype)
    index = torch.tensor([0] * (len(x) - 2) + [3, -99])
    data = clinic.open({"x": x, "index": index}, epsilon=AMPLE)
    table = torch.ones(3, device=clinic.device)

    def total(rows):
        def amplified(record):
            return (record["x"] ** 5 * table[record["index"][None]]).double()

        return data.sum(amplified, rows, clip=clip, noise=1e-5).cpu()

    without = total(range(ordinary))
    for row in range(ordinary, len(x)):
        moved = (total([row, *range(ordinary)]) - without).norm()
        is_finite = (x[row] ** 5).isfinite().all() and index[row] == 0
        assert moved <= clip * is_finite + 1e-4, row


def test_a_finite_result_is_clipped_however_large(clinic):
    x = torch.tensor([[3e200, -4e200], [1.2e308, 1.6e308]], dtype=torch.float64)
    data = clinic.open({"x": x}, epsilon=AMPLE)
    for row, expected in enumerate([[0.6, -0.8], [0.6, 0.8]]):
        total = data.sum(lambda record: record["x"], [row], clip=1, noise=1e-5)
        assert total.tolist() == pytest.approx(expected, abs=1e-3)


def test_a_function_may_take_the_gradient_of_digamma(clinic):
    def gradient(record):
        x = record["x"].requires_grad_()
        return torch.autograd.grad(x.digamma().sum(), x)[0]

    total = clinic.open({"x": torch.ones(1, 1)}, epsilon=AMPLE).sum(
        gradient, [0], clip=9, noise=1e-5
    )
    assert total.item() == pytest.approx(math.pi**2 / 6, abs=1e-2)


def test_a_field_of_no_bytes_and_a_result_of_none(clinic):
    data = clinic.open({"x": torch.zeros(20, 0)}, epsilon=AMPLE)
    count = data.sum(lambda record: record["x"].sum() + 1, range(20), clip=1, noise=1e-5)
    assert count.item() == pytest.approx(20, abs=1e-3)
    assert data.sum(lambda record: record["x"], range(20), clip=1, noise=1).tolist() == []


def test_noise_is_gaussian_on_a_grid_and_never_repeats(clinic):
    data, deviation = clinic.open(scans(16)), 3 * 0.25
    draws = []
    for _ in range(2):
        clinic.site.manual_seed(0)
        zeros = data.sum(lambda record: record["x"].new_zeros(100_000), [0], clip=0.25, noise=3)
        draws.append(zeros.cpu().double() / deviation)
    assert torch.equal(draws[0] * 16, (draws[0] * 16).round())
    spread = draws[0] + (torch.rand(100_000) - 0.5) / 16
    assert scipy.stats.kstest(spread, "norm").pvalue > 1e-9
    assert abs(torch.corrcoef(torch.stack(draws))[0, 1]) < 0.025
    assert abs(torch.corrcoef(draws[0].view(2, -1))[0, 1]) < 0.035
    keys = kept_keys(clinic.cluster, SITE)
    assert len(set(keys)) == len(keys)


def test_a_sum_is_open(clinic):
    fields = scans(16)
    data = clinic.open(fields)
    total = data.sum(lambda record: record["x"], range(ROWS), clip=1, noise=1)
    elsewhere = total.to(clinic.session.sites["site-01"].device)
    assert torch.equal(elsewhere.cpu(), total.cpu())
    clinic.site.save("a-private-sum", {"total": total})
    assert torch.equal(clinic.site.dataset("a-private-sum")["total"].cpu(), total.cpu())
    assert any(entry.detail == "a private sum" for entry in clinic.audited(data.name))


def test_a_dataset_shows_its_shapes_and_types(clinic):
    data = clinic.open(scans(2, 3))
    assert len(data) == ROWS
    described = {name: (item.shape, item.dtype) for name, item in data.fields.items()}
    assert described == {"x": ((2, 3), torch.float32), "y": ((), torch.int64)}


def test_a_site_keeps_no_keys_unless_told_to(cluster, session):
    cluster.add_dataset(SITE, "no-keys", scans(16))
    cluster.grant(SITE, "no-keys")
    session.sites[SITE].private("no-keys").sum(lambda r: r["x"], [0], clip=1, noise=1).cpu()
    assert not kept_keys(cluster, SITE)


def test_a_function_may_read_a_save(clinic):
    fields, weights = scans(16), torch.randn(16)
    clinic.site.save("weights-for-a-sum", {"w": weights})
    saved = clinic.site.dataset("weights-for-a-sum")["w"]
    found = clinic.open(fields).sum(lambda r: r["x"] * saved, range(ROWS), clip=1, noise=1).cpu()
    terms = {"clip": 1, "noise": 1, "key": clinic.last_key()}
    expected = sum_on_one_machine(lambda r: r["x"] * weights, fields, range(ROWS), **terms)
    assert torch.equal(found, expected)


@pytest.mark.parametrize("draws", [True, False])
def test_a_sum_that_fails_before_it_draws_poisons_the_generator(clinic, draws):
    data = clinic.open(scans(8), epsilon=AMPLE)
    clinic.site.manual_seed(7)
    failed = torch.ones(8, device=clinic.device)[torch.arange(8) + 1]
    dropout = nn.Dropout().train(draws)
    total = data.sum(lambda record: dropout(record["x"] * failed), range(ROWS), clip=1, noise=1)
    later = torch.rand(3, device=clinic.device)
    for each in (total, later) if draws else (total,):
        with pytest.raises(fp.OperationFailed):
            each.cpu()
    if not draws:
        assert_same_bits(later, torch.rand(3, generator=torch.Generator().manual_seed(7)))


def test_a_restored_state_undoes_a_sums_draws(clinic):
    data = clinic.open(scans(8), release="aggregates")

    def total():
        return data.sum(lambda record: nn.Dropout()(record["x"]), range(ROWS), noise=0).tolist()

    state = torch.get_rng_state()
    first, second = total(), total()
    torch.set_rng_state(state)
    with torch.random.fork_rng():
        assert total() == first != second
    assert total() == first


def test_an_upload_that_a_sums_function_wrote_to_and_kept_has_no_value(clinic):
    fields, kept = scans(3), []
    data = clinic.open(fields, release="aggregates")

    def weighted(record):
        if not kept:
            kept.append(torch.tensor([1.0, 1.0, 2.0]).to(clinic.device))
            kept[0] /= kept[0].sum()
        return record["x"] * kept[0]

    expected = fields["x"].sum(0) * torch.tensor([0.25, 0.25, 0.5])
    torch.testing.assert_close(data.sum(weighted, range(ROWS), noise=0).cpu(), expected)
    with pytest.raises(fp.PlanError, match="made and kept"):
        data.sum(weighted, range(ROWS), noise=0)
    with pytest.raises(fp.FarpointError):
        kept[0].tolist()
