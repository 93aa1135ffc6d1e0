"""Threads, Ctrl-C, forks and finalizers."""

import gc
from concurrent.futures import ThreadPoolExecutor

import torch

import farpoint as fp
from tests.system.helpers import start_client, within


def test_threads_share_a_session(session):
    devices = [site.device for site in session.sites.values()]

    def work(number):
        weight = torch.full((8,), float(number), device=devices[number % 3], requires_grad=True)
        total = torch.zeros(8, device=devices[0])
        for step in range(60):
            weight.grad = None
            (weight * weight).sum().backward()
            total += weight.grad.to(devices[step % 3]).to(devices[0])
        return total.tolist()

    with ThreadPoolExecutor(8) as threads:
        assert list(threads.map(work, range(8))) == [[120.0 * n] * 8 for n in range(8)]


def test_a_callback_may_wait_and_finalizers_may_run_anywhere(cluster, session):
    device = session.sites["site-00"].device
    base, seen = torch.ones(4, device=device), []
    fp.fetch(base).add_done_callback(lambda _: seen.append((base * 3).tolist()))
    thresholds = gc.get_threshold()
    gc.set_threshold(1)
    try:
        for _ in range(500):
            cycle = [base + 1]
            cycle.append(cycle)
    finally:
        gc.set_threshold(*thresholds)
    del cycle
    assert within(5, lambda: seen and cluster.stats("site-00").objects == 1)
    assert seen == [[3.0] * 4]


def test_ctrl_c_at_any_point_leaves_the_session_usable(cluster):
    body = """
    import gc, random
    source, armed, interrupts = random.Random(0), False, 0
    def interrupt(*_):
        if armed:
            raise KeyboardInterrupt
    signal.signal(signal.SIGALRM, interrupt)
    pair, ones = torch.zeros(2, device=site.device), torch.ones(2, device=other[0].device)
    def step():
        pair.add_(ones.to(site.device) * torch.ones(2).to(site.device))
        fp.fetch(pair), session.mark()
        return pair.tolist()
    issued, finished = 1, len([step()])
    while interrupts < 1500:
        try:
            armed = True
            signal.setitimer(signal.ITIMER_REAL, source.uniform(1e-6, 1.5e-3))
            while True:
                issued += 1
                step()
                finished += 1
        except KeyboardInterrupt:
            armed = False
            interrupts += 1
    session.synchronize()
    first, second = pair.tolist()
    assert finished <= first == second <= issued
    assert step() == [first + 1] * 2
    gc.collect()
    print(site.status().usage.objects, other[0].status().usage.objects)
    """
    with start_client(cluster, body) as client:
        output, errors = client.communicate(timeout=200)
    assert output == "1 1\n", errors


def test_a_forked_child_cannot_touch_its_parents_session(cluster):
    body = """
    kept, dropped = torch.ones(2, device=site.device), torch.ones(2, device=site.device)
    session.synchronize()
    # From 3.12, Python itself warns of any fork in a process with threads.
    import warnings
    warnings.filterwarnings("ignore", "This process .* is multi-threaded", DeprecationWarning)
    if os.fork() == 0:
        del dropped
        for attempt in (lambda: kept.add_(1), kept.cpu, session.synchronize, other[0].datasets):
            try:
                attempt()
            except fp.ObjectLost:
                print("refused")
        with fp.connect(PROFILE) as own:
            print(torch.ones(3, device=own.sites["site-00"].device).sum().item())
        sys.exit(0)
    os.wait()
    print((kept + dropped).tolist())
    """
    with start_client(cluster, body.replace("PROFILE", repr(str(cluster.profile())))) as client:
        assert client.communicate(timeout=100) == ("refused\n" * 4 + "3.0\n[2.0, 2.0]\n", "")


def test_a_finalizer_that_uses_a_pointer_as_python_exits_gets_an_error(cluster):
    body = """
    class Logger:
        def __del__(self):
            try:
                self.loss.detach()
            except fp.ObjectLost:
                print("refused")

    logger = Logger()
    logger.loss = torch.ones(2, device=site.device).detach()
    """
    with start_client(cluster, body) as client:
        assert (*client.communicate(timeout=100), client.returncode) == ("refused\n", "", 0)
