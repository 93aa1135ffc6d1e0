# Convolutions: a trial run in place of a rule

## The problem

The mutation campaign (`argument-checks.md`) crashed on a *valid* bfloat16 transposed convolution.
A crash costs every session of that executor its objects, and a stray write that does not crash
could change another session's data.

## Fitting a rule, which failed

On a Xeon, random valid convolutions between guard pages gave 36 crashes in 3,000, all in 16-bit
types, through oneDNN. A first rule, against strides above 32, left 3 in 16,000, and three
refinements left 3, 1 and 2. A fourth, on strides and on windows of pure padding, gave no crash in
12,000 and was kept. We took the faults to be confined to 16 bits. That was wrong.

On a 32-core AMD EPYC (Zen 5) virtual machine, with PyTorch 2.13.0 and a wider spread of options:

| Type | Calls | Faults that the rule let through | Of those, writes |
|---|---|---|---|
| bfloat16 | 84,000 | 14 | 5 |
| float32 | 99,000 | 22 | 7 |

The writes pass the end of a buffer, mostly of oneDNN's scratch space. Twelve of the float32 faults
follow a wild pointer, and so need no guard page to crash. Some calls look harmless: a 1x1 kernel with
strides (2, 1) on a channels-last input. No short rule covers them, and the next processor has others.

## The design

A fault depends on the sizes, the options and the thread count, and not on the values. So the site
runs such a signature once in another process, between guard pages, and refuses it if that process
dies. The verdict is cached. This also lets through the valid calls that the rule refused.

| Way | Verdict |
|---|---|
| Allow only options known to be sound | Not built: it would refuse every dilated or anisotropic network |
| Fork the executor for the trial | Not built: guard pages need a preloaded allocator, and OpenMP's pool does not survive a fork |
| A process for each executor, started on demand, which retires after 30 idle seconds | 1.05 s for the first trial, then 3 to 8 ms for a small signature. Its executor froze meanwhile, and each executor tried each signature again. With an executor for each session it would load PyTorch hundreds of times |
| One server for the site, which forks for each trial and keeps the verdicts (chosen, 3a0a54a) | About 2 s for a site's first trial, which no other session waits for |

A second at the start of every CNN is too much, so ordinary float32 convolutions get no trial: alike
on every axis, undilated, a stride of at most 2, and a kernel of at most 5, or 3 in three dimensions.
`python -m tests.operations.convolutions` tests that class. Its first form went up to kernels of 7,
and 3 of 144,000 calls crashed, all 7x7x7 with stride 2 on a shallow volume. The present class had
none in 355,000 more, on 1 to 8 threads, with PyTorch 2.11, 2.13 and 2.14, and with oneDNN held to AVX2.
The last 240,000 also showed that every element of every result is written, so these results are no
longer zeroed first. That also let their calls skip the check of their results' layouts, which a review caught:
the thread count picks the library, and so the layout. Convolutions now keep that check.

## Limits

- The class holds only at full precision, so a call that lets oneDNN lower it gets a trial (`site-review.md`).
- The class is fitted too, on one processor and one PyTorch, though now on the safe side.
- A call that only reads a little past a buffer is refused, though plain PyTorch usually survives it.
- A trial's memory, as much as the call's own, is charged to no quota, so a site runs two for each core at most.
- A stray access that jumps the 256 KB between two blocks is not seen.
