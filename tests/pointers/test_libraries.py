"""Each replacement of a library's function, against the library itself."""

import math

import kornia
import monai
import pytest
import torch
from monai import metrics, transforms
from torchmetrics.functional import pearson_corrcoef
from torchmetrics.utilities.compute import normalize_logits_if_needed

import farpoint as fp

DTYPES = [torch.float32, torch.float64, torch.uint8, torch.int16, torch.int32, torch.int64]


@pytest.fixture(autouse=True)
def plain_tensors():
    was_tracking = monai.data.get_track_meta()
    monai.data.set_track_meta(False)
    yield
    monai.data.set_track_meta(was_tracking)


@pytest.mark.parametrize("score", [metrics.compute_roc_auc, metrics.compute_average_precision])
def test_scores_with_ties_and_infinities_are_ranked_and_nan_is_refused(device, score):
    torch.manual_seed(0)
    scores = torch.rand(200).round(decimals=1)
    labels = (torch.rand(200) < scores).double()
    scores[:3], scores[3:6] = math.inf, -math.inf
    found = score(scores.to(device), labels.to(device))
    assert found == score(scores, labels)
    scores[7] = math.nan
    with pytest.raises(fp.OperationFailed, match="NaN"):
        score(scores.to(device), labels.to(device))


@pytest.mark.parametrize("score", [metrics.compute_roc_auc, metrics.compute_average_precision])
@pytest.mark.parametrize("dtype", [*DTYPES, torch.bool])
@pytest.mark.parametrize("decimals", [1, 4, 15])
def test_scores_are_rounded_as_monai_rounds_them(device, score, dtype, decimals):
    count = 1000 if dtype is torch.uint8 else 20_000  # MONAI's own count of ties wraps around.
    scores = torch.rand(count, 2, dtype=torch.float64).round(decimals=decimals)
    labels = (torch.rand(count, 2) < scores).to(dtype)
    for part in ((slice(None), 0), slice(None)):
        found = score(scores[part].to(device), labels[part].to(device))
        assert repr(float(found)) == repr(float(score(scores[part], labels[part])))


def test_labels_that_monai_would_miscount_are_refused(device):
    labels = (torch.arange(3000, device=device) % 2).half()
    with pytest.raises(fp.OperationFailed, match="too narrow"):
        metrics.compute_roc_auc(labels.float(), labels)


TRANSFORMS = {
    "normalize": transforms.NormalizeIntensity,
    "normalize what is not zero": lambda: transforms.NormalizeIntensity(nonzero=True),
    "gamma": lambda: transforms.AdjustContrast(2.0),
    "gamma, inverted": lambda: transforms.AdjustContrast(0.7, invert_image=True),
    "bias field": lambda: transforms.RandBiasField(prob=1.0).set_random_state(3),
    "bias field, same type": lambda: transforms.RandBiasField(prob=1.0, dtype=None),
    "no bias field": lambda: transforms.RandBiasField(prob=0.0),
}


def transformed(transform, dtype, device):
    scan = (torch.rand(2, 5, 4) * 100).round().relu().to(dtype).to(device).transpose(1, 2)
    scan[0, 0] = 0
    scan.requires_grad_(dtype.is_floating_point)
    if isinstance(transform, transforms.Randomizable):
        transform.set_random_state(3)
    result = transform(scan.clone())
    if not result.requires_grad:
        return result
    return result, torch.autograd.grad(result, scan, torch.randn(result.shape).to(result))


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("name", TRANSFORMS)
def test_a_transform_gives_the_library_s_values_and_gradients(matches, name, dtype):
    matches(lambda device: transformed(TRANSFORMS[name](), dtype, device))


def test_normalizing_each_channel(matches):
    transform = transforms.NormalizeIntensity(channel_wise=True)
    matches(lambda device: transformed(transform, torch.int16, device))


def test_gamma_that_retains_statistics(matches):
    transform = transforms.AdjustContrast(1.5, invert_image=True, retain_stats=True)
    matches(lambda device: transformed(transform, torch.float32, device))


@pytest.mark.parametrize("dtype", [*DTYPES, "nan"])
def test_percentiles_of_a_large_scan(matches, dtype):
    def program(device):
        scan = torch.rand(1_000_003) * 200
        scan = scan.index_fill(0, torch.tensor(5), math.nan) if dtype == "nan" else scan.to(dtype)
        scan = scan.to(device).requires_grad_(scan.is_floating_point())
        found = [transforms.intensity.array.percentile(scan, q) for q in (0, 0.7, 99.5, 100)]
        return [torch.as_tensor(each).nan_to_num(-1) for each in found]

    matches(program)


def test_an_averaged_model(matches):
    def program(device):
        model = torch.nn.Linear(20, 20).to(device)
        averaged = torch.optim.swa_utils.AveragedModel(model)
        for _ in range(7):
            model.weight.detach().add_(torch.randn(20, 20).to(device))
            averaged.update_parameters(model)
        return averaged.module.weight

    matches(program)


