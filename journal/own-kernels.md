# Five kernels of our own, with PyTorch's bits

Figures are from a 32-core AMD EPYC (Zen 5) virtual machine under other load, with PyTorch 2.13.0.

## The problem

Once the tape had removed the overheads, what was left was PyTorch's own arithmetic. At full load,
MKL's `sgemm` took 20% of the whole machine and its `tanh` 16%. On AMD, MKL runs `tanh` with a fallback
routine, at 2.1 ns an element, and products at half the processor's peak. The 4 MB chain ran at 1.0 times plain, and so did every large
model. MKL's other code paths are no way out, since the bits must be those that plain PyTorch gives on this machine.

## tanh: round correctly, and ask when in doubt

Against float64, MKL's result here errs by at most 0.502 units in the last place, or 0.513 from 4 upwards. So it
is the correctly rounded one unless the true value lies very near the middle of two floats. `_tanh.c`
computes in doubles, and passes to MKL the values within 1/256 of a unit of the middle (1/32 from 4 up),
which are under 1% of them. In the reference step it takes 0.47 ns an element.

Samples cannot prove such a margin, but there are only 2^32 floats. `python -m tests.compiler.every_float`
compares them all in 22 s, and none differs. That holds for one MKL code only. So ours is used only where a
hash of MKL's version and of 67,000 of its results, misroundings included, is one for which that command has passed.
PyTorch 2.11, 2.13 and 2.14 share one. Running the comparison in each executor, over the range that matters, was
estimated at 0.7 s, which is too much when 40 sites start at once.

MKL's `exp` errs by 0.565 units, `erf` by 0.77 and `log` by 0.93, so 13% to 86% of values would be in doubt, and we
first thought that the trick suited none of them. But AVX-512 gathers the doubtful values without a branch. `_exp.c` computes
in pairs of floats and asks MKL about one value in six. No float differs, and the chain with `exp` went from 1.14 times plain
to between 1.7 and 2.1.

## Products: the same order on wider vectors

A model in NumPy showed MKL's order. Each element is a chain of fused multiply-adds along the inner axis, cut
into runs of 192, or into two halves below 384, and the runs are added in turn. Any tiling that keeps this order keeps the bits, so
`_product.c` does it with AVX-512. The proof picks the run length, and leaves other shapes to MKL: an odd inner axis between
192 and 384, a result 4 columns wide, and some splits between threads.

| Rows x inner x columns | Against MKL, 1 thread | 8 threads |
|---|---|---|
| 256 x 1024 x 1024 | 2.1 (240 GFLOP/s) | 1.5 to 2.3 |
| 2048 x 256 x 768 | 2.2 to 2.3 | 2.0 to 2.4 |
| 64 batches of 128 x 64 x 128 | 2.1 to 2.3 | 1.3 |
| 8 x 4096 x 4096 | 1.0 to 1.35 | 2.1 |
| 4096 x 8 x 4096 | 1.1 | 1.0 |

It is used only on AMD processors with AVX-512. On Intel, MKL has its own wide code. Zen 4, whose units are
half as wide, was not tried.

The reference step's block went from 121 µs to 88 with the products, and to 54 with `tanh` and a native
log-softmax, which also left it as one tape (`python -m tests.compiler.measure_replay reference`).

## Max pooling and PReLU's gradient

We expected a CNN to be bound by oneDNN. But PyTorch's max pooling took 29% of a step, and the gradient of PReLU 16% of
a U-Net's, since both branch on each element. `_layers.c` chooses with masks. The first
version gained almost nothing, because the compiler turned its `?:` back into a branch. With integer masks, the large
CNN's block went from 102 to 76 ms, and PReLU's gradient fell to 2% of the U-Net's.

## Model families

`python -m benchmarks.models` at 2cdebb6, as plans, against plain PyTorch. Each figure is the median of three rounds.

| Family, small and large | Before, 1 thread | After | Before, 8 threads | After |
|---|---|---|---|---|
| MLP | 3.7, 1.0 | 3.5, 2.0 | 1.7, 1.1 | 2.9, 2.1 |
| CNN | 0.79, 0.79 | 1.5, 1.3 | 0.88, 0.84 | 1.2, 1.2 |
| U-Net | 1.4, 0.95 | 1.15, 1.1 | 1.0, 0.80 | 1.5, 1.1 |
| Transformer | 1.2, 1.0 | 2.0, 1.4 | 1.65, 1.05 | 1.6, 1.25 |
| LSTM | 1.1, 1.2 | 1.2, 1.1 | 1.1, 0.44 | 1.1, 0.99 |

"After" also has the changes of `tensor-memory.md`. Single figures swing by a third, the small models' most.

What remains is oneDNN's convolutions (60 to 80% of the CNN and the U-Net) and its LSTM (98%), and dropout, whose draws are
serial: 22% of the large Transformer on one thread, and 55% on eight.

[prepared-layers.md](prepared-layers.md) has what came next: products of any size, pooling with any window, and dropout.
