# Review of the private grant

The review read the code against the design, and tried to recover a synthetic record on a local cluster under the
default grant. It succeeded in three ways. None went through the noised sum, and none cost any budget, since a sum with
a noise of a million costs 1e-12.

## What leaked

| Channel | How | Measured | Now |
|---|---|---|---|
| A kernel's count of calls | A kernel takes a faster form at its 32nd success. A function called `index` 40 times with rows that were valid only if one bit was set. The careful form turns an invalid boolean into 1 and the fast one copies it, so an ordinary call afterwards told which | All 512 bits of a record in 41 s, with no overrun | Kernels are frozen while records run. The same program gets 226 of 512 |
| Memory kept for reuse | A kernel copied 64 MB only if one bit was set. The allocator kept that, so a later kernel at the edge of its quota did not need to grow the process, and passed | 10 bits of 10, with a quota of 256 MiB | Each padded turn gives the memory back. The outcome is the same for both bits |
| Time | [Sleeping showed](private-timing.md) | 6 bits a second | Turns are padded by computing |
| A revoked aggregates grant | Copies stayed, and failures could read them | | They are poisoned, as under a narrowed grant. So is an exact sum that ends after its grant |

The first also broke the clip's bound, since one record chose the form that ran the later ones.

The first two are one kind of fault: records run in the process that serves the researcher, so any state that a call leaves
behind is a channel. The design's list of channels was about the session's state, and these lie below it. They were found by
listing what a call writes besides its results, and asking of each item who can read it later. That list also gave the tensors
that pass between a function's parts, and the compiler's arena. Whether they existed between turns depended on a record, so both are
now made beforehand.

Trimming just before a kernel's workspace is measured would have been cheaper than trimming at each turn. It was not chosen,
because warm pages would still have shown in a later kernel's time.

**The design that avoids the kind** runs records in a process of their own, which serves no session and is thrown away. That
would also cover libraries' caches, the C heap, undeclared writes and crashes. It was not built: it needs the functions compiled
there, and the captured tensors passed in at every sum. It is the next step if this grant is to be hardened further.

## What held

| Looked at | Finding |
|---|---|
| Clipping | A norm that overflows or is NaN gives zero, and one that underflows belongs to a tiny vector. Rounding in the total is at worst 0.2% of the clip, for the largest sum, by calculation |
| Noise | Sound, but for its cut-off tails. A researcher can put a rounding boundary at the last of them, so δ grows with the number of elements. The threat model now says so |
| Passes | A pass belongs to one session and one revision, so reordering, appends and withdrawals can only cost more. A refused charge leaves it as it was |
| The ledger | Checking and charging are one transaction |
| Kernels on odd values | The existing search changed one operand at a time, but a function chooses them all. Strewing odd values over all found no crash, stray write or uninitialised result |
| Products of one row | 3,630 further random products on 1 and 3 threads, 2,379 of them native, gave the kernels' bits |

## Left as it was

`scores[label]` with an index that has no axis is still refused. PyTorch makes a view of it, and the only stand-in that needs no
value is a copy, so `scores[label].add_(1)` would silently do something else. The error names the cure.

The simulation issues no sums. Padding reads the thread's real clock, which the simulation would have to supply.
