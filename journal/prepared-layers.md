# Real models: prepare each layer once, and keep Python out from between them

Figures are from a 32-core AMD EPYC (Zen 5) virtual machine under other load, with PyTorch 2.13.0. One core's speed
swung by half from one second to the next, so trust shares of a profile, and ratios only to about 20%.
[docs/performance.md](../docs/performance.md#model-families) has the results. No Intel processor was tried.

## The problem

The reference step replayed at 15 times plain, and published models at 1.05 to 1.4 times, in one process. Timing each stage showed why.
A convolution empties the caches, and the Python stage after it then costs 10 to 50 µs, however little it does: an `empty` of no elements took 26 to 50 µs.
For each convolution, PyTorch also describes about a dozen oneDNN primitives, looks them up, and allocates their buffers.

## What was built

| Change | Why it keeps the bits | Effect on a small model's block |
|---|---|---|
| The tape can call any C function. Convolutions, GELU and LSTMs call primitives that were prepared when the block was compiled | PyTorch names the backend, and the descriptors are those that it builds, so oneDNN picks the same code. A trial on buffers full of NaNs confirms it, and shows that every result is written | With the next row, a ResNet went from 1.14 to 2.5 times plain |
| Copies of any layout, `empty`, `repeat`, the gradients of slices, and pooling with any window | They round nothing | |
| Elementwise calls on slices copy to scratch first | The formula has its own trials | With the products below, a GRU went from 1.6 to 2.9 |
| Our product takes any result of at least 4 x 12, and odd inner axes | MKL's edges add as its inside does, and it cuts 331 into 165, 165 and 1 | A vision Transformer, from 1.6 to 2.5 |
| Convolutions of one tap, which PyTorch does as a product for each record | The same products, in the same order | A DenseNet, from 2.2 to 3.1, with the gradient of its pooling |
| Dropout's masks are drawn 624 words at a time | The same generator, whose state is compared too | From 15% of BERT's step to under 2% |
| The arena is packed by lifetime | | Large results no longer fall back to their kernels |

`libtorch_cpu.so` exports none of oneDNN, which had stopped an earlier attempt. But the wheels are not stripped, so `symbols.py` reads the addresses from
the symbol table, in 30 ms, once a site. With a stripped library those steps keep their kernels. A second oneDNN from PyPI was not tried: its
version would have to follow PyTorch's exactly, and it would generate all code a second time.

The multiples of 4 that our product used to demand were never MKL's rule. They made up for a weak proof, since a corner of one element can
agree by luck. A separate check now compares each size of edge with MKL's own inside, 32 times.

## What bounds it now

Shares of a block's samples, on one thread, in percent:

| | Convolutions | Conversions of layout | Batch normalisation | Elementwise, pooling, optimizer | Python |
|---|---|---|---|---|---|
| Small ResNet-10 | 41 | 9 | 19 | 11 | 12 |
| Small ResNet with bottlenecks | 40 | 10 | 26 | 10 | 8 |
| ResNet-18 | 75 | 3 | 10 | 9 | 1 |
| Large ResNet with bottlenecks | 62 | 4 | 12 | 13 | 2 |
| Large 3D DenseNet | 63 | 1 | 16 | 12 | 3 |

So a large convolutional net cannot come within 15% of its convolutions while batch normalisation is PyTorch's, whose sums are serial and in doubles.
`torch.compile` is free to use other layouts and other sums, and we are not.

Through a site there is a second bound. MONAI's Dice losses and vision Transformer, and Hugging Face's models, are outside the closed set, so their Python runs at each
step. That costs the client 0.5 to 1 times an eager step, which is now more than the site needs. The site's CPU, and so the number of researchers that it serves, gains all the same.

0.1.0 skipped the Python of MONAI's U-Nets and Hugging Face's ResNet, at 0.4 to 1.7 ms a step. On seed 12 it ran the six convolutional nets at 0.72 to 0.95
times eager, on a very busy machine.

The aims were twice the best plain loop for small steps, and large ones within 15% of the library's time and never slower. Both were missed. The large LSTM
is slower than eager, probably because the site must zero 220 MB of workspace a step, which a session may fetch. On 8 threads six large blocks ran at 1.04 to 2.1 times
eager in one process, but ResNet-18 through a site at 0.64 and 0.84, with a load average of 30 to 100. The cause of that gap was not found, so measure it on an idle machine first.

The mix met its aim of 0.65 of plain's CPU on cores of its own, with all of its stampede replaying within 2.8 s. With half the cores, shared with other work, it gave 0.74 and 19 s.

## Designs that lost

| Design | Result |
|---|---|
| Keep activations in oneDNN's layout, with its batch normalisation | Half of the results have other bits. It could save only the conversions above |
| Keep them channels last | PyTorch's batch normalisation is then 1.3 to 2.2 times as fast, but 63 to 79% of its results differ, and 93% of a convolution's |
| A batch normalisation of our own | Not built. It is the largest item left, but it would be one more kernel to keep equal to PyTorch's |
| NumPy's generator for the masks (332e468) | A call for each element still took 12% of BERT's step |
| Huge pages for the arena | 0 to 2% faster, and the first run of a large model took 37 to 54% longer |
| Keep each kernel's list of operands between runs | Python's share of a small ResNet was 7.8 and 9.0%, against 8.3 |
| The largest LSTMs as primitives | Kept, but they gain only 7%: nearly all of the step is oneDNN's own product |

## Costs

A first compilation took 84 ms for a ResNet, and 490 with the new recipes. Most of that was up to 32 trials for each short tensor of the optimizer. Copies, and formulas
that have had their own trials, now get two, and verdicts are shared within a site. Small models mostly take 50 to 250 ms and at worst 730, and large ones 1 to 2 s, or two to three steps.

A convolution's primitives hold about 300 KB that no quota counts. An executor keeps 4,096 primitives at most, or about 370 convolutions, and further ones use their kernels.

## Checks, and what they found

`python -m tests.compiler.random_layers` draws convolutions and LSTMs, and runs them on zeros, denormals, infinities and NaNs. Of 13,900 steps none differed, on 1 to 3 threads,
with PyTorch 2.13 and 2.14, held to AVX2, and without our product. 75 to 92% had a recipe; most others are small ones that PyTorch does not give to oneDNN.
`random_products` ran 4,283 shapes on 1 and on 4 threads, with no difference.

- Random programs found a wrong value before it was merged. A call in place with a sliced operand declined on a NaN in a later tile, and the kernel then
  applied it again to the tiles that were done (ed64b90).
- An LSTM's gradient overflows on the usual samples, and NaNs would agree with the NaNs in an unwritten buffer. Its samples are now small, and a primitive's trial counts only if all results are finite.
- The first benchmark gave the plain loops the best of three allocators and the site one turn, which on a noisy machine favours them. Each now has as many turns.

The large LSTM found an older fault. A large kernel first runs under a limit on memory, to learn its workspace. If its tensors just fitted and oneDNN's generated code did not, the assembler's
error stayed set, so the call was refused at any quota. Clearing that error made things worse: oneDNN sets up its products only once, and it then ran a reference
product, five times slower and with its own order of sums. Of 134 limits, 23 spoiled or ended the process. The allocator now fails a tensor while 16 MB is still left, and none does, with 8 MB either (35f4444).
