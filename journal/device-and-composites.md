# Taking the CPU's path on another device

**Problem.** A site runs the CPU's kernels, but the code above them runs on the client and can see that a pointer is
neither on the CPU nor a plain tensor. It then picks another formula. The first survey (`tests/coverage`, float32, 12
samples a name) showed how often: of 666 operators 13 gave other bits or strides and 11 were refused; of 114 modules 8
and 10. Every transformer was off by about 2e-7, and LSTM and GRU asked for fused GPU cells.

## Options

| Option | Outcome |
|---|---|
| Rewrite each composite in Python | Not built. Attention, three recurrent families and their packed forms would each be a copy of PyTorch's code, to be kept equal by hand |
| Convert to CPU-looking tensors at the composite's edge, with an `autograd.Function` | Rejected on paper. Gradients of a tensor used both inside and outside would add up in another order, and autocast would no longer cache weights |
| **Facades**: run PyTorch's own C++ body on empty CPU tensors, catch each call above autograd, and make it on the pointers | Chosen. One mechanism of about 100 lines, and a list of names. The graph is the CPU's, node for node |

Calls are caught with a thread-local dispatch key (`DeferredInit`). A `TorchDispatchMode` cannot do it: it sits below
autograd, and while one is on PyTorch takes every tensor for a subclass.

Derivative formulas ask the same questions. For `prod`, `masked_fill`, `ormqr`, `det` and `householder_product` the
backward pass builds PyTorch's own node on facades and runs that. Two are written by hand: `max()`, whose CPU formula
would wait to learn whether the result is NaN, and group norm, which is too common to run twice.

docs/coverage.md has the present counts.

## What went wrong

- `max_pool1d` on facades returned garbage (off by 7.26). Without gradients its CPU path reads memory directly. Only
  surveyed composites may be listed, and the survey has a no-gradient style for this reason.
- Calling a node directly inside a running backward pass gives `None` for every input, since it consults the running
  task. A nested `autograd.grad` works.
- The first survey weighted scalar outputs with a positive number, which hid that `max()` gave -0.0 where the CPU gives
  0.0. Other faults showed only once it had channels-last samples (`householder_product`), second derivatives (`det`) or
  bfloat16 (`linear_cross_entropy`).
- Autograd rebuilds a subclass's view by repeating the call that made it. After `view.t_()` that is stale, and a gradient
  was off by 1.63 with no error. It is now refused.
- `new_tensor` made its result at the first site, whichever site its model was at.
- `linalg.lstsq` with `gelsy` differed by 2e-6. PyTorch hands LAPACK an uninitialised pivot array, in which any entry but
  0 pins a column. Plain PyTorch gave 11 different results in 200 calls on one matrix, and one result once new memory was
  zeroed, as it is at a site. With a column of zeros, 11 of its 50 solutions were simply wrong. So the site was right, and
  the survey now zeroes the CPU's memory for those samples.
- `cross_entropy` with `weight` and `label_smoothing` differs only if a target is ignored, and the CPU's path waits.
  Never waiting refused 3 of one module's 36 samples; always waiting would keep such steps out of plans. So only a
  plan takes the path that does not wait.

## An exception in backward aborted the process

A hook that raised, or a refused operation, ended in `std::terminate`. The engine asks the Python device guard for its
type from a destructor while the exception is pending, and Python refuses to return from a call with one set.

- A guard made of built-ins that fetches the exception into a ring of slots fixes it. Kept on the instance, it lost the
  exception instead, since looking a name up through a base class clears it. It has to be on the class.
- Ctrl-C still aborted: pybind11 calls `str()` on the way to the guard, which runs signal handlers. So SIGINT is held
  back while the innermost Python frame is the engine's. Another signal whose handler raises can still abort.
- A guard in C would end both problems and save about 750 Python calls for each site in a reference step. It needs
  PyTorch's headers, or a copy of a private virtual table.

## Autocast and modules

Autocast is a Python kernel for each operation that the CPU casts, with the CPU's cache of weights. Entering either
device's region switches both, because checkpointing re-enters both and the CPU's would otherwise cancel the site's.
Kernels inside which the CPU casts (`bilinear` was off by 0.05) are refused.

`Module.to` first used PyTorch's switch for swapping parameters. That is global, broke lazy modules, and by its source
refuses a parameter that a live graph holds. Now the move runs as it is and each parameter is swapped back afterwards.
