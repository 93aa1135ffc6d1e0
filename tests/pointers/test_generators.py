"""Whatever saves and restores the CPU's generator does so for the sites."""

import copy
import io
from concurrent.futures import ThreadPoolExecutor

import monai
import pytest
import torch
import torch.nn.functional as F
from torch import get_rng_state, nn
from torch.utils.checkpoint import checkpoint

import farpoint as fp


def seeded(seed, count=2):
    return torch.rand(count, generator=torch.Generator().manual_seed(seed)).tolist()


def draw(site, count=2):
    return torch.rand(count, device=site.device).tolist()


def through_a_file(state):
    file = io.BytesIO()
    torch.save(state, file)
    file.seek(0)
    return torch.load(file, weights_only=True)


@pytest.mark.parametrize("is_planned", [False, True])
@pytest.mark.parametrize("given", ["keyword", "row numbers", "second site"])
def test_a_checkpoint_recomputes_with_the_same_mask(session, matches, given, is_planned):
    def program(device):
        other = device if device.type == "cpu" else session.sites["site-01"].device
        layer, scans = nn.Linear(4, 8).to(device), torch.randn(6, 4).to(device)
        scans.requires_grad_()

        def block(x, at=device):
            return F.dropout(layer(x).to(at)).square()

        def step():
            if given == "keyword":
                result = checkpoint(block, x=scans, use_reentrant=False)
            elif given == "row numbers":
                rows = torch.tensor([3, 1])
                result = checkpoint(lambda it: block(scans[it]), rows, use_reentrant=False)
            else:
                result = checkpoint(block, scans, other, use_reentrant=True)
            result.sum().backward()
            return layer.weight.grad.clone()

        run = fp.plan(step) if is_planned and device.type != "cpu" else step
        torch.manual_seed(1)
        return [run() for _ in range(6)]

    matches(program)


def test_fork_rng_undoes_seeds_and_draws(matches):
    def program(device):
        drawn = []
        for _ in range(3):
            with torch.random.fork_rng():
                drawn.append(torch.rand(2, device=device))
                with torch.random.fork_rng(devices=[]):
                    torch.manual_seed(5)
                    drawn.append(torch.rand(2, device=device))
                drawn.append(torch.rand(2, device=device))
            drawn.append(torch.rand(1, device=device))
        return drawn

    matches(program)


def test_fork_rng_undoes_the_draws_of_skipped_calls(session):
    site = session.sites["site-00"]
    ones = torch.ones(2, device=site.device)
    noise = fp.plan(lambda: torch.rand_like(ones))
    for _ in range(8):
        noise()
    site.manual_seed(3)
    skips = noise.skips
    with torch.random.fork_rng():
        noise()
    assert noise.skips == skips + 1
    assert draw(site) == seeded(3)


def test_sites_that_are_not_dialled_keep_their_seeds_and_stay_so(session):
    sites = list(session.sites.values())
    for number, site in enumerate(sites):
        site.manual_seed(100 + number)
    with torch.random.fork_rng():
        torch.manual_seed(0)
        draw(sites[0])
    assert len(session._places()) == 1
    assert [draw(site) for site in sites] == [seeded(100), seeded(101), seeded(102)]


@pytest.mark.parametrize(
    "keep", [lambda it: it, torch.clone, copy.copy, copy.deepcopy, through_a_file]
)
def test_a_copy_of_a_state_restores_the_sites(session, keep):
    used, unused = session.sites["site-00"], session.sites["site-01"]
    torch.manual_seed(4)
    draw(used)
    state = keep(get_rng_state())
    for _ in range(3):
        assert (draw(used), draw(unused)) == (seeded(4, 4)[2:], seeded(4))
        torch.random.set_rng_state(state)


def test_a_draw_after_a_state_that_lacks_the_site_raises(session):
    site = session.sites["site-00"]
    bare = torch.Generator().manual_seed(1).get_state()
    torch.set_rng_state(bare)
    draw(site)
    torch.set_rng_state(bare)
    assert torch.rand(2).tolist() == seeded(1)
    with pytest.raises(fp.OperationFailed, match="could not undo"):
        draw(site)
    site.manual_seed(2)
    assert draw(site) == seeded(2)


