"""An executor's allocator, each time in a fresh process, since it cannot be taken out again."""

import subprocess
import sys
import textwrap

START = """
import torch
from farpoint.site.memory.allocator import Allocator
from farpoint.site.kernels.internals import zeroed_allocations
allocator = Allocator(has_kernel_threads=True)
"""


def check(script):
    command = [sys.executable, "-c", START + textwrap.dedent(script)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_new_memory_is_zeroed_to_its_last_byte_on_any_number_of_threads():
    script = """
        for threads in (1, 3):
            torch.set_num_threads(threads)
            for size in (1, 100, 65_537, 1_000_003, 40_000_001):
                for _ in range(3):
                    torch.full((size,), 7, dtype=torch.uint8)
                    with zeroed_allocations:
                        new = torch.empty(size, dtype=torch.uint8)
                    assert new.data_ptr() % 64 == 0 and not new.any()
                    new.fill_(7)
        allocator.trim()
    """
    check(script)


def test_a_tensor_takes_the_hole_that_one_of_its_size_left():
    check("""
        tensors = [torch.empty(1 << 20) for _ in range(20)]
        holes = {tensor.data_ptr() for tensor in tensors[1:-1:2]}
        del tensors[1:-1:2]
        tensors += [torch.empty(1 << 20) for _ in holes]
        assert holes <= {tensor.data_ptr() for tensor in tensors}
    """)


def test_blocks_never_overlap_and_all_memory_goes_back():
    check("""
        import random, threading, psutil
        before, damaged = psutil.Process().memory_info(), []

        def churn(seed):
            chance, live = random.Random(seed), []
            for turn in range(1500):
                size = chance.choice((1 << 18, 1 << 20, chance.randrange(200_000, 3_000_000)))
                live.append((torch.full((size,), turn % 256, dtype=torch.uint8), turn % 256))
                while len(live) > chance.randrange(40):
                    tensor, value = live.pop(chance.randrange(len(live)))
                    if tensor.data_ptr() % 64 or set(map(int, tensor.aminmax())) != {value}:
                        damaged.append(turn)
                if turn % 100 == 0:
                    allocator.trim()
                allocator.age(turn + seed / 3)

        torch.set_num_threads(1)
        threads = [threading.Thread(target=churn, args=(seed,)) for seed in range(3)]
        for action in (threading.Thread.start, threading.Thread.join):
            list(map(action, threads))
        assert not damaged
        torch.ones(50_000_000)
        allocator.trim()
        assert psutil.Process().memory_info().rss - before.rss < 20_000_000
    """)


def test_only_pages_that_stay_unused_age():
    check("""
        import psutil, resource
        torch.set_num_threads(1)
        dropped, kept = torch.ones(25_000_000), torch.ones(30_000_000)
        torch.ones(30_000_000)
        allocator.age(1)
        before = psutil.Process().memory_info().rss
        faults = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        del dropped
        for second in range(2, 8):
            torch.ones(30_000_000)
            allocator.age(second)
        assert resource.getrusage(resource.RUSAGE_SELF).ru_minflt - faults < 5000
        assert 90_000_000 < before - psutil.Process().memory_info().rss < 110_000_000
        assert kept.min() == 1
    """)


def test_tiny_blocks_never_overlap_and_their_pages_go_back():
    check("""
        import random, psutil
        chance, live = random.Random(0), []
        for turn in range(30_000):
            size = chance.choice((1, 64, 65, 1024, 1025, chance.randrange(1, 1100)))
            live.append((torch.full((size,), turn % 256, dtype=torch.uint8), turn % 256))
            for _ in range(len(live) * 9 // 10 if turn % 3000 == 0 else turn % 2):
                tensor, value = live.pop(chance.randrange(len(live)))
                assert tensor.data_ptr() % 64 == 0 and set(tensor.tolist()) == {value}
            if turn % 700 == 0:
                allocator.trim()
        before = psutil.Process().memory_info().rss
        many = [torch.ones(256) for _ in range(60_000)]
        survivors = many[::1000]
        del many
        allocator.trim()
        assert psutil.Process().memory_info().rss - before < 15_000_000
        assert all(tensor.sum() == 256 for tensor in survivors)
    """)


def test_the_limit_on_growth_still_gives_an_error():
    check("""
        import psutil, pytest, resource
        limit = psutil.Process().memory_info().data + 300_000_000
        resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))
        with pytest.raises(RuntimeError, match="allocate memory"):
            [torch.empty(10_000_000) for _ in range(20)]
        assert torch.empty(10_000_000).numel()
    """)
