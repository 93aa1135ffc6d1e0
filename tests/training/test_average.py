import collections
import contextlib
import time

import numpy as np
import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.training import averaging, routes

DTYPES = [torch.float16, torch.bfloat16, torch.float32, torch.float64, torch.complex64]
SHAPES = [(), (1,), (0, 3), (7,), (33, 5), (3, 67, 11)]
Pair = collections.namedtuple("Pair", "left right")


def formula(tensors, weights=None):
    if tensors[0].dtype in (torch.float16, torch.bfloat16):
        return formula([each.float() for each in tensors], weights).to(tensors[0].dtype)
    if weights is None:
        return sum(tensors[1:], tensors[0]) / len(tensors)
    terms = [weight * tensor for weight, tensor in zip(weights, tensors, strict=True)]
    return sum(terms[1:], terms[0]) / sum(weights)


def drawn(seed, shapes=SHAPES, dtypes=DTYPES):
    source = torch.Generator().manual_seed(seed)
    return [torch.randn(s, dtype=dtype, generator=source) for s in shapes for dtype in dtypes]


def assert_bits(got, wanted):
    assert (got.dtype, got.shape) == (wanted.dtype, wanted.shape)
    if wanted.numel():
        assert torch.equal(*(each.cpu().reshape(-1).view(torch.uint8) for each in (got, wanted)))


@pytest.fixture
def devices(session):
    return [site.device for site in session.sites.values()]


def _last(homes, size_bytes):
    return (len(homes) - 1,)


def _first_and_last(homes, size_bytes):
    return tuple({0, len(homes) - 1})


@pytest.fixture(params=["whole", "pieces", "split", "one summer", "two summers"])
def route(request, monkeypatch):
    if request.param != "whole":
        monkeypatch.setattr(averaging, "PIECE_BYTES", 2000)
        monkeypatch.setattr(averaging, "AHEAD_BYTES", 3000)
    if request.param == "split":
        monkeypatch.setattr(routes, "SPLIT_SAVING_BYTES", 0)
    if chosen := {"one summer": _last, "two summers": _first_and_last}.get(request.param):
        monkeypatch.setattr(averaging, "summers_of", chosen)


@pytest.mark.parametrize("weights", [None, [3, 0.7, 11]])
def test_every_route_gives_the_formula_s_bits_at_each_site(devices, route, weights):
    values = [drawn(seed) for seed in range(3)]
    moved = [[t.to(device) for t in own] for own, device in zip(values, devices, strict=True)]
    for means, device in zip(fp.average(moved, weights), devices, strict=True):
        for mean, column in zip(means, zip(*values, strict=True), strict=True):
            assert mean.device == device
            assert_bits(mean, formula(column, weights))


@pytest.mark.parametrize("count", [1, 2, 5, 16])
@pytest.mark.parametrize("shapes", [SHAPES, [(3,)], [(0,)], [(4099,)]], ids=len)
def test_on_the_cpu(route, count, shapes):
    values = [drawn(seed, shapes) for seed in range(count)]
    weights = [1.3**n for n in range(count)]
    for means in fp.average(values, weights):
        for mean, column in zip(means, zip(*values, strict=True), strict=True):
            assert_bits(mean, formula(column, weights))


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16], ids=str)
@pytest.mark.parametrize("weights", [None, [30_000] * 40], ids=["equal", "by records"])
def test_the_mean_of_many_equal_halves_is_that_value(devices, dtype, weights):
    values = torch.linspace(1, 3, 129).to(dtype)
    copies = [values.to(devices[number % 2]) for number in range(40)]
    assert_bits(fp.average(copies, weights)[0], values)


def test_results_are_separate_tensors(route):
    values = [drawn(seed, [(5,), (900,)], [torch.float32]) for seed in range(3)]
    results = [t for own in fp.average(values) for t in own]
    results += fp.average([own[1] for own in values]) + fp.average([values[0][0]])
    storages = [t.untyped_storage().data_ptr() for t in results + values[0]]
    assert len(set(storages)) == len(storages)
    assert all(t.storage_offset() == 0 for t in results)


def test_a_value_larger_than_the_credit_is_split(devices):
    values = [drawn(seed, [(9_000_001,)], [torch.float32])[0] for seed in range(3)]
    means = fp.average([t.to(device) for t, device in zip(values, devices, strict=True)], [1, 2, 4])
    for mean in means:
        assert_bits(mean, formula(values, [1, 2, 4]))


