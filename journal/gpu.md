# GPU sites: drafted twice, never run on a GPU

The aim was 100 steps/s for 1,500 intermediates of 4 MB a step, on an H200 through a 40 ms link, with
blocks replayed as CUDA graphs. No GPU could be had, so **there is no figure**, and no kernel or graph of
either draft has run on one. The worst faults would be silent, such as a result that shows another
session's memory. So `device = "cuda"` is refused, and no GPU code is in the tree.

The first draft entered in 1c2963b, and 654e43d is the last commit with all of it. It no longer fits the
interpreter, and a review found the faults below, so it is not a base to build on as it stands. A second
draft dealt with them. It is commit d844f05, kept in the history and out of the tree. Everything here comes from reading PyTorch's source, or from
runs with the CPU standing in for the GPU.

One more request for an H200 was made, with the tests of 0843c8a and their dependencies packed. No machine could be started, so
those tests have still never run on a GPU.

## What both drafts kept

| Problem | Choice | Rejected |
|---|---|---|
| Uploads, arrivals, saves and shares handle host bytes, some on other threads | A subclass of the interpreter moves a storage to the GPU at its first use. Only the main thread gives the GPU work | Copying at each of those places: a second version of each, and CUDA calls from the stand-in thread during a capture |
| A bad index is a device-side assertion, which ends the context for all of an executor's sessions | Check indices, classes and probabilities first. On any lasting CUDA error the executor exits, so sessions get `ObjectLost` | |
| A graph fixes addresses, but outputs are fresh | Copy inputs onto one buffer, the dock, and outputs off it | A graph for each set of addresses, which uploads and fresh outputs would keep changing |
| Clients expect a generator's state to have 5,056 bytes | Zeros, then CUDA's 16 bytes. Each kind of site refuses the other's | A second size in the protocol |

## What was wrong with the first

| Fault | The second draft |
|---|---|
| CUDA's allocator has no switch to zero memory, so kernels that might leave some unwritten ran on the host, and silently gave the CPU's bits | All arithmetic runs on the GPU. `torch.cuda._gpu_trace` reports each new address, the allocator's running total of requested bytes gives the size, and `cuMemsetD8Async` zeroes it, in a capture too |
| The client splits composites as the CPU does, so dropout drew other numbers than plain PyTorch on a GPU, and attention and LSTM were refused | The site's beat says that it has a GPU. The client then takes the fused dropout, attention's formula, and an LSTM cell by cell |
| PyTorch gives batch normalisation to cuDNN above the level that the client sees | The site makes that choice, through `_batch_norm_impl_index` |
| The client keeps group normalisation's operands channels last, as the CPU does. PyTorch makes them contiguous before CUDA's kernel | The site makes them contiguous |
| TF32 was forced off, unlike PyTorch's default | CUDA's precision switches travel in the signature, as the CPU's do |
| Every check of values ended a graph, so each loss and each pooling gradient split the step | A check inside the graph raises a flag and zeroes the bad values. A graph changes only the dock, so a flagged run is disowned, and its steps run again singly to fail as op by op would |
| No quota counted the shared dock and pool between runs, and memory went back only when every session was idle | Each session has its own, is charged for them, and sheds them before a call is refused. The cache is trimmed on a timer |
| Fetching a small view moved its whole storage to the host | Only the view's span is copied |

Even so, "equal to plain PyTorch on that GPU" would hold only for a program that sets
`cudnn.deterministic`, uses attention's math backend, states `foreach` for its optimizer, and accepts the
CPU's strides and autocast lists. Kernels that add atomically equal nothing, not even themselves.
The client expects 16-bit statistics from a 16-bit normalisation, where CUDA gives float32, so those
calls would be errors.

## What is wrong with the second

These come from reading. Commit 0843c8a, also kept out of the tree, is that draft on cb28561 with the remedies. It too has run only with the CPU standing in.

| Fault | Remedy |
|---|---|
| All graphs record the address of their stream's one cuBLAS workspace. In PyTorch 2.13, but not 2.11, the end of any graph frees it (PyTorch #193402). Another session's replay would then write on whichever tensor came to lie there | Clear the workspaces before and after each capture, so that a graph has one in its own pool |
| A slice of a dataset is copied to the start of an allocation. A reduction may add in another order there than at the slice's own alignment | Keep the slice's offset modulo 512 bytes |
| Many layers and losses check shapes in each device's own code, and the argument checks cover only what the CPU's code omits | Have the CPU's kernel accept each such signature once, and run malformed calls on the GPU amid junk |

## What a GPU must still settle

With the CPU standing in, the second draft trained a CNN, a U-Net and a Transformer through real sites,
replayed and op by op, and passed 4,722 sample calls through its kernel wrapper. That checks the Python
around CUDA and nothing else. It does not check:

- that the allocator's tracer sees every allocation, and that the kernels spared the zeroing fill their
  results. The test is to hand those kernels memory full of junk;
- that the checks cover every device-side assertion, or that CUDA's kernels accept the CPU's strides;
- capture, random draws under replay, or memory going back to the driver.

`connect` is reported to break CUDA's backward pass in its process, so tests must compute the plain
results in another.

## PyTorch 2.11

Much of the suite was run on the CUDA build of PyTorch 2.11, the oldest version supported, without a
GPU. It found one fault: `arange` to int64 with a step such as
0.5 stops the process with a division by zero, where 2.13 raises an error. An argument check now refuses it.

## A client beside a GPU

For 0.2.0, a probe of CUDA's backward pass, pinned memory and moves after `connect` was packed for an H200. No machine could be had, so it
has still not been tried. On a machine with no GPU, `pin_memory()` after `connect` raises an error about the new device's hooks, which
suggests that it fails beside a GPU too.
For 0.3.0 a probe of 21 such cases was packed again, and again no machine could be had.
