# One loop over tiles for a forward and a backward pass

Figures are from a 32-core AMD EPYC (Zen 5) virtual machine at a load of 25 to 100, with PyTorch 2.13.0, so trust only the ratios.

## The problem

The consortium's example is a training step with 1,500 intermediates of 4 MB. It ran at 0.58 of eager PyTorch and 0.35 to 0.46 of
`torch.compile`. Our fourfold gain had been for a forward chain, whose values die at once. With a backward pass, four values of each layer live until
their gradient is due, each parameter's gradient is a sum that ends the chain, and a block ended after 256 MB. So nearly every step went to memory.

## Designs

The first three rows are for 20 layers with `clamp`, which has no formula, so that the older path runs. They took turns in one process.

| Design | Time | Outcome |
|---|---|---|
| Short chains over whole tensors, as before | 254 ms; eager took 282 to 368 | Two thirds of it is the formulas waiting for memory |
| Each formula reads one stream and not two halves | 245 | Dropped: tiles in the cache ran 9% slower |
| A chain fetches its next tile ahead (dd0199f) | 245; 218 with one stream | Kept for optimizers, below |
| Each tile goes through both passes, sums included (57ceb2a) | 53, with `relu` | **Chosen** |
| Recompute values in a tile, and store none | Not built | See the tile sizes |

The gradient of a mean does not depend on the loss's value, so nothing but the sums stands between the two passes. `tile_phases.py` sorts a stretch's other
calls into those before the loop and those after it. The one false dependency is `ones_like(loss)`, which gets a stand-in.

A tile's saved values take 1.9 MB for 56 layers, which is twice the second-level cache. We expected smaller tiles to help, and they did not:

| Elements a tile | Buffers a thread | 1 thread | 8 threads |
|---|---|---|---|
| 512 | 0.55 MB | 103 ms | 26.5 ms |
| 1,024 | 1.0 | 96 | 23.4 |
| 2,048 (kept) | 1.9 | 95 | 24.4 |

So recomputing, which adds arithmetic to save that cache, has nothing to gain. What remains is about 115 ns for each instruction on a tile. Only
generated code that keeps values in registers would lower it.

## Why the bits are equal

- PyTorch gives each thread one share of a sum, adds it in a cascade of rows of 32, and adds the shares. The loop has the same shares, and keeps each sum's cascade
  between tiles. So threads cannot help each other, just as in PyTorch.
- A sum for each channel is the same cascade for each plane. It joins the loop only if no tile or share has parts of two planes.
- Each sum's signature is compared with its kernel on 24 samples at full size. The formulas have their usual checks.
- A stretch writes nothing that existed before it. On a NaN or an error it is thrown away and its calls run one by one, so it needs no way to stop halfway.
  That costs the loop's time at most, about a fifth of eager's.

`python -m tests.compiler.random_stretches` found no difference in 3,000 random training steps, on 1, 2 and 5 threads, some with PyTorch held to AVX2. No Intel
processor was tried.

## Results

`python -m benchmarks.researcher large` at 247bf50, through a 40 ms link, in three rounds by turns. [The manual](../docs/performance.md) has the figures.
The worst round was 3.0 times `torch.compile` on one thread, and 2.2 on eight. The site, the client and the link shared those eight cores. An earlier run of
10 steps a round, with 56 layers and on a busier machine, gave 2.8 to 5.4 on one thread and 1.8, 1.1 and 2.8 on eight: with fixed shares, one thread that loses its core holds up the step.

A replay takes under 20 MB. But the first calls run op by op and hold what eager PyTorch's tensors take, which is 3 to 4% more than `torch.compile`'s peak. Only
compiling a step before its first run could avoid that.

## What does not gain

A step with no formula, such as `clamp`, `softplus` or `gelu`, ends a stretch. With one in every layer, 20 layers through a site ran at 0.5 to 1.1 of eager's speed.
Calling such a kernel on each tile from Python would keep the loop whole, but threads would queue for the interpreter. It was not built.
A layer that uses a sum's value, as a normalisation does, also ends a stretch.

## An optimizer's update

A parameter's update was one chain already, so it passed through memory once. Nanoseconds an element for AdamW, on one thread:

| Design | 8 tensors of 64 KB | With three zeros in ten | 8 tensors of 4 MB |
|---|---|---|---|
| The chain as it was | 1.07, 1.08 | 4.2, 4.3 | 2.3, 2.5 |
| Zeros are kept from MKL's square root (247bf50) | 1.12, 1.43 | 1.2, 1.5 | 2.4, 3.0 |
| The next tile is fetched ahead too (dd0199f) | 1.10, 1.09 | 1.2, 1.2 | 2.3, 1.9 |
| A loop written for AdamW alone, with no checks | 0.82, 1.19 | | 1.2, 2.2 |

Those are separate processes, two runs each. By turns in one process, fetching ahead took the large case from 33 to 26 ms and changed no other. The
last row was a trial outside the tree. It would gain about a quarter more, before the copies that let a step decline, for a kernel and a pattern of our own for each optimizer, so we left it.
The processor's own square root is no way out, since MKL's differs from it for 17% of floats.
