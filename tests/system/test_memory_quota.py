"""What a site's processes really hold, against its quotas."""

import contextlib
import threading

import psutil
import pytest
import torch
from torch.nn import functional

import farpoint as fp
from tests.system.helpers import MB, within

SITE = "site-00"
QUOTA_BYTES = 128 * MB
OVERHEAD_BYTES = 48 * MB
"""An executor's own, beside the quota."""


@pytest.fixture(scope="module")
def small_site():
    limits = {"session_memory_bytes": QUOTA_BYTES, "memory_bytes": 3 * QUOTA_BYTES}
    with fp.LocalCluster(sites=1, rtt_ms=0, executors_max=2, **limits) as cluster:
        yield cluster


@contextlib.contextmanager
def growth_of(cluster):
    """Gives a list whose one item becomes the executors' peak growth."""
    processes, peak, is_over = (
        list(map(psutil.Process, cluster.executor_pids(SITE))),
        [0],
        threading.Event(),
    )

    def private_bytes():
        infos = []
        for process in processes:
            with contextlib.suppress(psutil.Error):
                infos.append(process.memory_info())
        return sum(info.rss - info.shared for info in infos)

    def sample(before):
        while not is_over.wait(0.005):
            peak[0] = max(peak[0], private_bytes() - before)

    thread = threading.Thread(target=sample, args=[private_bytes()])
    thread.start()
    try:
        yield peak
    finally:
        is_over.set()
        thread.join()


