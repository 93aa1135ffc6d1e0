# A review of the site's fast paths by someone who did not write them

## The problem

The tape's own kernels, unzeroed results, cached bindings and the store's new writer had been tested only by
their authors. The review asked whether ordinary or mistaken input can make them give a wrong value, show a
protected or another session's value, lose a confirmed save, or crash an executor. It read the code, and tried
each guess against plain PyTorch or against the same program op by op. The machine was a 32-core AMD EPYC
(Zen 5) virtual machine, with PyTorch 2.13.0 unless a row says otherwise.

## What was found

| Fault | How it was found | Fix |
|---|---|---|
| In bfloat16, `x + 257` replayed with other bits than its kernel | The proof chooses between rounding a number first and not, and every integer that it tried was exact. Random integers then differed at once | Both pools of scalars have numbers that must round (22caa9f) |
| After 32 calls a convolution's layouts were no longer checked | Its library depends on the thread count, which no signature holds, and sessions share kernels. Of 1,536 small calls, 74 gave other strides or another size of storage on two threads than on one | Convolutions are checked at every call (829e73b) |
| A float32 convolution that lets oneDNN lower its precision got no trial | By reading only. This processor keeps its float32 kernels under that switch, so the class that needs no trial was never tested on the others | Such a call gets a trial |

The second was shown on the kernel alone. A client with the site's build predicts each thread count's layout, and
got right values in all 24 sessions tried. One whose PyTorch chooses otherwise would have got scrambled values in
place of an error.

The first two are of one kind: **a sample stands only for what it varied.** One proof never varied how an
integer rounds, and the other never the thread count. When a recipe has rival forms, ask which sample tells
them apart.

## What was tried and held

The programs were written for the review and are not kept, except the one that is named.

| Guess | Method | Result |
|---|---|---|
| A native step passes its proof and differs on other values | About 900 signatures, each replayed on denormals, signed zeros, every exponent and new scalars. Again under AVX2, under `MKL_CBWR=COMPATIBLE` with unvectorised kernels, and on PyTorch 2.11 and 2.14 | Only the first fault |
| MKL treats `x @ x.T` apart, which a proof on separate operands would miss | Up to 450 such products in each of those runs, on 1 to 4 threads | Equal |
| SLEEF's routines for AVX2 and AVX-512 differ somewhere | 120,000 tiles of log-softmax and its gradient, at scales from 1e-7 to 60 | Equal |
| A chain of mixed types loses a tile when a step declines | 9,213 blocks of 25 steps with broadcasts, odd offsets, writes in place, long products, a few NaNs and scalars that fail, on 1 to 4 threads | Equal, failures included |
| An unzeroed convolution or pooling gradient leaves elements unwritten | 194,000 ordinary convolutions and their gradients, many with a pooling, on zeroed and on junk memory. They ran on 1 to 4 threads, under AVX2 too, and on all three releases | Equal |
| An ordinary convolution crashes on another instruction set or more threads | `python -m tests.operations.convolutions`: 55,217 calls under AVX2 and 47,779 on 3 threads | No crash |
| A binding, a label or poison is stale, or a kept upload shows through | 443 sessions of 40 calls of two random plans, with bad indices and scalars, and between them protected writes through aliases, transfers, adoptions and swapped storages | Each value, refusal and failure equalled op by op's |
| The store loses a save, drops it from the index, or raises a false alarm | Three writers and a scrubber on one store, with 448 kills, 7,349 confirmed saves and deletes, and 324 refused at a limit on file size | None did |

## Wrong guesses

- Flushing denormals would spread to OpenMP's new threads, and so to other sessions. The client refuses it with
  several threads.
- Transposed convolutions in three dimensions seemed to show junk. PyTorch's own kernel returns them on a storage
  that is too large, and the test compared whole storages. The site copies such a result. Asking when it would not
  led to the second fault.

## Not covered

- No power was cut and no disk was filled. The order of the syncs was only read, and a limit on file size stood
  in for a full disk.
- `_tensor_memory.c`, the fence against late writes and the door's path for parcels were read, and got no test of
  their own.
- No other processor was tried. On one without oneDNN, ordinary convolutions still go unzeroed. With oneDNN
  switched off here, 56,351 of them wrote every element.
