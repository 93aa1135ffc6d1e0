"""Under the default grant nothing gives a pointer to records, and no outcome depends on them."""

import inspect
import math
import time
from types import SimpleNamespace

import pytest
import torch

import farpoint as fp
from tests.gate import test_known_limits, wards
from tests.private.conftest import AMPLE, SITE

FIELDS = {"x": torch.arange(80.0).view(20, 4)}
KNOWN_LIMITS = [
    case for name, case in inspect.getmembers(test_known_limits) if name.startswith("test_")
]


def soon_raises(error, action, match="is private"):
    deadline = time.monotonic() + 5
    with pytest.raises(error, match=match):
        while time.monotonic() < deadline:
            action()
            time.sleep(0.02)


@pytest.mark.parametrize("case", KNOWN_LIMITS)
def test_what_gives_a_scan_under_an_aggregates_grant_gives_nothing(clinic, case):
    name = clinic.add({"x": wards.fields()["x"]})
    with pytest.raises(fp.AccessDenied, match=r"site\.private"):
        clinic.site.dataset(name)
    ward = SimpleNamespace(site=clinic.site, device=clinic.device, data=clinic.site.private(name))
    with pytest.raises(fp.AccessDenied, match="no pointer"):
        case(ward)


def test_a_stranger_cannot_tell_a_dataset_from_none(clinic):
    name = clinic.add(FIELDS, researcher="another")
    messages = []
    for asked in (name, "missing"):
        with pytest.raises(fp.AccessDenied) as caught:
            clinic.site.private(asked)
        messages.append(str(caught.value).replace(asked, ""))
    assert messages[0] == messages[1]


def test_a_record_that_escapes_its_function_is_nothing(clinic):
    escaped = []

    def keeping(record):
        escaped.extend([record["x"], record["x"] * 2])
        return escaped[-1]

    clinic.open(FIELDS).sum(keeping, range(20), clip=1, noise=1).cpu()
    for pointer in escaped:
        with pytest.raises(fp.ObjectLost):
            pointer.cpu()


def test_saves_and_tokens_from_a_wider_grant_open_only_under_one(clinic):
    name = clinic.add(FIELDS, release="aggregates")
    x = clinic.site.dataset(name)["x"]
    clinic.site.save(f"{name}-copy", {"x": x * 2})
    token = fp.share(x[:10].clone())
    clinic.cluster.grant(SITE, name, release="private")
    with clinic.cluster.connect() as session:
        site = session.sites[SITE]
        soon_raises(fp.AccessDenied, lambda: site.dataset(f"{name}-copy"))
        with pytest.raises(fp.AccessDenied, match="is private"):
            session.adopt(token)
        with pytest.raises(fp.AccessDenied, match="your own save"):
            site.private(f"{name}-copy")
        clinic.cluster.grant(SITE, name, release="aggregates")
        assert torch.equal(site.dataset(f"{name}-copy")["x"].sum(0).cpu(), 2 * FIELDS["x"].sum(0))


@pytest.mark.parametrize("acts", [["narrow"], ["revoke"], ["revoke", "narrow"]], ids="-".join)
def test_a_session_from_a_wider_grant_loses_even_its_copies(clinic, acts):
    name = clinic.add(FIELDS, release="aggregates")
    x = clinic.site.dataset(name)["x"]
    held, plain = [x, x.clone(), x[0] + 1, x.sum(0)], torch.ones(2, device=clinic.device)
    clinic.session.synchronize()
    if "revoke" in acts:
        clinic.cluster.revoke(SITE, name)
    if "narrow" in acts:
        clinic.cluster.grant(SITE, name, release="private")
    cause = "|".join({"narrow": "is private", "revoke": "has ended"}[act] for act in acts)

    def draw_from(pointer):
        clinic.site.manual_seed(0)
        torch.bernoulli(pointer * 0)
        torch.rand(1, device=clinic.device).cpu()

    for pointer in held:
        soon_raises(fp.AccessDenied, lambda: draw_from(pointer), cause)  # noqa: B023
    assert plain.cpu().tolist() == [1, 1]


def test_a_copy_that_a_running_kernel_makes_is_lost_too(clinic):
    name = clinic.add(FIELDS, release="aggregates")
    copy = clinic.site.dataset(name)["x"][0].repeat(2500, 625)
    clinic.session.synchronize()
    for _ in range(12):
        copy = copy @ copy
    clinic.cluster.grant(SITE, name, release="private")

    def draw():
        clinic.site.manual_seed(0)
        torch.bernoulli(copy[0, :1].isnan().float())
        torch.rand(1, device=clinic.device).cpu()

    soon_raises(fp.AccessDenied, draw)