@pytest.mark.parametrize("way", ["seed", "fresh seed", "state", "unbound"])
def test_the_default_generator_covers_the_sites(matches, way):
    def program(device):
        state = torch.default_generator.get_state()
        torch.rand(2, device=device)
        if way == "seed":
            assert torch.default_generator.manual_seed(5) is torch.default_generator
        elif way == "fresh seed":
            seed = torch.default_generator.seed()
            return torch.rand(2, device=device).tolist() == seeded(seed)
        elif way == "state":
            assert torch.random.default_generator.set_state(state) is torch.default_generator
        else:
            torch.Generator.manual_seed(torch.default_generator, 5)
        torch.Generator().manual_seed(6)
        return torch.rand(2, device=device)

    matches(program)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_monai_loader_rewinds_the_sites_but_spares_their_own_seeds(session, is_resumed):
    common, dialled, undialled = session.sites.values()
    torch.manual_seed(3)
    dialled.manual_seed(100)
    undialled.manual_seed(101)
    draw(common), draw(dialled)
    with torch.random.fork_rng([common.device.index], device_type=common.device.type):
        torch.manual_seed(0)
    if is_resumed:
        state = through_a_file(torch.get_rng_state())
        torch.manual_seed(9)
        common.manual_seed(10)
        torch.set_rng_state(state)
    monai.data.DataLoader([1, 2])
    assert draw(common) == seeded(3)
    assert (draw(dialled), draw(undialled)) == (seeded(100, 4)[2:], seeded(101))


@pytest.mark.parametrize(
    "seed", [lambda: monai.data.DataLoader([1]), lambda: torch.default_generator.manual_seed(3)]
)
def test_the_default_generator_s_seed_spares_own_seeds_and_other_threads_sites(session, seed):
    mine, theirs, apart = session.sites.values()
    torch.manual_seed(3)
    apart.manual_seed(100)
    with ThreadPoolExecutor(1) as pool:
        draw(mine), pool.submit(draw, theirs).result()
        seed()
        assert pool.submit(draw, theirs).result() == seeded(3, 4)[2:]
    assert (draw(mine), draw(apart)) == (seeded(3), seeded(100))


def test_a_draw_after_the_default_generator_was_given_its_pickled_state_raises(session):
    site, pickled = session.sites["site-00"], torch.default_generator.__reduce__()[2]
    draw(site)
    torch.default_generator.__setstate__(pickled)
    with pytest.raises(fp.OperationFailed, match="could not undo the draws at site-00"):
        draw(site)
    site.manual_seed(2)
    assert draw(site) == seeded(2)


def test_a_site_that_was_left_behind_serves_a_thread_that_has_taken_it_over(session):
    theirs = session.sites["site-01"]
    draw(theirs)
    torch.set_rng_state(torch.Generator().get_state())
    with ThreadPoolExecutor(1) as pool:
        pool.submit(theirs.manual_seed, 7).result()
        drawn = pool.submit(draw, theirs).result()
        torch.set_rng_state(torch.get_rng_state())
        assert drawn + pool.submit(draw, theirs).result() == seeded(7, 4)


def test_a_checkpoint_leaves_a_site_that_a_pool_drives_alone(session):
    mine, theirs, _ = session.sites.values()
    theirs.manual_seed(7)
    x = torch.ones(2, device=mine.device, requires_grad=True)
    with ThreadPoolExecutor(1) as pool:

        def block(x):
            drawn.extend(pool.submit(draw, theirs).result())
            return F.dropout(x).square()

        drawn = []
        checkpoint(block, x, use_reentrant=False).sum().backward()
        drawn += pool.submit(draw, theirs).result()
    assert drawn == seeded(7, 6)


def test_another_thread_s_site_is_left_alone(session):
    theirs = session.sites["site-01"]
    theirs.manual_seed(7)
    with ThreadPoolExecutor(1) as pool, torch.random.fork_rng():
        pool.submit(draw, theirs).result()
    assert draw(theirs) == seeded(7, 4)[2:]


def test_the_draws_of_threads_that_began_and_ended_inside_are_undone(matches):
    def program(device):
        def noise():
            with ThreadPoolExecutor(1) as pool:
                return pool.submit(torch.rand, 2, device=device).result()

        with torch.random.fork_rng():
            inside = noise(), torch.rand(2, device=device), noise()
        x = torch.ones(2, device=device, requires_grad=True)
        y = checkpoint(lambda x: x * noise(), x, use_reentrant=False)
        return inside, y, torch.autograd.grad(y.sum(), x), noise()

    matches(program)


def test_a_site_that_an_older_thread_also_drives_is_left_alone(session):
    theirs = session.sites["site-01"]
    with ThreadPoolExecutor(1) as older:
        older.submit(theirs.manual_seed, 7).result()
        with torch.random.fork_rng():
            with ThreadPoolExecutor(1) as younger:
                younger.submit(draw, theirs).result()
            older.submit(draw, theirs).result()
    assert draw(theirs) == seeded(7, 6)[4:]


