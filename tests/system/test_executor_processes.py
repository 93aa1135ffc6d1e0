"""Each session's process, and the helpers that a site's executors share."""

import contextlib
import os
import warnings

import psutil
import pytest
import torch
import torch.nn.functional as F

import farpoint as fp
from farpoint.site.kernels import shared_verdicts
from farpoint.wire.limits import MIB
from tests.operations.test_trials import dilated
from tests.system.helpers import private_bytes, within

SITE = "site-00"


def helpers_of(cluster, module):
    door = psutil.Process(cluster.pids(SITE)[0])
    return [each for each in door.children() if module in " ".join(each.cmdline())]


def ones(session, *shape):
    return torch.ones(shape, device=session.sites[SITE].device)


def stem(session, size):
    return fp.fetch(F.conv2d(ones(session, 1, 3, size, size), ones(session, 4, 3, 7, 7)).sum())


def test_endless_kernels_on_every_core_hold_up_no_neighbour(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, executors_max=1)
    with contextlib.ExitStack() as stack:
        *heavy, light = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in "abc"]
        endless = [fp.fetch(ones(each, 1).expand(1 << 45).sum()) for each in heavy]
        assert within(20, lambda: light.sites[SITE].activity().cpu_s > 1)
        for number in range(50):
            total = (ones(light, 300, 300) @ ones(light, 300)).sum() + number
            assert fp.fetch(total).result(10) == 90_000 + number
        assert not any(each.done() for each in endless)
    assert within(10, lambda: len(cluster.executor_pids(SITE)) <= 1)


def test_a_site_goes_on_without_its_fork_server(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with cluster.connect() as first, cluster.connect() as second:
        kept = ones(first, 2)
        first.synchronize()
        (server,) = helpers_of(cluster, "fork_server")
        server.kill()
        assert within(5, lambda: server.status() == psutil.STATUS_ZOMBIE)
        assert ones(second, 2).tolist() == kept.tolist() == [1, 1]


def test_stopped_servers_are_replaced_and_cost_a_new_session_only_time(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with cluster.connect() as first, cluster.connect() as second:
        assert stem(first, 8).result() == 147 * 16
        stopped = helpers_of(cluster, "_server")
        assert len(stopped) == 2
        for server in stopped:
            server.suspend()
        pending = [stem(session, 9) for session in (first, second)]
        assert [each.result(60) for each in pending] == [147 * 36] * 2
        assert not any(server.is_running() for server in stopped)


def test_a_trial_holds_up_no_other_session_and_serves_the_whole_site(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with cluster.connect() as ada, cluster.connect() as neighbour, cluster.connect() as apart:
        assert stem(ada, 8).result() == 147 * 16
        assert ones(neighbour, 2).tolist() == [1, 1]
        (server,) = helpers_of(cluster, "trial_server")
        server.suspend()
        try:
            waiting = stem(ada, 9)
            with pytest.raises(TimeoutError):
                waiting.result(0.5)
            assert fp.fetch(ones(neighbour, 2).sum()).result(10) == 2
        finally:
            server.resume()
        assert waiting.result() == 147 * 36
        trials_s = server.cpu_times()[2:4]
        assert stem(apart, 9).result() == 147 * 36
        assert len(cluster.executor_pids(SITE)) == 3
        assert helpers_of(cluster, "trial_server") == [server]
        assert server.cpu_times()[2:4] == trials_s


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_processes_share_verdicts_and_mix_none_up(monkeypatch):
    monkeypatch.setattr(shared_verdicts, "_table", None)
    shared_verdicts.share_with_children()
    kernels, asked = [dilated(size).prepare()[0] for size in (9, 10)], []

    @shared_verdicts.remembered
    def check(kernel, number):
        asked.append(number)
        return (kernel is kernels[0]) == (number % 2 == 0)

    if (child := os.fork()) == 0:
        [check(kernel, number) for kernel in kernels for number in range(3)]
        os._exit(0)
    os.waitpid(child, 0)
    answers = [[check(kernel, number) for number in range(4)] for kernel in kernels]
    assert (answers, asked) == ([[True, False] * 2, [False, True] * 2], [3, 3])


def test_a_crowd_keeps_no_more_freed_memory_than_the_quota_and_frees_promptly(make_cluster):
    quota_bytes, step_elements = 1280 * MIB, 40 * MIB
    cluster = make_cluster(sites=1, rtt_ms=0, memory_bytes=quota_bytes, executors_max=2)
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(20)]
        assert [ones(each, 1).item() for each in crowd] == [1] * 20
        assert len(cluster.executor_pids(SITE)) == 20
        idle_bytes, most_bytes = private_bytes(cluster), 0
        for session in crowd:
            assert ones(session, step_elements)[-1].item() == 1
            most_bytes = max(most_bytes, private_bytes(cluster) - idle_bytes)
            # So that no executor is idle, which would give its memory back anyway.
            assert [each.result() for each in [fp.fetch(ones(one, 1)) for one in crowd]] == [1] * 20
        assert most_bytes < quota_bytes + 2 * 4 * step_elements

        dropped = ones(crowd[0], step_elements)
        crowd[0].synchronize()
        endless = fp.fetch(ones(crowd[0], 1).expand(1 << 45).sum())
        assert within(5, lambda: cluster.stats(SITE).bytes >= 4 * step_elements)
        del dropped
        assert within(5, lambda: cluster.stats(SITE).bytes < MIB) and not endless.done()


def test_kernels_warnings_do_not_fill_the_sites_log(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with cluster.connect() as session, warnings.catch_warnings(action="ignore"):
        for _ in range(200):
            assert ones(session, 1).var().isnan().item()
    assert within(5, lambda: "session ended" in cluster.log_path(SITE).read_text())
    assert "degrees of freedom" not in cluster.log_path(SITE).read_text()
