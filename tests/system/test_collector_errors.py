"""The collector's thread outlives an error in one of its rounds."""

from tests.system.helpers import MB, start_client, within

FAILS_ONCE = """
    import gc, threading
    from farpoint.client.transport.collector import Collector

    run_round, has_failed = Collector.run_round, threading.Event()

    def fail_once(self):
        Collector.run_round = run_round
        has_failed.set()
        raise MemoryError

    gc.disable()
    Collector.run_round = fail_once
    has_failed.wait()
    cycle = [torch.ones(50 << 20, dtype=torch.uint8, device=site.device)]
    cycle.append(cycle)
    session.synchronize()
    del cycle
    print("dropped", flush=True)
    sys.stdin.read()
"""


def test_a_cycle_is_freed_after_a_round_has_run_out_of_memory(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with start_client(cluster, FAILS_ONCE) as client:
        try:
            assert client.stdout.readline() == "dropped\n"
            assert within(30, lambda: cluster.stats("site-00").bytes < MB)
        finally:
            client.kill()
