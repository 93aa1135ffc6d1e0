# Private sums

## The problem

Under the old default grant a researcher held pointers to the records, and only releases were refused.
Whether a draw failed then gave a record bit by bit, with nothing in the audit log. Any design that lets
the researcher's own stream touch records has such channels: failures, refusals, quotas and the generator.
So the private grant gives no pointer, and the site runs a recorded function of one record.

## Choices

| Question | Chosen | Why, and what else was considered |
|---|---|---|
| When is the function recorded? | At every sum | Its Python then needs no guards. It costs the client one record's operations, and the site compares the encoded calls with the last sum's |
| How do many results travel? | The client joins them in one vector, inside the recording | The site clips one vector and knows nothing of nesting. The join is a native copy |
| Does `sum` wait? | Only when the client foresees a refusal | Waiting always would cost a round trip at each site in turn. Never waiting would poison the weights when the budget ends. Both ends share the `Pass` class |
| A row twice in one sum | Refused | It moves the sum by twice the clip, which costs four passes and not two. "A repeat starts another pass" would have undercharged it |
| Passes, or a count for each record? | Passes | A count for each record is never larger, but it must be durable to outlive a session, and a researcher cannot foresee it. On epochs the two agree |
| Where do records' seeds come from? | The session's generator | Secret seeds would protect nothing, since a function can carry its own random numbers. Known ones make runs repeatable |
| `loss.backward()` in the function | Gradients are set aside and put back | Otherwise the first sum leaves `.grad` pointing at nothing, and the second is a write to a captured tensor. The autograd engine's wrapper finds the leaves. A function mode would have turned off PyTorch's fused attention |
| A failure on the made-up record | Reported only if its operands owe nothing to the record | Labels that count from 1 fail on a made-up 0, so a failure there proves nothing |
| A session whose grant is narrowed | Every value from the dataset is poisoned | Revocation poisoned only the opened fields, and a clone was as good a pointer |

Rounding to a sixteenth of the deviation has a side benefit. The order of the float64 additions no longer
shows, so the site can clip a chunk of records at a time and still equal a plain loop bit for bit.

The compiler's runner had two ways for one record to affect others. After a run with many NaNs it took
a detour through the kernels for 64 runs, and that detour raised its `peak_bytes`, which a later quota
check could have read. Sums bind it with detours off.

## Speed

One record's gradient, clipped and added, on warm caches in one process:

| | MLP 64-128-10 | Reference MLP |
|---|---|---|
| With products of one row left to their kernels | 49 µs | 324 µs |
| With those products, and sums of one row, native | 26 µs | 60 µs |

Products with a side of 1 had been taken out of the compiler because their proofs failed at random. A
matrix of one line has no leading dimension, so PyTorch passes MKL a made-up one, and it may treat a result
of one column as transposed. With PyTorch's leading dimensions, and single columns left out, 26,526 random
products all passed their proofs and none differed, on 1 and 3 threads and with MKL held to AVX2. The
two causes were not tried apart.

A whole step, as the processor time of all the site's processes over Opacus's, on a busy machine:

| Model, batch | First version | Now | Now, with the sleep taken out |
|---|---|---|---|
| MLP 64-128-10, 32 | 3.0 | 2.9 to 4.2 | 1.6 to 2.2 |
| MLP 64-128-10, 256 | 0.9 | 0.8 to 1.6 | 0.9 to 1.0 |
| Reference MLP, 32 | 2.1 | 0.4 to 0.7 | 0.7 to 0.8 |
| Reference MLP, 256 | 2.1 | 0.6 to 0.8 | 0.4 |
| CNN on 256 x 256, 16 | 0.28 | 0.21 to 0.24 | |

Ranges are over two to four runs during the last changes. Opacus's own time varied twofold between runs.

A wrong guess: the smallest case looked bound by its records, but they are under 1 ms of its 6. The rest is
spread thin over the checks, the rehearsal, the noise and the optimizer's calls, all on caches that the
padding's sleep has let go cold. Keeping the last function saved 0.6 ms. Large batches, which privacy needs
anyway, hide these costs.

On scikit-learn's digits, an MLP 64-64-10 with 50 full batches of 1,437 records at ε = 8 reached 94.4, 95.0 and
94.2% on 360 others, in 8 s a run.
