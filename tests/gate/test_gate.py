"""Every way out of a site, under each kind of grant, on a cluster of this file's own."""

import itertools
import time

import pytest
import torch
from torch.nn import functional as F

import farpoint as fp
from farpoint.site.policy.steward import Steward
from tests.gate.wards import fields

HERE, THERE = "site-00", "site-01"
TAKES_EFFECT_S = 5.0
PLAIN = {name: fields()[name] for name in ("x", "y")}

_numbers = itertools.count()


@pytest.fixture(scope="module")
def own_cluster():
    with fp.LocalCluster(sites=2, rtt_ms=0) as cluster:
        yield cluster


@pytest.fixture
def name(own_cluster):
    """A dataset of the test's own, whose aggregates of 10 records the researcher may have."""
    name = f"scans-{next(_numbers)}"
    own_cluster.add_dataset(HERE, name, PLAIN)
    own_cluster.grant(HERE, name, release="aggregates")
    return name


@pytest.fixture
def ada(own_cluster):
    session = own_cluster.connect()
    yield session
    session.close()


@pytest.fixture
def bob(own_cluster):
    session = own_cluster.connect("bob")
    yield session
    session.close()


@pytest.fixture
def x(ada, name):
    return ada.sites[HERE].dataset(name)["x"]


def eventually_raises(kind, action):
    deadline = time.monotonic() + TAKES_EFFECT_S
    with pytest.raises(kind) as caught:
        while time.monotonic() < deadline:
            action()
            time.sleep(0.05)
    return str(caught.value)


def test_without_a_grant_a_dataset_looks_absent(bob, name):
    messages = []
    for wanted in (name, "absent"):
        with pytest.raises(fp.AccessDenied) as caught:
            bob.sites[HERE].dataset(wanted)
        messages.append(str(caught.value).replace(wanted, ""))
    assert messages[0] == messages[1]
    assert name not in str(bob.sites[HERE].datasets())


def test_the_default_grant_gives_shapes_and_no_pointer(own_cluster, bob, name):
    own_cluster.grant(HERE, name, "bob")
    with pytest.raises(fp.AccessDenied, match="ask the steward for an aggregates grant"):
        bob.sites[HERE].dataset(name)
    assert bob.sites[HERE].datasets()[name].fields["x"].shape == PLAIN["x"].shape


def test_one_record_never_leaves_and_no_grant_can_ask_for_only_one(own_cluster, bob, name):
    with pytest.raises(fp.SetupError, match="never an aggregate"):
        own_cluster.grant(HERE, name, "bob", release="aggregates", min_records=1)
    own_cluster.grant(HERE, name, "bob", release="aggregates", min_records=2)
    x = bob.sites[HERE].dataset(name)["x"]
    for value in (x[0], x[0].clone(), x[:1].sum(0)):
        with pytest.raises(fp.ReleaseRefused):
            value.cpu()
    assert torch.equal(x[:2].sum(0).cpu(), PLAIN["x"][:2].sum(0))


@pytest.mark.parametrize(
    ("make", "words"),
    [
        (lambda x: x[3], "the field 'x' of dataset .* for each record.*Reduce over at least 10"),
        (lambda x: x.tanh(), "tanh gives separate values for each record"),
        (lambda x: x[:3].mean(0) * 2, "mean reduced over too few records.* 3 of the 10"),
        (lambda x: (x * (x[:, :1] > 1.5)).sum(0), "the mask in mul keeps too few records"),
        (lambda x: x.amax(0), "amax makes a record out of single records' values"),
    ],
)
def test_a_refusal_names_the_operation_and_the_cure(x, make, words):
    with pytest.raises(fp.ReleaseRefused, match=words):
        make(x).cpu()


def test_a_transfer_is_a_release_and_arrives_open(ada, x):
    there = ada.sites[THERE].device
    assert torch.equal(x.mean(0).to(there).cpu(), PLAIN["x"].mean(0))
    with pytest.raises(fp.ReleaseRefused):
        x[:32].to(there).mean().item()


