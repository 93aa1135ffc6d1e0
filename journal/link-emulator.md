# The link emulator

Every benchmark runs through the emulator, on the cores that the sites use. Its delay error goes
into every latency figure, and its processor time comes out of the headline. It must also run
without root, so `tc netem` and network namespaces were not candidates. It is a TCP proxy.

## Method

`tests/cluster/measure_emulator.py` opens the full consortium's 2,760 connections (40 sites at
1 Gbit/s, round trips of 20 to 80 ms) and loads them for 4 s with messages of 100 bytes and 110 KB,
spread evenly and at random. Another connection echoes at a round trip of 20.3 ms. The error is half
of each echo's excess. It includes the wake-up of the receiving process: the same echo with no
emulator took 0.13 to 0.22 ms one way. The machine was a shared 32-core virtual one with other work
on it, and figures moved by a fifth between runs.

## As built

Five processes for 40 sites, two runs:

| Load | Cores | Median error | 99th percentile |
|---|---|---|---|
| the echo alone | 0.03 | 0.37, 0.49 ms | 0.6, 0.7 ms |
| 50,000 small messages/s | 2.2, 2.7 | 0.23, 0.29 ms | 1.0, 2.0 ms |
| 297 MB/s | 0.6, 0.6 | 0.29, 0.28 ms | 2.7, 2.1 ms |
| both | 3.0, 2.9 | 0.27, 0.30 ms | 0.6, 1.5 ms |

No echo came early. A small message costs 44 to 54 µs, about half in Python and half in the kernel.

A cap of 1,000 Mbit/s passed 998 with one bulk flow and 1,000 with 50, of which the slowest got 98%
of the fastest. A cap of 10 passed 10.0 with ten flows. Beside those flows the echo's median error
stayed at 0.31 to 0.35 ms. With no cap, one connection at a 40 ms round trip carries 3 Gbit/s: that
is its 8 MiB window.

## Timers

Waiting in `epoll`, as asyncio and uvloop do, rounds up to a millisecond: the echo alone was
1.25 ms late. Waiting in `select` on the epoll descriptor counts microseconds, gave 0.4 to 0.6 ms,
and needs no `timerfd`, which Python 3.11 lacks. Under load the two were alike, since traffic wakes
the loop anyway. Ending a long wait early and sleeping again would save only 0.05 ms, and was left out.

## A saturated machine

The first version (commit 0f926d1) timed the delay from its own read, at normal priority. It looked
fine until one emulator process had to share two cores with six busy loops. Median error:

| | The echo alone | A fifth of full load |
|---|---|---|
| first version | 1.8 ms | 72 ms |
| delay timed from the kernel's arrival stamp | 0.35 ms | 33 ms |
| niceness -10 | 0.51 ms | 0.46 ms |
| both, as built | 0.35 ms | 0.35 ms |

The stamp (`SO_TIMESTAMPNS`) takes a late read out of the delay. Only priority helps when the
emulator needs more than its fair share of a core. **Raising it needs root or `RLIMIT_NICE`.**
Without that right, a full-load run has longer round trips than were asked for, which is one reason
for benchmarks to print the round trip that they measured.

## Processor time: what did not work

We guessed 15 to 20 µs a message and measured nearly three times that. We then guessed that wake-ups
were the cost, and tried to batch them, with fewer processes or a shortest sleep. These were
throwaway edits of a few lines. At full load:

| Processes | Shortest sleep | Cores | Median error | 99th percentile |
|---|---|---|---|---|
| 5 | none | 3.0 | 0.3 ms | 0.6 ms |
| 4 | none | 2.6 to 3.1 | 0.3 ms | 5 to 8 ms |
| 3 | none | 2.2 | 0.3 ms | 2 ms |
| 3 | 0.1 ms | 1.9 | 0.5 ms | 2 to 3 ms |
| 3 | 0.2 ms | 2.1 to 2.3 | 0.9 ms | 4 to 16 ms |
| 2 | 0.1 ms | 1.9 | 4.4 ms | 10 to 16 ms |

Even fully batched it needs 1.9 cores, and three processes are each three-quarters busy under an
even load, where the real one is skewed towards popular sites. So five stayed. Raising malloc's trim
threshold changed nothing. A loop in C could save at most Python's 1.4 cores, 4% of the machine, but
the package must work without a compiler, so it would be a second implementation. It was not built.

## Faults

- **A port for each dialler and site** tells the emulator whose connection it is.
- **A cut** stops reading, writing and accepting. Nothing is lost, and no FIN or reset passes. The
  kernel still completes a TCP handshake and acknowledges bytes until its buffer is full, so a dial
  hangs in TLS rather than in `connect`, and TCP's retransmission backoff is never exercised.
- **A dead site** must refuse dials, not accept and then reset them. The emulator watches a pidfd of
  the door and stops listening. Linux gives up a port that it chose itself when listening stops, so
  each port is bound again by number. The refusal comes at once, not after a round trip.
  We first also marked a site down when a dial to it was refused, and removed that: the error can
  be read after a restart, and would have shut out the new process for good.
- **Caps** are clocks in shared memory, because a site's outgoing connections are spread over all
  the processes. Chaining two proxies would have doubled the cost of every transfer. Each site's
  clocks run at its own rate, and a flow takes its chunks' size from the slower of its two ends.
