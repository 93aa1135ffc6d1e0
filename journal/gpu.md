# GPU sites: built, never run on a GPU, and removed

The aim was 100 steps/s for 1,500 intermediates of 4 MB a step, on an H200 through a 40 ms link, with
blocks replayed as CUDA graphs. No GPU could be had, so **there is no figure**, and no kernel or graph of
this code has ever run on one. Its worst faults would be silent, such as a result that shows another
session's memory. So `device = "cuda"` is refused, and the code is out of the tree.

It entered in 1c2963b, and 654e43d is the last commit with all of it: `site/gpu/`,
`site/compiler/graphs.py`, `tests/gpu/`, a manual page and `--device` options. To take it up, revert
5d881b0 and 0b36e29, and on a GPU run `pytest tests/gpu` and
`python -m benchmarks.researcher large --device cuda --steps 1000`.

## The design

The alternatives here were rejected by reasoning. None was built or measured.

| Problem | Choice | Rejected |
|---|---|---|
| Uploads, arrivals, saves and shares handle host bytes, some on other threads | A storage stays where it was last needed, and a subclass of the interpreter moves it before a call. Only the main thread gives the GPU work | Copying at each of those places: a second version of each, and CUDA calls from the stand-in thread during a capture |
| New memory must not show old contents, and we know of no switch that makes CUDA's allocator zero it, as the CPU's has | Only kernels on a list, believed to write all of their results, run on the GPU. The rest run on the host | An allocator of our own, which gives up PyTorch's pools for graphs. Zeroing a private pool before each call, which misses reuse inside the call |
| A bad index is a device-side assertion, which ends the context for all sessions | Check indices, classes and probabilities first. On any lasting CUDA error the executor exits, so sessions get `ObjectLost` | Clamping inside the graph and raising a flag: writes would happen before the error is known |
| A graph fixes addresses, but outputs are fresh and sessions share runners | Copy inputs onto one shared buffer, and outputs off it. All graphs share one pool | A graph for each set of addresses, which uploads and fresh outputs would keep changing |
| A graph cannot wait for a check, or take a new scalar | Such calls end a block, and run alone | Splitting blocks again inside the runner |
| Clients expect a generator's state to have 5,056 bytes | Zeros, then CUDA's 16 bytes. Each kind of site refuses the other's | A second size in the protocol |

## What was run

The tests ran with the CPU standing in for the GPU, a graph replaced by calling its kernels again, and a
mock generator. Of 31 tests through real sites, 29 passed, and the other two call CUDA themselves. The
test of a device-side assertion was left out. 2,513 sample calls of 542 operations passed through the GPU
kernel wrapper. That checks the Python around CUDA and nothing else. In particular it does not check:

- the list of kernels that fill their results, which was not read from ATen's source. The test that
  soils free GPU memory before each call is meant to settle it;
- that the checks cover every device-side assertion;
- capture, random draws under replay, or recovery from a capture that fails.

Two weaknesses are known. Fetching a small view moves its whole storage to the host. And an executor
gives freed GPU memory back only when all its sessions are idle.

## PyTorch 2.11

Much of the suite was run on the CUDA build of PyTorch 2.11, the oldest version supported, without a
GPU. It found one fault: `arange` to int64 with a step such as
0.5 stops the process with a division by zero, where 2.13 raises an error. An argument check now refuses it.