def test_an_error_does_not_quote_protected_values(ada, name):
    data = ada.sites[HERE].dataset(name)
    with pytest.raises(fp.OperationFailed) as caught:
        F.cross_entropy(data["x"], data["y"] + 4711).item()
    assert "471" not in str(caught.value).split("test_gate.py")[0]


def test_two_opens_reach_the_same_records(ada, name, x):
    again = ada.sites[HERE].dataset(name)["x"]
    assert torch.cat([x[:5], again[5:10]]).sum().cpu() == PLAIN["x"][:10].sum()
    with pytest.raises(fp.ReleaseRefused):
        torch.cat([x[:5], again[:5]]).sum().item()


def test_a_value_needs_every_source_to_allow_it(own_cluster, ada, name, x):
    own_cluster.add_dataset(HERE, f"{name}-more", PLAIN)
    own_cluster.grant(HERE, f"{name}-more", release="aggregates", min_records=50)
    more = ada.sites[HERE].dataset(f"{name}-more")["x"]
    assert (x[:50] * more[:50]).sum().item() > 0
    with pytest.raises(fp.ReleaseRefused):
        (x[:49] * more[:49]).sum().item()


def test_a_replay_counts_the_records_of_its_own_inputs(ada, x):
    @fp.plan
    def by_rows(rows):
        return (x[rows] * 2).tanh().mean(0)

    @fp.plan
    def by_tensor(batch):
        return (batch * 2).tanh().mean(0)

    for start in range(6):
        rows = torch.arange(start, start + 12)
        assert torch.equal(by_rows(rows).cpu(), (PLAIN["x"][rows] * 2).tanh().mean(0))
        assert torch.equal(by_tensor(x[start : start + 12]).cpu(), by_rows(rows).cpu())
    for repeated in (torch.zeros(12).long(), torch.arange(12) % 9):
        for result in (by_rows(repeated), by_tensor(x[repeated])):
            with pytest.raises(fp.ReleaseRefused):
                result.cpu()
    assert by_rows(torch.arange(12)).cpu().isfinite().all()


def test_saved_labels_survive_a_restart(own_cluster, ada, name, x):
    saved = {"turned": x[10:40].t(), "mean": x.mean(0), "few": x[:3].sum(0), "one": x[7]}
    ada.sites[HERE].save(f"{name}-saved", saved | {"chosen": torch.eye(30).to(x.device)})
    own_cluster.kill(HERE)
    own_cluster.restart(HERE)
    with own_cluster.connect() as session:
        site = session.sites[HERE]
        back, x = site.dataset(f"{name}-saved"), site.dataset(name)["x"]
        assert torch.equal(back["mean"].cpu(), PLAIN["x"].mean(0))
        assert (back["turned"].t() * x[10:40]).sum().item() > 0
        turned = back["turned"]
        for value in (turned, turned.sum(0), turned @ back["chosen"], back["few"], back["one"]):
            with pytest.raises(fp.ReleaseRefused):
                value.cpu()


def test_a_save_is_its_owners_and_needs_its_sources_grants(own_cluster, ada, bob, name, x):
    ada.sites[HERE].save(f"{name}-saved", {"mean": x.mean(0)})
    own_cluster.grant(HERE, name, "bob", release="aggregates")
    for action in (bob.sites[HERE].dataset, bob.sites[HERE].delete):
        with pytest.raises(fp.AccessDenied):
            action(f"{name}-saved")
    with pytest.raises(fp.AccessDenied):
        ada.sites[HERE].delete(name)
    own_cluster.revoke(HERE, name)
    eventually_raises(fp.AccessDenied, lambda: ada.sites[HERE].dataset(f"{name}-saved"))


def test_an_adopter_needs_a_grant_and_is_held_to_its_terms(own_cluster, bob, name, x):
    with pytest.raises(fp.AccessDenied):
        bob.adopt(fp.share(x.mean(0), to="bob"))
    own_cluster.grant(HERE, name, "bob", release="aggregates", min_records=40)
    records, small = (bob.adopt(fp.share(value, to="bob")) for value in (x[::2], x[:20].mean(0)))
    assert torch.equal(records.mean(0).cpu(), PLAIN["x"][::2].contiguous().mean(0))
    for value in (records, records[:39].mean(0), small, (records * 0 + small).mean(0)):
        with pytest.raises(fp.ReleaseRefused):
            value.cpu()


