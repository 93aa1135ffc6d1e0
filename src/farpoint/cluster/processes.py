"""Child processes that are signalled and measured as whole trees, and never outlive us."""

import contextlib
import os
import selectors
import signal
import subprocess
import time
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

import psutil

from farpoint import linux

LOG_TAIL_LINES = 20
POLL_S = 0.002
# A process that is waiting for a disk heeds no signal until the disk answers.
SIGNAL_TIMEOUT_S = 60.0

_unshared_fds: set[int] = set()


def keep_from_forks(fd: int) -> None:
    """Close `fd` in every forked child, so that it closes for good when this process ends."""
    _unshared_fds.add(fd)


def close_unshared(fd: int) -> None:
    _unshared_fds.remove(fd)
    os.close(fd)


def _close_all_unshared() -> None:
    for fd in list(_unshared_fds):
        close_unshared(fd)


os.register_at_fork(after_in_child=_close_all_unshared)


class Lifeline:
    """A pipe whose reading end, `fd`, reaches its end when this process dies in any way.

    PR_SET_PDEATHSIG would not do: it fires when the thread that started the child exits.
    """

    def __init__(self) -> None:
        self.fd, self._held_fd = os.pipe()
        keep_from_forks(self._held_fd)

    def close(self) -> None:
        close_unshared(self._held_fd)
        os.close(self.fd)


class ProcessGroup:
    """A command and its descendants.

    Only `kill` reaps the leader, so until then the group's number cannot pass to a stranger.
    """

    def __init__(
        self,
        command: Sequence[str],
        log: Path,
        stdin: int = subprocess.DEVNULL,
        pass_fds: Sequence[int] = (),
    ) -> None:
        self._log = log
        with log.open("ab") as errors:
            self._log_start = errors.tell()
            # A group, not a session: Linux may give each session an equal share of the processors.
            self._leader = subprocess.Popen(
                command,
                bufsize=0,
                stdin=stdin,
                stdout=subprocess.PIPE,
                stderr=errors,
                pass_fds=pass_fds,
                process_group=0,
            )
        assert self._leader.stdout is not None
        self._output = self._leader.stdout
        self.pid = self._leader.pid
        self._exit_fd = linux.pidfd_open(self.pid)
        self._cpu_s = 0.0
        self._undertaker: ProcessGroup | None = None

    @property
    def _reaped(self) -> bool:
        return self._leader.returncode is not None

    def read_line(self, timeout_s: float) -> bytes:
        """The next line of standard output, or nothing if the leader exits or is silent."""
        output_fd = self._output.fileno()
        ready = _readable([output_fd, self._exit_fd], timeout_s)
        return self._output.readline() if output_fd in ready else b""

    def wait(self, timeout_s: float) -> None:
        """Give the leader time to exit."""
        if not self._reaped:
            _readable([self._exit_fd], timeout_s)

    def log_tail(self) -> str:
        with self._log.open("rb") as log:
            log.seek(self._log_start)
            lines = log.read().decode(errors="replace").splitlines()
        return "\n".join([f"; the end of {self._log}:", *lines[-LOG_TAIL_LINES:]])

    def pids(self) -> list[int]:
        """The living members, the leader first."""
        living = self._measure(lambda member: member.status() != psutil.STATUS_ZOMBIE)
        return sorted((pid for pid in living if living[pid]), key=lambda pid: pid != self.pid)

    def resident_bytes(self) -> int:
        """Proportional set size: a page that several processes share is divided among them."""
        return int(sum(self._measure(lambda member: member.memory_full_info().pss).values()))

    def cpu_seconds(self) -> float:
        """User and system time. A dead member's time is in the totals of whoever reaped it.

        One that is reaped during a reading counts twice or not at all, so that reading is repeated.
        """
        members = self._measure(_is_unreaped)
        while True:
            seconds = self._measure(lambda member: sum(member.cpu_times()[:4]), members)
            before, members = members, self._measure(_is_unreaped, members)
            if members == before and all(members.values()):
                self._cpu_s = max(self._cpu_s, sum(seconds.values()))
                return self._cpu_s

    def pause(self, lifeline: Lifeline) -> None:
        if self._undertaker is None and not self._reaped:
            # A stopped process cannot watch the lifeline, so another does it meanwhile.
            script = 'read -r line; kill -s KILL -- "-$0"'
            self._undertaker = ProcessGroup(
                ["/bin/sh", "-c", script, str(self.pid)], self._log, stdin=lifeline.fd
            )
        self._signal_until(signal.SIGSTOP, psutil.STATUS_STOPPED)

    def resume(self) -> None:
        if not self._reaped:
            os.killpg(self.pid, signal.SIGCONT)
        self._dismiss_undertaker()

    def terminate(self) -> None:
        """Ask the leader to stop."""
        self.resume()
        if not self._reaped:
            os.kill(self.pid, signal.SIGTERM)

    def kill(self) -> None:
        """SIGKILL every member, and return when all are gone."""
        if self._reaped:
            return
        self.cpu_seconds()
        self._signal_until(signal.SIGKILL, psutil.STATUS_ZOMBIE)
        self._dismiss_undertaker()
        self._leader.wait()
        self._output.close()
        os.close(self._exit_fd)

    def _dismiss_undertaker(self) -> None:
        if self._undertaker is not None:
            self._undertaker.kill()
            self._undertaker = None

    def _signal_until(self, number: signal.Signals, status: str) -> None:
        deadline = time.monotonic() + SIGNAL_TIMEOUT_S
        settled = (status, psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)
        while not all(self._measure(lambda member: member.status() in settled).values()):
            if time.monotonic() > deadline:
                raise TimeoutError(f"process group {self.pid} does not heed {number.name}")
            os.killpg(self.pid, number)
            time.sleep(POLL_S)

    def _measure(
        self, measure: Callable[[psutil.Process], float], among: Collection[int] = ()
    ) -> dict[int, float]:
        found = {}
        for pid in () if self._reaped else among or psutil.pids():
            with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
                if os.getpgid(pid) == self.pid:
                    found[pid] = measure(psutil.Process(pid))
        return found


def _is_unreaped(member: psutil.Process) -> bool:
    return member.status() != psutil.STATUS_DEAD


def _readable(fds: Sequence[int], timeout_s: float) -> list[int]:
    with selectors.DefaultSelector() as selector:
        for fd in fds:
            selector.register(fd, selectors.EVENT_READ)
        return [key.fd for key, _ in selector.select(timeout_s)]
