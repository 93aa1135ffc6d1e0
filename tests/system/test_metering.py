"""The limit on a kernel's first call: who feels it, and what survives it."""

import pytest
import torch

import farpoint as fp
from tests.operations.test_tensor_memory import check
from tests.system.helpers import MB


def test_no_other_thread_feels_the_limit_or_counts_towards_it():
    check("""
        from concurrent.futures import ThreadPoolExecutor
        from farpoint.site.memory.metering import Metered
        torch.set_num_threads(2)
        def save():
            return torch.ones(1 << 24).topk(2).values, torch.empty(1 << 27), bytearray(1 << 27)
        with ThreadPoolExecutor(1) as disk, Metered(8 << 20) as metered:
            kept = disk.submit(save).result()
            own = torch.ones(1 << 20)
        assert not metered.refused_bytes and own.nbytes <= metered.peak_bytes < 5 << 20
    """)


@pytest.mark.parametrize("threads", [1, 3])
def test_tensors_vectors_and_swarms_of_objects_are_refused_on_all_the_kernels_threads(threads):
    check(f"""
        from farpoint.site.memory.metering import Metered
        torch.set_num_threads({threads})
        rows, column = torch.ones(1).expand(3, 1 << 22), torch.arange(200_000).view(-1, 1)
        for work in (rows.contiguous, lambda: rows.topk(1), lambda: column.unique(dim=0)):
            with Metered(16 << 20) as metered:
                work()
            assert metered.refused_bytes
            work()
    """)


def test_a_refusal_at_any_limit_changes_no_later_bits():
    check("""
        from farpoint.site.memory.metering import Metered
        import os
        torch.set_num_threads(1)
        torch.manual_seed(0)
        layer, series = torch.nn.LSTM(256, 256), torch.randn(20, 48, 256)
        halves = torch.randn(4, 512, 1024).bfloat16()[..., ::2]
        def bits():
            parts = layer(series)[0][-1, 0, :64].detach(), (halves @ halves)[0, 0, :64].float()
            return torch.cat(parts).numpy().tobytes() + bytes([torch.backends.mkldnn.enabled])
        reader, writer = os.pipe()
        limits = range(0, 24 << 20, 1 << 20)
        for limit in limits:
            if os.fork() == 0:
                with Metered(limit):
                    bits()
                os.write(writer, bits())
                os._exit(0)
            assert os.wait()[1] == 0
        assert os.read(reader, 1 << 16) == bits() * len(limits)
    """)


def test_a_long_transform_gives_its_bits_or_is_refused_and_never_crashes():
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        signal = torch.randn(10_800_000, generator=torch.Generator().manual_seed(0))
        with fp.LocalCluster(1, rtt_ms=0, session_memory_bytes=300 * MB) as cluster:
            there = signal.to(cluster.connect().sites["site-00"].device)
            with pytest.raises(fp.QuotaExceeded, match="works in"):
                torch.fft.rfft(there[: 2**22 + 15])[0].cpu()
            for length in (len(signal), 1_000_003):
                spectrum = torch.fft.rfft(there[:length]).cpu()
                assert torch.equal(spectrum, torch.fft.rfft(signal[:length]))
    finally:
        torch.set_num_threads(threads)
