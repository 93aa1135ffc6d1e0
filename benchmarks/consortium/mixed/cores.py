"""What a machine gave: its cores' time and speed, and the bytes on its link."""

import contextlib
import os
import socket
import statistics
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import psutil
import torch


class Sample(msgspec.Struct, frozen=True):
    """Totals so far. Processor seconds are of the cores that the sampling thread may use."""

    at: float
    cores: int
    idle_s: float
    executors_s: float
    doors_s: float
    sent_bytes: int
    received_bytes: int
    probe_s: float
    """Not a total: what `probe_s()` gave at this time."""


@dataclass(frozen=True)
class Usage:
    """A machine within a window, in cores and in bytes a second."""

    cores: int
    idle: float
    executors: float
    doors: float
    sent: float
    received: float
    probe_s: float

    @property
    def busy(self) -> float:
        return 1 - self.idle / self.cores

    @property
    def left_to_executors(self) -> float:
        return self.executors + self.idle


def probe_s() -> float:
    """The processor time of a fixed piece of work, by which machines' speeds are compared."""
    weights, times = torch.full((128, 128), 0.01, requires_grad=True), []
    for _ in range(4):
        began, hidden = time.thread_time(), torch.ones(64, 128)
        for _ in range(8):
            hidden = torch.nn.functional.layer_norm((hidden @ weights).relu(), [128])
        hidden.sum().backward()
        times.append(time.thread_time() - began)
    return min(times)


def executors_cpu_s(doors: Iterable[int]) -> float:
    """The time of all that these sites' first processes have started, living or dead."""
    total = 0.0
    for door in map(psutil.Process, doors):
        times = door.cpu_times()
        total += times.children_user + times.children_system
        for process in door.children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                times = process.cpu_times()
                total += times.user + times.system + times.children_user + times.children_system
    return total


def interface_of(host: str) -> str | None:
    """The network interface that has this host's address, if this machine has one."""
    address, interfaces = socket.gethostbyname(host), psutil.net_if_addrs()
    return next((n for n, own in interfaces.items() if address in [a.address for a in own]), None)


def sample(doors: Sequence[int], interface: str | None) -> Sample:
    cores, own = psutil.cpu_times(percpu=True), os.sched_getaffinity(0)
    link = psutil.net_io_counters(pernic=True)[interface] if interface else None
    return Sample(
        time.time(),
        len(own),
        sum(cores[number].idle + cores[number].iowait for number in own),
        executors_cpu_s(doors),
        sum(sum(psutil.Process(door).cpu_times()[:2]) for door in doors),
        link.bytes_sent if link else 0,
        link.bytes_recv if link else 0,
        probe_s(),
    )


def watch(
    folder: Path,
    machine: str,
    goes_on: Callable[[], bool],
    doors: Sequence[int] = (),
    interface: str | None = None,
) -> None:
    """Write a sample every second."""
    with (folder / f"cores-{machine}.jsonl").open("wb", buffering=0) as log:
        while goes_on():
            log.write(msgspec.json.encode(sample(doors, interface)) + b"\n")
            time.sleep(1)


def samples_in(folder: Path) -> dict[str, list[Sample]]:
    decoder, paths = msgspec.json.Decoder(Sample), folder.rglob("cores-*.jsonl")
    return {p.stem.removeprefix("cores-"): decoder.decode_lines(p.read_bytes()) for p in paths}


def usage(samples: Sequence[Sample], begin: float, end: float) -> Usage:
    if not samples or samples[0].at > begin or samples[-1].at < end:
        raise SystemExit("a machine's processor samples do not cover the window: gather them later")
    times = [each.at for each in samples]

    def rate(total: str) -> float:
        first, last = np.interp([begin, end], times, [getattr(each, total) for each in samples])
        return float(last - first) / (end - begin)

    totals = "idle_s", "executors_s", "doors_s", "sent_bytes", "received_bytes"
    probes_s = [each.probe_s for each in samples if begin <= each.at <= end]
    return Usage(samples[0].cores, *map(rate, totals), statistics.harmonic_mean(probes_s))