def test_the_draws_of_a_thread_that_another_started_are_left_alone(session):
    theirs = session.sites["site-01"]
    theirs.manual_seed(7)
    with ThreadPoolExecutor(1) as taker:
        state = taker.submit(torch.get_rng_state).result()
        with ThreadPoolExecutor(1) as sibling:
            sibling.submit(draw, theirs).result()
        taker.submit(torch.set_rng_state, state).result()
    assert draw(theirs) == seeded(7, 4)[2:]


def test_the_draws_of_a_thread_s_own_threads_are_undone_too(session):
    def in_a_thread(function, *arguments):
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(function, *arguments).result()

    site = session.sites["site-01"]
    site.manual_seed(7)
    with torch.random.fork_rng():
        in_a_thread(in_a_thread, draw, site)
    assert draw(site) == seeded(7)


def test_a_reopened_site_s_generator_stays_unusable(session):
    site = session.sites["site-00"]
    with torch.random.fork_rng():
        draw(site)
        session.reopen(site)
    assert torch.ones(1, device=site.device).item() == 1
    with torch.random.fork_rng():
        torch.manual_seed(1)
        assert draw(site) == seeded(1)
    with pytest.raises(fp.ObjectLost, match="manual_seed"):
        draw(site)


def test_later_sessions_draw_other_numbers_that_the_seed_fixes(cluster):
    def rounds():
        torch.manual_seed(11)
        drawn = []
        for _ in range(3):
            with torch.random.fork_rng():
                torch.manual_seed(0)
            with cluster.connect() as session:
                drawn.append(tuple(draw(session.sites["site-00"])))
        return drawn

    cluster.connect().close()
    first = rounds()
    assert list(first[0]) == seeded(11) and len(set(first)) == 3
    assert rounds() == first


def test_a_session_does_not_repeat_one_that_was_seeded_while_open(cluster, session):
    torch.manual_seed(12)
    first = draw(session.sites["site-00"])
    with cluster.connect() as second:
        assert draw(second.sites["site-00"]) != first == seeded(12)


@pytest.mark.parametrize("transform", [torch.func.grad, torch.func.functionalize])
def test_fork_rng_inside_a_transform(matches, transform):
    def noisy(x):
        with torch.random.fork_rng():
            return (x * F.dropout(torch.ones(8, device=x.device))).sum()

    matches(lambda device: [transform(noisy)(torch.ones(8, device=device)) for _ in range(2)])


def test_compiled_code_for_the_cpu_can_save_a_state(device):
    def gradient(wrap):
        torch.manual_seed(1)
        x = torch.ones(32, requires_grad=True)
        wrap(
            lambda: checkpoint(lambda x: F.dropout(x).sin(), x, use_reentrant=False)
        )().sum().backward()
        return x.grad

    torch.rand(1, device=device)
    compiled = gradient(lambda function: torch.compile(function, backend="aot_eager"))
    assert torch.equal(compiled, gradient(lambda function: function))
    torch.rand(1, device=device)


@pytest.mark.parametrize("backend", ["eager", "inductor"])
def test_a_compiled_function_with_dropout_runs_op_by_op(matches, backend):
    def step(x):
        return F.dropout(x).sin() * 2

    def program(device):
        torch.compiler.reset()
        run = step if device.type == "cpu" else torch.compile(step, backend=backend)
        return run(torch.ones(32, device=device))

    matches(program)


@pytest.mark.parametrize("between", ["loader", "seed", "checkpoint", "fork"])
def test_a_draw_after_older_bytes_raises_whatever_set_the_generator_between(session, between):
    site = session.sites["site-00"]
    draw(site)
    saved = torch.get_rng_state().tolist()
    draw(site)
    if between == "loader":
        monai.data.DataLoader([1])
    elif between == "seed":
        torch.default_generator.manual_seed(5)
    elif between == "checkpoint":
        x = torch.ones(4, device=site.device, requires_grad=True)
        checkpoint(lambda it: F.dropout(it) ** 2, x, use_reentrant=False).sum().backward()
    else:
        with torch.random.fork_rng():
            draw(site)
    torch.set_rng_state(torch.tensor(saved, dtype=torch.uint8))
    with pytest.raises(fp.OperationFailed, match="could not undo"):
        draw(site)
    site.manual_seed(2)
    assert draw(site) == seeded(2)