def test_changed_grants_reach_values_that_exist_already(own_cluster, name, x):
    small, large = x[:12].mean(), x.mean()
    small.item()
    own_cluster.grant(HERE, name, release="aggregates", min_records=20)
    assert "now asks for 20" in eventually_raises(fp.ReleaseRefused, small.item)
    large.item()
    own_cluster.revoke(HERE, name)
    eventually_raises(fp.AccessDenied, large.item)


def test_the_switch_stops_every_release_until_it_is_turned_back(own_cluster, x):
    steward, mean = Steward(own_cluster.config(HERE)), x.mean()
    mean.item()
    steward.stop_releases(True)
    try:
        assert "stopped all releases" in eventually_raises(fp.ReleaseRefused, mean.item)
    finally:
        steward.stop_releases(False)
    assert mean.cpu() == PLAIN["x"].mean()


def test_opens_releases_and_refusals_are_in_the_log_when_they_return(own_cluster, ada, name, x):
    x.mean(0).cpu()
    x.mean().to(ada.sites[THERE].device).item()
    with pytest.raises(fp.ReleaseRefused):
        x[0].cpu()
    logged = [
        (entry.event, entry.researcher, entry.size_bytes, entry.destination)
        for entry in Steward(own_cluster.config(HERE)).audit.entries()
        if entry.datasets == (name,) and entry.event not in ("import", "grant")
    ]
    assert logged == [
        ("open", "researcher", 96 * 16 * 4 + 96 * 8, ""),
        ("release", "researcher", 64, "researcher"),
        ("release", "researcher", 4, THERE),
        ("refusal", "researcher", 64, "researcher"),
    ]


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_a_grant_covers_only_the_import_that_is_there_now(
    own_cluster, ada, name, x, is_deleted_first
):
    site, steward = ada.sites[HERE], Steward(own_cluster.config(HERE))
    old, mean, token = x.clone(), x.mean(0), fp.share(x[:20])
    site.save(f"{name}-saved", {"scans": x[:20]})
    mean.cpu()
    if is_deleted_first:
        steward.delete_dataset(name)
    steward.add_dataset(name, {"x": PLAIN["x"].flip(0)}, overwrite=True)
    if is_deleted_first:
        steward.grant(name, "researcher", "aggregates")
    new = site.dataset(name)["x"]
    assert torch.equal(new[:10].sum(0).cpu(), PLAIN["x"].flip(0)[:10].sum(0))
    with pytest.raises(fp.AccessDenied, match="has since replaced"):
        mean.cpu()
    for action in (
        lambda: site.dataset(f"{name}-saved"),
        lambda: ada.adopt(token),
        # Five patients, under ten row numbers.
        lambda: torch.cat([old[:5], new[-5:]]).sum(0).cpu(),
    ):
        with pytest.raises(fp.ObjectLost, match="withdrawn"):
            action()
    site.delete(f"{name}-saved")


@pytest.mark.parametrize("act", ["revoke", "expire", "stop"])
def test_a_plan_that_is_being_replayed_stops_giving_results(own_cluster, ada, name, x, act):
    @fp.plan
    def step(rows):
        return (x[rows] * 2).tanh().mean()

    def here():
        step(torch.arange(12)).item()

    def there():
        step(torch.arange(12)).to(ada.sites[THERE].device).item()

    for _ in range(5):
        here()
        there()
    steward = Steward(own_cluster.config(HERE))
    try:
        if act == "stop":
            steward.stop_releases(True)
        elif act == "revoke":
            steward.revoke(name, "researcher")
        else:
            steward.grant(name, "researcher", "aggregates", expires=time.time() + 1)
        for action in (here, there):
            eventually_raises(fp.ReleaseRefused if act == "stop" else fp.AccessDenied, action)
    finally:
        steward.stop_releases(False)
