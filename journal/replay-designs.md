# Replay: a native tape over PyTorch's own routines

Figures are from `python -m tests.compiler.measure_replay`, which times one block and the same step
in plain PyTorch in turns, in one process, and gives the medians of seven rounds. The machine was a
32-core Xeon with AVX-512 under other load (load average 5 to 15), with PyTorch 2.13.0. Plain
PyTorch's time swung by half between runs, so trust the ratios, and only to about 20%.

## The problem

One site's share of the reference step is 233 calls once views are gone, on tensors of 4 KB. Plain
PyTorch takes 1.4 ms for it. Timing the native part later showed that the arithmetic is about 70 µs
of that. The rest is dispatch, allocation and autograd, and it decides how many researchers a site
serves.

## Small tensors

Speed against plain PyTorch, on one thread:

| Design | Commit | Reference | With AdamW | CNN | Transformer |
|---|---|---|---|---|---|
| A loop over the kernels, making each view at each call | b04ae4f | 0.83 | 0.63 | 0.84 | 0.80 |
| The same, with no view where the operand is the whole result | today's, without the native module | 1.26 | 0.97 | 0.91 | 0.93 |
| A native tape, with kernels for the rest | 405d22f | 9.8 | 11.4 | 1.01 | 1.65 |
| The same, with the NLL loss native too (chosen) | 9343679 | 15.2 | 15.5 | 1.03 | 1.65 |

That is 96 µs for the reference step and 170 µs with AdamW. The third row was measured later, by
taking the loss's recipes out.

The first loop is slower than plain PyTorch although it has no autograd: it pays for a view of
every operand. Earlier trials had put the best designs that stay in Python or TorchScript at 2.3 to
2.8 times, short of the target of 3, so `out=` kernels and generated Python were not built again.

The tape calls MKL's `sgemm_` and vector routines through the symbols that `libtorch_cpu.so` exports,
with the arguments that PyTorch gives them. It has loops of its own for 14 elementwise formulas,
copies, a gather, a sum over rows and the NLL loss. `replay-proof.md` says how they are held to the
same bits. The two log-softmax steps went through kernels at first, at about 11 µs together.

The loss was a surprise. Its two calls took 42 µs of 151, because kernels that are not known to fill
their results take the careful path, with zeroed memory and checks of the targets.

The CNN gained nothing: pooling, convolution and batch norm took 85% of its time. `own-kernels.md`
has what was done about that, and about MKL's slow paths on AMD.

## 1,500 intermediates of 4 MB

| Design | `x * a + y - b` | `x + a * tanh(x)` | Buffers |
|---|---|---|---|
| Kernels, which allocate each result | 1.33 | 0.94 | 2, 3 |
| Native steps into planned buffers, one whole step at a time | 1.31 | 1.56 | 2, 3 |
| Each tile of 2,048 elements through the whole chain (chosen) | 11.7 | 4.2 | 2, 3 |
| The same, each result over its dying operand | 10.3 | 4.1 | 1, 2 |

Reusing buffers was expected to be the gain, and it was small: 4 MB does not fit this processor's
2 MB second-level cache, so each step is bound by memory. Tiling removes that traffic. The chain
with `tanh` is then bound by MKL's `tanh` itself, and was 2.8 times plain in a run where plain was
faster. Tiles of 512 to 16,384 elements were tried; 512 was the slowest, and the rest were within
the noise.

Working in place first cost a copy of each tile, since a tile that declines must leave its operands
intact, so the planner avoided it. On a 32-core AMD EPYC (Zen 5) virtual machine that copy took a
`relu` chain from 2.18 to 1.30 times plain. Now the result stays in one of two side buffers through the
chain and is written back once (af6f5e2): 2.25 times, against 2.09 with two planned buffers in the same
run. So every tiled step works in place. If the arena would still pass a plain program's peak by 5% and
1 MB, large results go back to their kernels.

On 8 threads:

| Sharing of tiles | Commit | Arithmetic | With `tanh` | With `sigmoid` |
|---|---|---|---|---|
| One counter for all threads | a9430cb | 6.7, 8.2 | 1.75, 2.0 | 0.68, 0.68 |
| PyTorch's share first, then help the others (chosen) | 7f87bb9 | 6.4 | 1.9 | 0.98 |

`sigmoid` had no recipe, so every third step of that chain was a kernel. With one counter a tile goes
to any core, and the next kernel, which splits its loop evenly, probably finds its share in another
core's cache.

## Other chains

`python -m benchmarks.researcher large --link NAME --dtype TYPE`, on the EPYC under heavy other load,
one run each. Plain PyTorch has two speeds here. When glibc trims its heap after each free it faults
every result in anew and runs five to eight times slower, which gave ratios of up to 11. For this table
`MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` were raised to prevent that.

| Chain | 1 thread | 8 threads | Bound by |
|---|---|---|---|
| `tanh` | 3.7 | 4.0 | our `tanh` |
| `relu` | 2.3 | 2.4 | the first-level cache |
| `relu` in float64, bfloat16 | 3.3, 1.8 | 2.3, 1.8 | the same |
| A row and a column broadcast | 2.0 | 1.9 | spreading the operand over a tile |
| `exp` | 1.0 | 0.86 | MKL's `exp`, at 0.6 ns an element |
| `sigmoid`, `gelu` | 1.25, 1.0 | 0.74, 0.93 | their kernels, which break the chain |

The first native loops for bfloat16 and for broadcasts were slower than the kernels, at 0.35 and about
0.4 times their speed: the compiler had vectorised neither (2847e2c, mended in 994d7ac and af6f5e2).
Equal bits say nothing about speed, so time each new loop.

## What is not gained

- The last two rows above have since moved: see `lent-loops.md`.
- Integers, and a broadcast operand that varies along two separate groups of axes.
- Dead steps are not dropped. The five model families have 0 to 5 among 81 to 385 steps: `empty`, one `arange`,
  and two `stack`s of an LSTM's last state. Nothing could be gained.
- An LSTM spends 77% of its time in oneDNN's generated code, as plain PyTorch does. The site also zeroes 125 MB a step for it,
  which is 6%, so it can run at 0.9 times plain. Half of that is the workspace, which the kernel does not fill and a session may fetch.

## Compiling

The reference step compiles in 28 ms the first time in a process and 3 ms after that; with AdamW
(554 steps) in 67 and 8 ms. The difference is the proofs, which are cached by signature.

## In the whole system

With this compiler, `python -m benchmarks.researcher replay --steps 12000` cost the site 0.52 ms of
CPU a step, against 3.3 ms at the baseline (measured there over fewer steps). The tape was 16% of the
executor's samples. The largest cost was that `labels[rows]`, which cannot join a block, comes
between the forward pass and the loss. It cut the step into two blocks, so 38 activations were
allocated, charged and freed at every step.