@pytest.mark.parametrize(
    ("sharers", "size_bytes", "summers"),
    [
        ([1, 1, 1, 1], 110_000, ()),
        ([1, 1, 1, 1], 85_000_000, (0, 1, 2, 3)),
        ([256, 256], 85_000_000, ()),
        ([8, 4, 1, 1], 110_000, ()),
        ([16, 8, 4, 1], 110_000, ()),
        ([32, 8, 4, 1], 110_000, (3,)),
        ([1, 1, 1, 1], 2_000_000, (0, 1, 2, 3)),
        ([256, 4, 64, 8], 110_000, (1,)),
        ([256, 128, 128, 256], 110_000, (1, 2)),
        ([1.7, 1, 1, 1], 85_000_000, (0, 1, 2, 3)),
        ([9, 1, 1, 1], 85_000_000, (1,)),
        ([9.5, 8.2, 8.4, 8.3], 85_000_000, (0, 1, 2, 3)),
        ([64, 64, 64, 64], 110_000, (0, 1, 2, 3)),
    ],
)
def test_the_quietest_sites_add_up(sharers, size_bytes, summers):
    assert routes.best_summers(sharers, size_bytes) == summers


def test_a_route_is_kept_until_another_is_clearly_better(monkeypatch):
    for sharers, summers in [
        ([256, 4, 64, 8], (1,)),
        ([256, 16, 64, 2], (1,)),
        ([256, 128, 64, 2], (3,)),
        ([128, 64, 64, 64], (1, 2)),
        ([64, 64, 64, 64], (0, 1, 2, 3)),
        ([256, 128, 64, 2], (3,)),
        ([16, 1, 1, 4], (3,)),
        ([8, 1, 1, 1], ()),
        ([16, 1, 1, 4], ()),
    ]:
        monkeypatch.setattr(fp, "link_sharers", sharers.__getitem__)
        assert routes.summers_of(range(4), 110_000) == summers


def test_a_plan_changes_its_route_while_a_link_is_crowded(make_cluster):
    cluster = make_cluster(sites=3, rtt_ms=40)
    values = [drawn(seed, [(300_000,)], [torch.float32])[0] for seed in range(3)]
    with contextlib.ExitStack() as sessions:
        ours, *others = [sessions.enter_context(cluster.connect()) for _ in range(13)]
        homes = tuple(site.device for site in ours.sites.values())
        moved = [value.to(home) for value, home in zip(values, homes, strict=True)]
        mean = fp.plan(lambda: fp.average(moved))

        def run_until(wanted, crowd):
            deadline, replays = time.monotonic() + 60, 0
            while replays < 2:
                assert time.monotonic() < deadline
                for session in crowd:
                    one, other, _ = session.sites.values()
                    torch.ones(1, device=one.device).to(other.device)
                before = mean.replays
                for got in mean():
                    assert_bits(got, formula(values))
                is_wanted = averaging.summers_of(homes, values[0].nbytes) in wanted
                # The route changes at fewer sharers, before the site has reported them all.
                is_wanted &= not crowd or fp.link_sharers(homes[0]) >= 4
                replays += is_wanted and mean.replays > before

        run_until([()], [])
        for _ in range(5):
            run_until([()], [])
        assert mean.skips
        recordings, matched = mean.recordings, mean.replays - mean.skips
        run_until([(1,), (2,)], others)
        assert mean.replays - mean.skips > matched, "the Python must run again to find the route"
        assert mean.recordings == recordings
        run_until([()], [])


def test_structure_is_kept_and_keys_are_matched_by_name():
    one, two = torch.ones(2), torch.full((2,), 3.0)
    values = {
        "a": {"x": Pair(one, None), "y": [(two,), {}]},
        "b": {"y": [(one * 5,), {}], "x": Pair(two, None)},
    }
    means = fp.average(values, {"b": 3, "a": 1})
    assert list(means) == ["a", "b"] and list(means["b"]) == ["y", "x"]
    for mean in means.values():
        assert mean["x"].left.tolist() == [2.5, 2.5] and mean["x"].right is None
        assert type(mean["y"][0]) is tuple and mean["y"][0][0].tolist() == [4.5, 4.5]


def test_state_dicts_load_back(session):
    models = fp.replicate(nn.BatchNorm1d(3), list(session.sites.values()))
    for count, model in zip([10, 11, 14], models, strict=True):
        model.num_batches_tracked.fill_(count)
        model.running_mean.fill_(count)
    for model, mean in zip(models, fp.average(m.state_dict() for m in models), strict=True):
        assert mean["num_batches_tracked"].dtype == torch.int64
        model.load_state_dict(mean)
        assert model.num_batches_tracked.item() == 12
        assert_bits(model.running_mean, torch.full((3,), 35.0) / 3)


@pytest.mark.parametrize(
    ("dtype", "columns", "wanted"),
    [
        (torch.int64, [(2**62 + 1, 2**62 + 1), (3, 4), (4, 3), (-4, -3)], [2**62 + 1, 4, 4, -3]),
        (torch.uint8, [(255, 253), (0, 255)], [254, 128]),
        (torch.bool, [(True, True, False), (True, False, False)], [True, False]),
    ],
)
def test_integers_are_rounded_and_never_overflow(devices, dtype, columns, wanted):
    rows = zip(zip(*columns, strict=True), devices, strict=False)
    for mean in fp.average([torch.tensor(row, dtype=dtype).to(device) for row, device in rows]):
        assert mean.dtype == dtype and mean.tolist() == wanted


