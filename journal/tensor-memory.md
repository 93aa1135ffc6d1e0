# Where an executor's tensors lie

Figures are from a 32-core AMD EPYC (Zen 5) virtual machine under other load, with glibc 2.36.

## The problem

A chain of 4 MB results needs three at a time, or 12.6 MB, but the site peaked at 38 to 100 MB over idle.
Large models also ran slower than plain PyTorch on 8 threads: a CNN at 0.84 times, and an LSTM at 0.44.

## Measuring both sides alike

The first benchmark set the site's resident memory against the size of plain PyTorch's tensors. It now
samples anonymous resident memory on both sides, each in a fresh process that already holds the state.
Plain PyTorch itself then peaks anywhere from 12.6 to 46 MB, by chance, for the reason below. The site's
figure had also included the upload of the state, which takes 29 MB for a moment, in the door and the executor. That is now printed apart.

## Causes

- glibc serves small objects from the hole that a large tensor left, and the next tensor no longer fits.
- A block held its input, its output and two planned buffers, which is one more than a plain program.
- New memory was zeroed by one thread, and blocks above 32 MB were mapped and faulted in at each call.
- The last was found late. A kernel with a value check kept its operands until the next collection, through a closure that
  called itself. An LSTM's site grew by 40 MB a step, to 1.6 GB, and now stays at 350 MB (22caa9f). We had blamed its page
  faults on trims between the benchmark's rounds, until their addresses were seen to climb. A test now runs every
  operation with the collector off.

## Designs

`_tensor_memory.c` replaces the entries through which `libc10` calls `posix_memalign` and `free`. It is used only if a probe
tensor is seen to pass through both. PyTorch's interface for allocators is C++, and would need its headers.

| Design | Commit | Result |
|---|---|---|
| Try `malloc` first, since `posix_memalign` passes over a hole of the exact size | 1658903 | No clear gain. We had the cause half wrong: the holes are split before anyone asks |
| Blocks of 256 KB to 256 MB in a region of their own, best fit, on huge pages | 006e759 | Peaks became steady |
| The same on ordinary pages (chosen) | 994d7ac | The same median speed. With huge pages the worst rounds were 0.64 and 0.82 times plain, against 0.97 and 0.96: they are slow to fault in on this virtual machine. That was measured before the leak was mended, which will have widened the gap |

With and without the module, by turns:

| | Without | With |
|---|---|---|
| Peak of the `relu` chain, as a plan | 41, 43 MB | 18, 20 MB |
| The same, op by op | 39, 52 MB | 14, 15 MB |
| Peak of the `sigmoid` chain, as a plan | 67, 64 MB | 25, 25 MB |
| Large LSTM on 8 threads, a step | 20.7, 22.8, 21.2 ms | 17.8, 18.4, 18.8 ms |

## Down to plain's luckiest peak

That left 18 to 25 MB with a plan, against plain's 12.6 at best. Each mapping of the executor was then read after each step.

| Cause | Change | Peak of the `sigmoid` chain |
|---|---|---|
| A kernel's result beside the planned ones | Lent loops, and a chain that lives in its output's tensor (a5d8db2) | 19.2 MB |
| The plan's 4 to 5 MB of objects came on top of the three free tensors that its recordings had left | Trim the region when a plan is registered (d38b725) | 16.6 MB |
| A long chain is cut into blocks. Each held its input and its output, and the last one the arena | A block overwrites an input that nothing reads after it (4a1b08b) | 13.0 MB |

The peak is now that of the recordings, which run op by op. Replays take about 10 MB.

An upload of 4 MB took 28 MB, because the door and the executor each held three or four copies of its one piece. With pieces of 1 MB
it takes 11 to 14 MB, the tensor included.

## Tiny tensors

A million frees took an executor 0.70 s of CPU, counted until the memory was back with the system. A third was in glibc, and a
ninth in one load from each storage's header. `posix_memalign` cuts an aligned block from a longer one, and
other objects fill the scraps, so one tensor's parts lay far apart and each missed the cache.

| Design | Million frees for each CPU second |
|---|---|
| glibc | 1.4 |
| Blocks up to 1 KB in pages of one size, with a bitmap kept elsewhere (chosen, 7ef9435) | 2.0 to 2.7, mostly 2.6 |
| The same without glibc's fast bins | 2.1 to 2.9: within the noise, so not taken |

With the machine's cores mostly busy, six runs by turns gave 1.45 to 2.2 million. glibc gave 0.8 and 1.4, and in its other four runs
the memory was not back within 5 s.

A tensor of one element also shrank from 680 to 560 bytes. We had expected the Python loop over the cells to be the cost. It was a sixth.

The stricter count showed a fault too. The executor trimmed only when idle, or when the tensors' own bytes had fallen by 12 MB, so a busy one
kept the 600 MB behind a million one-element tensors. It now counts each object's overhead.
