# PyTorch's own loops, on a chain's tiles

This design [has been removed](#removed). Figures are from a 32-core AMD EPYC (Zen 5) virtual machine under other load, with PyTorch 2.13.0. A link is three
steps on 4 MB, such as `sigmoid(value * 1.01) + state`.

## The problem

A step with no formula of ours broke a chain. Chains with `sigmoid` or `gelu` ran at 0.74 to 1.25 times plain, and held
a fourth tensor. About 150 elementwise operations are allowed, so more formulas were no answer.

On one thread `sigmoid` takes 237 µs, `gelu` 220 and `exp` 703, and a product or a sum 85 to 90. So 1.5 times plain needs
the two cheap steps to cost almost nothing, and the call of the dear one too.

## Designs

Only the last was built. The others were weighed from those timings and from the cost of a call.

| Design | Why not |
|---|---|
| Call the kernel from Python on tiles of 64K elements | A call costs 0.7 µs, or 6 for `gelu`, and such tiles lie in the second-level cache. On paper 1.33 times plain, which working in place on the whole tensor also gives. Threads would queue for the interpreter's lock |
| Call each kernel's exported C++ function from the tape | Each call still builds an iterator. It needs the private layout of `Scalar`, and an exception would end the process |
| Borrow the kernel's inner loop (chosen, a5d8db2) | |

An elementwise kernel ends by handing a closure to `TensorIteratorBase::for_each`, through the library's import table.
`_loans.c` takes that entry. The kernel is called on stand-ins of 16 elements, and the tape runs inside that call, while
the closure is alive. A stage with several such kernels nests their calls. The loop then costs one indirect call for each
tile of 2,048 elements, on any thread.

## Why the bits are equal

- It is the kernel's own machine code, with the numbers that the kernel captured.
- A loop runs whole vectors and then a scalar tail, which may round differently, and each thread's share has a tail. So the
  real `for_each` is asked once how it splits the true layouts, and tiles start anew at each share. With that switched
  off, six tests fail.
- The loop must be all that the kernel does. It must be the only one, must read every operand at the operand's own address,
  and a mark written in its place must come back as the result. That is checked for each set of numbers, since `pow` and
  `clamp` choose their code by them. It rejects kernels that convert, clone or read an operand first.
- The usual comparison on samples follows.

Integers are left out, since their loops throw on a division by zero. So are tensors under 65,536 elements, and a step
with no tiled neighbour: one such step ran at 0.63 times plain.

About 6,000 random programs showed no difference, some with PyTorch's kernels held to AVX2 or unvectorised, and the
tests pass with PyTorch 2.11 and 2.14. No Intel processor was tried. A review still found a wrong value: steps shared a loan
if their numbers printed alike, and NaNs of both signs do (9a15def).

## What has no loop to lend

`gelu` runs in oneDNN, whose C interface the library does not export. It now works in place on the whole tensor, so a link makes two
passes through memory where plain makes three. On 8 threads `gelu` alone takes 34 µs and one bare sum after it 15, against 85 for
plain's link and 60 to 70 for ours. In a chain that short, threads no longer help with each other's tiles, which gained about 5%.

MKL's routines were already called on tiles. `exp` is now ours: see `own-kernels.md`.

## Results

One block of 21 links against plain PyTorch, by turns in one process, with glibc told to keep freed memory:

| Link | 1 thread | 8 threads |
|---|---|---|
| `sigmoid`, `silu` | 1.5 to 1.9 | 2.2 |
| `clamp`, `leaky_relu`, `pow` | 2.1 to 2.7 | |
| `where(value > 0, ...)` | 3.9 | 3.8 |
| `gelu` | 1.5 to 1.9 | 1.3 to 1.5; through a site, 1.2 |
| `softplus`, `erf`, `log`, `gelu` by `tanh` | 1.1 | |
| `sigmoid` in float64, bfloat16, float16 | 2.2, 1.3, 0.96 | |

The last two rows show the limit: a lent loop is no faster than in its kernel, and there it is most of the link's time.

## Data with NaNs

We had believed that a step that declines runs "somewhat slower" than its kernel. One NaN in a chain of 4 MB made it
0.08 times plain on one thread, and 0.02 on three: each step copied the tensor three times through a mask. Copying only
the tiles that declined gave 0.96 and 0.54. A binding whose run declined often now also uses kernels alone for its next 64 runs,
which gave 0.94 to 1.5 (816e534). The count is the binding's, so one session's NaNs do not slow another that shares the block.

## Removed

Lent loops were deleted in 57ceb2a. We traced the 12 architectures of `benchmarks.models` in both sizes, at seed 0 and on one thread. Of the 24 steps,
21 lent no loop at all. Three U-Nets lent one each, for the loss's `sigmoid`, and took 706, 335 and 294 ms with it and 712, 348 and 293 without, which is within the noise.
That did not justify overwriting libtorch's import table. The in-place call of `gelu` went too.

`sigmoid`, `silu` and its gradient, and powers of 1, 2 and 3 became formulas. The first three call SLEEF's `exp` for whole turns of PyTorch's vector
loop and the C library's for its tail. Samples seldom tell those two apart, so a probe finds a value on which they differ and counts the tail with it.
Chains with `clamp`, `where` or `softplus` have lost their gain.
