# Copies that fit in no memory

## The problem

Paging made `mean()` work on a float field larger than memory. But scans are mostly int16 or uint8, and PyTorch sums those by
first copying them to int64, so `sum()` raised `QuotaExceeded`. Their mean and deviation need `float()`, whose result fitted nowhere
either. Neither did a random 80% of a field, which a researcher wanted to save as a split.

## Options

| Design | Verdict |
|---|---|
| Reduce in chunks | Not built. It is exact for sums of integers, but a float sum's bits depend on PyTorch's order of additions |
| Page the field, and convert from that through a second pager | Not built. Six threads would fault on the first pager out of order, and defeat its reading ahead |
| A reader that gives the copy's bytes on demand, behind the one pager | Chosen (9f7e4a9, 4c42dff) |
| Make every elementwise result of a field lazy | Not built. Vector loops and their scalar tails can round differently, so pieces would not have the whole's bits. A cast or a gather has no such freedom |

The kernel is PyTorch's own, on memory with the strides that its copy would have had. For a crop those are not the field's.

It is a fallback. The call first runs as usual, and only a refusal brings it here, so no other call pays anything. A reduction
must also have failed to allocate at least a byte for each element. That shows that PyTorch did want the copy, which for a float16
sum depends on how its axes coalesce. A cast or a gather becomes a reader only if it passes the whole quota, so whether a value
can be written to never depends on what else the session holds.

## What failed

- PyTorch copies more than 32,768 elements on OpenMP's threads, and OpenMP ends the process if the limit on growth refuses their
  stacks. NumPy starts none, but lacks bfloat16. So NumPy gathers, and PyTorch converts in pieces of that size. This was foreseen, not seen.
- The first reader split a strided view by rows. Each row of a transposed slice spans the slice, so `argmax` on 150 MB took 160 s.
  It now halves the axis with the longest stride, and takes 1.1 s (8fb6d83). A copy with another outermost axis would still read the field for each
  piece, and is refused.

## Checks

Beside the tests, 21 other reductions and casts of cropped, strided and turned fields, on three threads, had PyTorch's bits. `nanmean`
was refused, since it first makes a mask of the whole field.

A process of user 65534, with no capabilities and `no_new_privs`, paged correctly with `vm.unprivileged_userfaultfd` at 0. Under a seccomp
filter that refuses the call, a site named the cause and the cure. The systemd unit sets no such filter. It was not run under systemd.