def wide(device, count, dtype):
    """Many elements in little memory."""
    return torch.arange(1024, device=device).to(dtype).expand(count // 1024, 1024)


def by_columns(device, side):
    volume = torch.linspace(0, 1, side**3, dtype=torch.float64, device=device)
    weight = torch.ones(1, 1, 5, 5, 5, dtype=torch.float64, device=device)
    return functional.conv3d(volume.view(1, 1, side, side, side), weight).sum()


# Each takes about 8 bytes of workspace for each of `count`, and has small operands and results.
HUNGRY = {
    "a sum that widens": lambda on, count: wide(on, count, torch.int16).sum(),
    "a mean that converts": lambda on, count: wide(on, count, torch.int16).mean(dtype=torch.double),
    "a comparison of two types": lambda on, count: (
        wide(on, count, torch.int16) < wide(on, count, torch.float64)
    )[-1, -1],
    "a median": lambda on, count: wide(on, count, torch.float64).median(),
    # Its sort takes 40 bytes an element.
    "distinct values": lambda on, count: wide(on, count // 4, torch.int64).unique().sum(),
    "a product that copies": lambda on, count: (
        wide(on, count, torch.float64) @ torch.linspace(0, 1, 2048, device=on).double().view(-1, 2)
    )[-1, -1],
    "a convolution by columns": lambda on, count: by_columns(
        on, round((count / 125) ** (1 / 3)) + 4
    ),
}


@pytest.mark.parametrize("kind", HUNGRY)
def test_workspace_is_refused_past_the_quota_and_changes_no_bits_within_it(small_site, kind):
    with small_site.connect() as session:
        device = session.sites[SITE].device
        session.sites[SITE].datasets()
        with growth_of(small_site) as peak, pytest.raises(fp.QuotaExceeded, match="works in"):
            HUNGRY[kind](device, 64 * MB).item()
        assert peak[0] < QUOTA_BYTES + OVERHEAD_BYTES
        expected = HUNGRY[kind]("cpu", 6 * MB)
        with growth_of(small_site) as peak:
            assert [HUNGRY[kind](device, 6 * MB).cpu() for _ in range(2)] == [expected] * 2
        assert peak[0] < QUOTA_BYTES + OVERHEAD_BYTES


def test_workspace_that_has_been_learned_is_charged_in_plans_too(small_site):
    with small_site.connect() as session:
        device = session.sites[SITE].device
        scans = wide(device, 10 * MB, torch.int16)
        total = fp.plan(lambda: scans.sum() * 2 + 1)
        assert len({total().item() for _ in range(5)}) == 1 and total.replays
        ballast = torch.ones(100 * MB, dtype=torch.uint8, device=device)
        with pytest.raises(fp.QuotaExceeded, match="works in"):
            total().item()
        del ballast
        assert total().item() == 1023 * 10 * MB + 1


def test_compiling_a_plan_stays_within_the_quota(small_site):
    with small_site.connect() as session:
        scans = torch.ones(16, 16, 256, 256, device=session.sites[SITE].device)
        pooled = fp.plan(lambda: functional.max_pool2d(scans, 2).relu().max())
        session.synchronize()
        with growth_of(small_site) as peak:
            assert [pooled().item() for _ in range(5)] == [1] * 5
        assert pooled.replays and scans.nbytes + peak[0] < QUOTA_BYTES + OVERHEAD_BYTES


def test_small_objects_are_charged_what_they_take(small_site):
    with small_site.connect() as session:
        one = torch.ones((), device=session.sites[SITE].device)
        ballast = torch.ones(QUOTA_BYTES - 8 * MB, dtype=torch.uint8, device=one.device)
        kept = [one + 1 for _ in range(20_000)]
        with pytest.raises(fp.QuotaExceeded):
            session.synchronize()
        assert kept[10_000].item() == 2
        assert within(5, lambda: small_site.stats(SITE).bytes >= QUOTA_BYTES)
        del kept, ballast
        assert (one + 1).item() == 2


@pytest.mark.parametrize("wrap", [fp.plan, lambda step: step])
def test_sessions_that_train_take_turns_for_room(small_site, wrap):
    def trainer(device):
        torch.manual_seed(0)
        model = torch.nn.Sequential(*(torch.nn.PReLU() for _ in range(12))).to(device)
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        batch = torch.linspace(-1, 1, MB, device=device)

        def step():
            optimizer.zero_grad()
            loss = model(batch).square().mean()
            loss.backward()
            optimizer.step()
            return loss.detach()

        return step

    # Sixteen sessions hold 64 MB at rest, and each step needs about 60 MB more.
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(small_site.connect()) for _ in range(16)]
        steps = [wrap(trainer(session.sites[SITE].device)) for session in sessions]
        losses = [[step() for step in steps] for _ in range(4)]
        assert len({loss.item() for loss in losses[-1]}) == 1


@pytest.mark.parametrize("is_uploaded", [False, True])
def test_refused_results_take_no_memory_and_stay_refused(small_site, is_uploaded):
    with small_site.connect() as session:
        one = torch.ones((), device=session.sites[SITE].device)
        double = fp.plan(lambda value: value * 2)
        assert [double(one).item() for _ in range(5)] == [2] * 5
        ballast = torch.ones(QUOTA_BYTES - MB, dtype=torch.uint8, device=one.device)
        kept = [torch.ones(()).to(one.device) if is_uploaded else one + 1 for _ in range(20_000)]
        with pytest.raises(fp.QuotaExceeded):
            session.synchronize()
        assert within(5, lambda: 1000 < small_site.stats(SITE).objects < 4000)
        del ballast
        for use in (torch.neg, double, lambda value: value.add_(1), lambda value: value):
            with pytest.raises(fp.QuotaExceeded):
                use(kept[15_000]).item()
        assert double(kept[0]).item() == (2 if is_uploaded else 4)


@pytest.mark.parametrize("kind", ["refused", "replayed", "failed"])
def test_small_results_stay_within_the_quota_whatever_became_of_them(kind):
    settings = {"session_memory_bytes": 8 * MB, "executors_max": 1}
    with fp.LocalCluster(1, rtt_ms=0, **settings) as cluster:
        session = cluster.connect()
        three = torch.ones(3, device=session.sites[SITE].device)
        seven, double = torch.tensor([7]).to(three.device), fp.plan(lambda value: value * 2)
        assert [double(three).sum().item() for _ in range(5)] == [6] * 5
        make = {"refused": three.neg, "replayed": lambda: double(three)}.get(
            kind, lambda: three[seven]
        )
        with growth_of(cluster) as peak:
            kept = []
            for _ in range(20):
                kept += [make() for _ in range(2000)]
                with contextlib.suppress(fp.QuotaExceeded, fp.OperationFailed):
                    session.synchronize()
        assert peak[0] < 10 * MB and cluster.stats(SITE).objects < 12_000
        for value in (kept[20_000], kept[-1]):
            with pytest.raises(
                (fp.QuotaExceeded, fp.OperationFailed), match=r"quota|out of bounds"
            ):
                value.sum().item()
        del kept, value
        with contextlib.suppress(fp.QuotaExceeded, fp.OperationFailed):
            session.synchronize()
        assert double(three).sum().item() == 6
        with contextlib.suppress(fp.QuotaExceeded, fp.OperationFailed):
            session.close()
