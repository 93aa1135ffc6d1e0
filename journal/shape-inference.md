# Learning a result's layout without asking the site

**Problem.** The client must know each result's shape and strides at once, and strides decide the bits of later
operations. The site refuses a result that differs from the client's claim, so a wrong guess is an error, never wrong data.
Each signature is worked out once and cached.

| Option | A miss (`addmm`, 32 by 32) | First use | Strides |
|---|---|---|---|
| Meta kernel, then the real kernel on zeros if small (first draft, fb619cf) | not timed | imports Dynamo: the first reference step took 1.25 s | large calls trust a meta tensor, which does not know that it is on the CPU |
| `FakeTensorMode` alone | 1,660 µs | 1.27 s | wrong in 8 of 104 cases of layers and memory formats: the backward of batch norm and of `mse_loss`, and reflection padding, all channels last |
| Ask the site | a round trip | none | right. Not built: a first step has dozens of signatures, and the gate and plans take a measured call for one that depends on values |
| **The real kernel on constants**, with fakes only for large calls | 27 µs | none: the first step takes 0.3 s | right |

Times are CPU time on one thread of a shared AMD EPYC, but for the first step, which is elapsed time at 40 ms.

The real kernel runs first when the operands are under 64 MiB and a rough bound says that the result is small too.
Otherwise fakes give the size. If that is affordable the real kernel still has the last word, and for a layer with
channels-last operands "affordable" is 4 GiB. That costs 0.8 s, once, for a convolution of a 256 MiB batch. Patching each
wrong fake kernel would be cheaper, but we would only know of those that we had tested.

## Details

- Zeros are bad constants: `cholesky_inverse` and `ldl_solve` failed on them, fell back to the meta kernel, and gave an
  `out=` tensor row-major strides. Floats are now 1, and integers 0 and then 1.
- Saving and restoring the CPU's generator round a random kernel can repeat another thread's draws. The kernel gets a
  generator of its own.
- A convolution chooses its backend by whether there are several threads. The session's count is in the key, and the
  rehearsal runs with one thread or two to match.
- The default dtype is in the key. Sites keep float32, so factories are given their dtype and other promotions refused.
- `mkldnn_rnn_layer` returns a workspace only in grad mode, so grad mode is put in its signature.

## A wrong guess

Avoiding the meta kernels was expected to remove all slow imports. PyTorch's first call of any `__torch_dispatch__`
imports `torch.distributed.tensor`, and SymPy with it, to check for a `DTensor`: 0.76 s that we cannot avoid, and now spend in `connect`. Any
`torch.optim` optimizer imports Dynamo by itself.
