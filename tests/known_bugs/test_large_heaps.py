import pytest

from tests.system.helpers import MB, start_client, within

HUGE_HEAP = """
    import gc, random
    gc.disable()
    heap = []
    while True:
        heap += [[] for _ in range(10_000_000)]
        random.shuffle(heap)
        began = time.process_time()
        gc.collect()
        if time.process_time() - began > 6:
            break
    cycle = [torch.ones(50 << 20, dtype=torch.uint8, device=site.device)]
    cycle.append(cycle)
    session.synchronize()
    del cycle
    print("dropped", flush=True)
    sys.stdin.read()
"""


@pytest.mark.xfail(reason="a cycle waits for a full collection")
@pytest.mark.timeout(300)
def test_a_cycle_goes_within_5_s_however_large_the_clients_heap(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with start_client(cluster, HUGE_HEAP) as client:
        try:
            assert client.stdout.readline() == "dropped\n"
            assert within(5, lambda: cluster.stats("site-00").bytes < MB)
        finally:
            client.kill()


KEEPING_THE_INTERPRETER = """
    import ctypes
    dropped = torch.ones(50 << 20, dtype=torch.uint8, device=site.device)
    session.synchronize()
    print("dropping", flush=True)
    sys.setswitchinterval(60)
    wait = ctypes.PyDLL(None).sleep
    del dropped
    wait(60)
"""


@pytest.mark.xfail(raises=AssertionError, reason="frees and renewals need the interpreter's lock")
@pytest.mark.timeout(300)
def test_a_pointer_goes_within_5_s_during_a_call_that_keeps_the_interpreter(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with start_client(cluster, KEEPING_THE_INTERPRETER) as client:
        try:
            assert client.stdout.readline() == "dropping\n"
            assert within(5, lambda: cluster.stats("site-00").bytes < MB)
        finally:
            client.kill()