def out_of_range(record):
    return torch.ones(2, device=record["x"].device)[record["x"].long()]


CHANNELS = {
    "an index": out_of_range,
    "a probability": lambda record: torch.bernoulli(record["x"]),
    "a division": lambda record: 7 // (record["x"].long() - 5),
    "not a number": lambda record: (1 - record["x"]).log(),
    "a count of draws": lambda record: torch.poisson(record["x"] * 40),
    "a size": lambda record: record["x"].repeat_interleave(record["x"].long() ** 9, output_size=4),
}


@pytest.mark.parametrize("channel", CHANNELS)
def test_all_that_a_researcher_sees_is_the_same_whether_records_fail_or_not(clinic, channel):
    def observe(value):
        name = clinic.add({"x": torch.full((20, 4), value)})
        with clinic.cluster.connect() as session:
            site = session.sites[SITE]
            site.manual_seed(0)
            data = site.private(name)
            total = data.sum(CHANNELS[channel], range(20), clip=1, noise=1)
            next_draw = torch.rand(4, device=site.device).tolist()
            session.synchronize()
            is_finite = bool(total.cpu().isfinite().all())
            return (
                total.shape,
                total.dtype,
                is_finite,
                next_draw,
                data.budget(),
                site.status().usage,
            )

    assert observe(1.0) == observe(5.0) == observe(math.nan) == observe(-1e30)


def odd_booleans(clinic, width):
    """A kernel's 32nd success brings a faster form, and these tell `index`'s two forms apart."""
    return torch.full((2, width), 2, dtype=torch.uint8).to(clinic.device).view(torch.bool)


def gathering(table):
    def gather(record):
        rows = [table[record["x"] - 7] for _ in range(40)]
        return rows[0].view(torch.uint8)[0, 0]

    return gather


def test_a_record_does_not_choose_how_a_kernel_runs_afterwards(clinic):
    def observe(value, width):
        table = odd_booleans(clinic, width)
        clinic.open({"x": torch.tensor([[value]])}).sum(gathering(table), [0], clip=1, noise=1e6)
        return table[torch.tensor([0]).to(clinic.device)].view(torch.uint8)[0, 0].item()

    assert observe(7, width=101) == observe(99, width=102)


def test_a_record_does_not_choose_how_a_kernel_runs_for_the_next(clinic):
    data = clinic.open({"x": torch.full((20, 1), 7)}, epsilon=AMPLE)
    total = data.sum(gathering(odd_booleans(clinic, 103)), range(20), clip=2, noise=1e-3)
    assert round(total.item()) in (20, 40)


def in_a_large_workspace(index, width):
    """The kernel checks the index first, and then copies 8,000 bytes for each unit of width."""
    gradient = torch.ones((), dtype=torch.float64, device=index.device).expand(1000, width)
    return torch.ops.aten.embedding_dense_backward(gradient, index.expand(1000), 1, -1, False).sum()


def test_a_record_leaves_no_memory_that_would_let_a_kernel_pass_its_quota(clinic):
    data, outcomes = clinic.open({"x": torch.tensor([[2], [2], [9], [2], [9]])}), []
    with clinic.cluster.connect() as session:
        device = session.sites[SITE].device
        quota_bytes = clinic.cluster.config(SITE).session_memory_bytes
        zeros = torch.zeros(quota_bytes // 8 - (1 << 18), dtype=torch.int64, device=device)
        for row in range(len(data)):
            data.sum(lambda r: in_a_large_workspace(r["x"] - 9, 8000), [row], clip=1, noise=9).cpu()
            try:
                outcomes.append(in_a_large_workspace(zeros[:1], 7000 + row).item() * 0)
            except fp.QuotaExceeded:
                outcomes.append(None)
    assert len(set(outcomes)) == 1


def test_an_exact_sum_that_outlasts_its_grant_gives_no_pointer(clinic):
    data = clinic.open({"x": torch.ones(300, 1)}, release="aggregates")
    clinic.site.manual_seed(0)
    total = data.sum(lambda r: r["x"].repeat(1 << 20).lgamma().sum(), range(300), noise=0)
    torch.bernoulli(total + 2)
    pending = fp.fetch(torch.rand(1, device=clinic.device))
    time.sleep(0.2)
    clinic.cluster.grant(SITE, data.name, release="private")
    assert isinstance(pending.exception(), fp.AccessDenied)
