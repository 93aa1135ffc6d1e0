"""A sum's turns are padded, and a grant allows only a few overruns in its life."""

import contextlib
import functools
import time

import pytest
import torch

import farpoint as fp
from farpoint.site.policy.privacy import overruns, padding
from farpoint.site.policy.privacy.overruns import OVERRUNS_MAX
from tests.private.conftest import AMPLE, SITE


def test_an_overruns_time_has_few_possible_values_and_covers_the_work():
    multiples = {taken_s: padding.multiple(10, taken_s) for taken_s in range(11, 200)}
    assert set(multiples.values()) == {2, 4, 8, 16, 32}
    assert all(10 * multiple > taken_s for taken_s, multiple in multiples.items())


def costly_unless_it_fails(record):
    """It fails at once unless the record is 0 or 1, as made-up ones are."""
    one = torch.ones(2, device=record["x"].device)[record["x"]]
    return one.repeat(1 << 21).sin().sum()


def fails_on_made_up_records(record):
    return costly_unless_it_fails({"x": record["x"] + 5})


@pytest.mark.parametrize("function", [costly_unless_it_fails, fails_on_made_up_records])
def test_records_that_fail_at_once_keep_the_site_as_busy(clinic, function):
    data = clinic.open({"x": torch.full((200, 1), 9)})
    data.sum(function, [0], clip=1, noise=9).cpu()
    record_s = []
    for _ in range(5):
        began_s = time.thread_time()
        costly_unless_it_fails({"x": torch.tensor([0])})
        record_s.append(time.thread_time() - began_s)
    began_s = clinic.cluster.cpu_seconds()["sites"]
    data.sum(function, range(200), clip=1, noise=9).cpu()
    assert clinic.cluster.cpu_seconds()["sites"] - began_s > 200 * min(record_s) / 2


def test_a_private_sum_uses_one_thread_and_leaves_the_session_its_own(clinic):
    """A long sum's last bits depend on the number of threads."""
    fields = {"x": torch.randn(1, 1 << 20)}
    name, before, sums = clinic.add(fields, epsilon=AMPLE), torch.get_num_threads(), {}
    for threads in (1, 3):
        torch.set_num_threads(threads)
        sums[threads] = fields["x"][0].sum()
    torch.set_num_threads(before)
    assert sums[1] != sums[3]
    with clinic.cluster.connect(threads=3) as session:
        site = session.sites[SITE]
        expected = sums[1].item()
        is_equal = site.private(name).sum(
            lambda r: r["x"].sum() == expected, [0], clip=1, noise=0.01
        )
        assert is_equal.item() > 0.5
        assert fields["x"][0].to(site.device).sum().cpu() == sums[3]


def costly_on_real_records(record, size=400):
    """On a made-up record the matrix is not finite, and the kernel refuses it at once."""
    square = torch.rand(size, size, device=record["x"].device)
    return torch.ops.aten._linalg_eigvals(square / (record["x"] > 1)).real.sum()


def overrun(data, number):
    """Each number gives another function, whose padding has not grown yet."""
    function = functools.partial(costly_on_real_records, size=400 + number)
    return data.sum(function, range(16), clip=1, noise=99)


def test_a_function_that_is_slow_on_real_records_overruns_once_and_gives_its_sums(clinic):
    data = clinic.open({"x": torch.full((16, 1), 7)})
    for _ in range(OVERRUNS_MAX):
        overrun(data, 0).cpu()
    # The first overrun leaves half as much room again, and a busy machine may need a second.
    assert clinic.overruns(data.name) in ([overruns.SLOW], [overruns.SLOW] * 2)


def test_an_overrun_is_audited_though_its_session_ends_first(clinic):
    name = clinic.add({"x": torch.full((2000, 1), 7)})
    with contextlib.closing(clinic.cluster.connect()) as session:
        data = session.sites[SITE].private(name)
        pending = fp.fetch(data.sum(costly_on_real_records, range(2000), clip=1, noise=9))
        while not clinic.overruns(name):
            assert not pending.done()
            time.sleep(0.05)
    assert not any(entry.event == "release" for entry in clinic.audited(name))


def test_parallel_sessions_get_few_overruns_and_only_a_new_grant_gives_more(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset(SITE, "d", {"x": torch.full((16, 1), 7)})
    cluster.grant(SITE, "d")

    def cheap_sum():
        with cluster.connect() as session:
            session.sites[SITE].private("d").sum(lambda r: r["x"], [0], clip=1, noise=9).cpu()

    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(8)]
        handles = [session.sites[SITE].private("d") for session in sessions]
        pending = [fp.fetch(overrun(data, number)) for number, data in enumerate(handles)]
        failures = [failure for each in pending if (failure := each.exception())]
    assert len(failures) == len(pending) - (OVERRUNS_MAX - 1)
    assert all(isinstance(failure, fp.ReleaseRefused) for failure in failures)
    steward = cluster._steward(SITE)
    assert sum(entry.event == "overrun" for entry in steward.audit.entries()) == OVERRUNS_MAX
    spent = steward.budgets.balance("d", "researcher").spent
    cluster.restart(SITE)
    steward.add_dataset("d", {"x": torch.full((16, 1), 7)}, overwrite=True)
    steward.grant("d", "researcher", expires=time.time() + 9999)
    with pytest.raises(fp.ReleaseRefused, match="give the grant again"):
        cheap_sum()
    assert steward.budgets.balance("d", "researcher").spent == spent
    cluster.grant(SITE, "d")
    cheap_sum()


def test_an_overrun_that_the_disks_did_not_take_is_counted_before_the_next_sum(
    clinic, monkeypatch, tmp_path
):
    def full(change):
        raise fp.OperationFailed("the disk is full")

    catalogue, name = clinic.steward.catalogue, clinic.add({"x": torch.zeros(2, 1)})
    with (tmp_path / "lock").open("wb") as lock:
        ledger = overruns.Overruns(catalogue, clinic.steward.audit, "ada", name, lock.fileno())
        for _ in range(OVERRUNS_MAX - 1):
            ledger.add(overruns.SLOW)
        ledger.require_some_left()
        with monkeypatch.context() as patch, pytest.raises(fp.OperationFailed):
            patch.setattr(catalogue, "update", full)
            ledger.add(overruns.SLOW)
        with pytest.raises(fp.ReleaseRefused):
            ledger.require_some_left()


def test_records_that_all_fail_or_are_not_numbers_are_no_overrun(clinic):
    data = clinic.open({"x": torch.full((2000, 64), torch.nan), "y": torch.full((2000, 1), 99)})
    weights = torch.ones(64, 8, device=clinic.device)
    data.sum(lambda r: (r["x"] @ weights).tanh()[r["y"]], range(2000), clip=1, noise=9).cpu()
    assert not clinic.overruns(data.name)