@pytest.mark.parametrize("odd", [0.5, math.nan, math.inf, -1])
@pytest.mark.parametrize("normalization", ["sigmoid", "softmax", None])
def test_torchmetrics_tells_scores_from_probabilities(matches, normalization, odd):
    def program(device):
        scores = torch.rand(20, 3)
        scores[3, 1] = odd
        return normalize_logits_if_needed(scores.to(device), normalization).nan_to_num(-7)

    matches(program)


@pytest.mark.parametrize("dtype", [torch.float16, torch.float32])
def test_torchmetrics_correlation(matches, dtype):
    matches(lambda device: pearson_corrcoef(*torch.randn(2, 50, 8).to(device, dtype)))


KORNIA = {
    "box blur": lambda x: kornia.filters.box_blur(x, 5),
    "laplacian": lambda x: kornia.filters.laplacian(x, 3),
    "gaussian": lambda x: kornia.filters.gaussian_blur2d(x, (5, 5), (1.5, 1.5)),
    "dilation": lambda x: kornia.morphology.dilation(x.round(), x.new_ones(3, 3)) * x,
    "dice": lambda x: kornia.losses.dice_loss(x, x.argmax(1)),
    "focal": lambda x: kornia.losses.focal_loss(x, x.argmax(1), alpha=0.5),
}


@pytest.mark.parametrize("name", KORNIA)
def test_kornia_takes_its_branch_for_the_cpu(matches, name):
    def program(device):
        x = torch.rand(2, 3, 96, 96).to(device).requires_grad_()
        y = KORNIA[name](x)
        return y, torch.autograd.grad(y.square().sum(), x), x.device == device

    matches(program)


@pytest.mark.parametrize("odd", [0.5, 3e38, math.nan])
@pytest.mark.parametrize(("name", "side"), [("box blur", 2048), ("laplacian", 32)])
def test_kornia_s_filters_avoid_overflow_as_on_the_cpu(matches, name, side, odd):
    def program(device):
        x = torch.rand(1, 1, side, side)
        x[..., :9, :9] = odd
        return KORNIA[name](x.to(device))

    matches(program)


@pytest.mark.parametrize("name", ["box blur", "laplacian", "gaussian"])
def test_kornia_takes_its_branch_for_the_cpu_under_transforms(matches, name):
    def program(device):
        images = torch.rand(2, 1, 1, 12, 12).to(device)
        energy = torch.func.grad(lambda image: KORNIA[name](image).square().sum())
        return torch.func.vmap(KORNIA[name])(images), torch.func.vmap(energy)(images)

    matches(program)


@pytest.mark.parametrize("odd", [0.5, 3e38])
@pytest.mark.parametrize(("name", "side"), [("box blur", 2048), ("laplacian", 8)])
def test_kornia_s_filters_avoid_overflow_in_a_function_of_one_record(make_cluster, name, side, odd):
    def edge(record):
        x = torch.nn.functional.pad(record["x"], (0, side - 8) * 2)[None, None].requires_grad_()
        y = KORNIA[name](x)[0, 0, :4, :4]
        return y / 1024, torch.autograd.grad(y.sum(), x)[0][0, 0, :4, :4]

    scan = odd * (1 - torch.rand(8, 8, generator=torch.Generator().manual_seed(0)) / 9)
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset("site-00", "extreme", {"x": scan.repeat(16, 1, 1)})
    cluster.grant("site-00", "extreme", release="aggregates")
    with cluster.connect() as session:
        totals = session.sites["site-00"].private("extreme").sum(edge, range(16), noise=0)
        for total, one in zip(totals, edge({"x": scan}), strict=True):
            torch.testing.assert_close(total.cpu(), 16 * one)


def test_other_code_sees_a_device_s_true_type_beside_kornia(device):
    def scale(x):
        return kornia.filters.laplacian(x, 3) * (2 if x.device.type == "cpu" else 3)

    x = torch.rand(1, 1, 8, 8)
    assert device.type == "farpoint"
    assert torch.equal(torch.compile(scale, backend="eager", fullgraph=True)(x), scale(x))
    for name, size in (("laplacian", 3), ("box_blur", 5)):
        function = getattr(kornia.filters, name)
        compiled = torch.compile(function, backend="eager", fullgraph=True)
        torch.testing.assert_close(compiled(x, size), function(x, size))


@pytest.mark.parametrize("model", ["homography", "fundamental"])
def test_kornia_s_ransac(matches, model):
    def program(device):
        points = torch.rand(40, 2) * 50
        pair = points.to(device), (points * 1.1 + 2 + torch.randn(40, 2) * 0.3).to(device)
        torch.manual_seed(1)
        found = kornia.geometry.RANSAC(model)(*pair)
        return found, [each.device == device for each in found]

    matches(program)


def test_torchvision_s_elastic_transform_of_float16(matches):
    functional = pytest.importorskip("torchvision.transforms.v2.functional")

    def program(device):
        image, shifts = torch.rand(1, 16, 16).half(), torch.randn(1, 16, 16, 2) / 9
        return functional.elastic(image.to(device), shifts.to(device))

    matches(program)
