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

## What is left

Beyond its three tensors the site holds 2 MB op by op, and about 6 MB with a plan of 1,500 steps. About 4 MB of that arrives when the plan is registered and compiled.
A chain that kernels break holds a fourth tensor. So the site is under plain PyTorch's usual peak, but at 1.5 times its luckiest.
