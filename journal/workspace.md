# Charging for a kernel's workspace

## The problem

The quota covered a kernel's results only. The sum of an int16 dataset first copies it to int64, so three sessions took
8.9 GB at a site of 1 GB. Medians, sorts, products of strided operands and convolutions by columns do the like.

## Options

| Design | Verdict |
|---|---|
| A table of formulas | Not built. There are about 600 operations and four releases of PyTorch. A formula that is too high refuses honest work, and one that is too low is the fault again |
| Count in the allocator of `_tensor_memory.c` | Not built. It is native and optional, and sees neither `std::vector` nor MKL |
| Measure the first call with PyTorch's profiler | Not built. It sees one thread's tensors, and only after the memory has been taken |
| Limit the process's growth during a signature's first call, and raise the charge when an allocation fails | Chosen (8a04cee) |

`RLIMIT_DATA` sees every allocator and thread, refuses nothing that fits, and costs later calls nothing. Those three sums
then raised `QuotaExceeded` and took no memory, and they now [page their copy in](large-copies.md). A kernel that writes or draws cannot be repeated, so it is limited by what is
left of its session's quota, and is charged ahead only for converted operands.

Seven such kernels were run 532 times at random sizes around a quota of 64 MB, on 1 and 4 threads. Of those, 99 were refused,
the rest equalled plain PyTorch, and no executor died.

## What we had wrong

**A limit on memory can change bits.** We assumed that a failed allocation always raises. With no room for its buffers of
2 to 4 MB, MKL multiplied a 1,500 by 3,000 matrix with no error and gave other bits, in float32 and in float64. So the
limited call of a kernel that may use MKL is only a probe, and its result is thrown away. That doubles the first call of
a large convolution. Plain products of dense matrices need no workspace, and are exempt. Blocks never run under the tight
limit: one with a signature that has not been probed goes one by one, once.

**Free memory hides workspace.** The limit counts mapped pages, so a probe that fits in what earlier tensors left sees no
growth. A test's 80 MB went unseen that way. Large probes now trim first, and a size that has once failed is remembered.
Holes between live tensors stay mapped, so a probe can still miss up to their size. Trimming before every probe would
make a model with changing shapes fault in its working set at each operation.

**The size that failed was never read.** One pattern had alternatives for the size and for "allocate memory", which comes earlier
in PyTorch's message. Refusals were right but slow, and no test noticed until something depended on the size.

Other things run while a probe does. The thread that reads orders lifts the limit for its own work. OpenMP ends the process
if it cannot make a thread, so its threads are started first. A convolution's trial runs first too, since its process would
inherit the limit. That process's workspace is charged to nobody.

The compiler's proofs run products and poolings on full-sized samples. A pooling of 56 MB took 169 MB at its first
replay, so a block now reserves that before it is compiled, and goes one by one while it cannot.