@pytest.mark.parametrize(
    "weights", [np.array([3, 5]), [np.float32(3), np.int64(5)], torch.tensor([3, 5]), (3, 5.0)]
)
def test_weights_of_any_numeric_kind(weights):
    values = [drawn(seed, [(40,)], [torch.float32])[0] for seed in range(2)]
    assert_bits(fp.average(values, weights)[0], formula(values, [3, 5]))


def test_parameters_give_plain_tensors_in_their_memory_format(devices):
    values = [drawn(seed, [(2, 3, 4, 5)], [torch.float32])[0] for seed in range(3)]
    values = [value.contiguous(memory_format=torch.channels_last) for value in values]
    moved = [t.to(device).requires_grad_() for t, device in zip(values, devices, strict=True)]
    for mean in fp.average(moved):
        assert not mean.requires_grad and mean.stride() == values[0].stride()
        assert_bits(mean, formula(values))


def test_inside_a_plan(devices, route):
    step = fp.plan(lambda values: fp.average(values, [1, 2, 3]))
    for call in range(5):
        values = [drawn(call + seed, [(9,), (700,)], [torch.float32]) for seed in range(3)]
        moved = [[t.to(device) for t in own] for own, device in zip(values, devices, strict=True)]
        for means in step(moved):
            for mean, column in zip(means, zip(*values, strict=True), strict=True):
                assert_bits(mean, formula(column, [1, 2, 3]))
    assert step.replays


def test_records_are_not_let_out_among_aggregates(session, wards):
    scans = [site.dataset(wards)["scans"] for site in session.sites.values()]
    for means in fp.average([[own.mean(0), own[0]] for own in scans]):
        with pytest.raises(fp.ReleaseRefused):
            means[1].cpu()


ONE = torch.ones(2)


@pytest.mark.parametrize(
    ("values", "weights", "message"),
    [
        ([], None, "empty"),
        (ONE, None, "one tensor"),
        ([ONE, torch.ones(1)], None, r"values\[1\] is a torch.float32 tensor of shape \(1,\)"),
        ([{"w": ONE}, {"w": ONE.double()}], None, r"values\[1\]\['w'\] is a torch.float64"),
        ([{"w": ONE}, {"v": ONE}], None, "has the key 'v'"),
        ([[ONE], [ONE, ONE]], None, "a sequence of 2"),
        ([[ONE], [None]], None, r"values\[1\]\[0\] is None"),
        ([nn.ReLU(), nn.ReLU()], None, "state_dict"),
        ([ONE.to_sparse()] * 2, None, "sparse"),
        ([ONE, ONE], [1], "1 weights for 2 values"),
        ([ONE, ONE], [0, 0], "not all 0"),
        ([ONE, ONE], [2, -1], "0 or more"),
        ([ONE, ONE], [1, float("nan")], "finite"),
        ([ONE, ONE], ["1", "2"], "real numbers"),
        ({"a": ONE}, {"b": 1}, "the weights are for"),
    ],
)
def test_bad_input_is_named(values, weights, message):
    with pytest.raises((TypeError, ValueError), match=message):
        fp.average(values, weights)


def test_replicas_keep_ties_and_share_nothing(session):
    model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3), nn.BatchNorm1d(3))
    model[1].weight = model[0].weight
    model[0].bias.requires_grad_(False)
    replicas = fp.replicate(model, session.sites)
    assert list(replicas) == list(session.sites) and model[0].weight.is_cpu
    again = fp.replicate(replicas["site-00"], session.sites.values())
    replicas["site-00"][0].weight.data.zero_()
    for replica, site in zip(again, session.sites.values(), strict=True):
        assert replica[1].weight is replica[0].weight and not replica[0].bias.requires_grad
        assert all(isinstance(each, nn.Parameter) for each in replica.parameters())
        for name, tensor in replica.state_dict().items():
            assert tensor.device == site.device
            assert_bits(tensor, model.state_dict()[name])


def test_a_recurrent_replica_uses_its_own_weights(session):
    model, scans = nn.RNN(3, 4), torch.randn(5, 2, 3)
    site = session.sites["site-01"]
    (replica,) = fp.replicate(model, [site])
    replica(scans.to(site.device))[0].sum().backward()
    model(scans)[0].sum().backward()
    torch.testing.assert_close(replica.weight_hh_l0.grad.cpu(), model.weight_hh_l0.grad)


def test_replicate_names_bad_input(session):
    with pytest.raises(TypeError, match=r"session\.sites"):
        fp.replicate(nn.ReLU(), ["site-00"])
    with pytest.raises(ValueError, match="no shape yet"):
        fp.replicate(nn.LazyLinear(3), session.sites)
