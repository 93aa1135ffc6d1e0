# How fast the client can issue without a plan

**Problem.** The target is half of plain PyTorch's speed on the reference step, and no less than 0.4. **It is missed.**
`python -m benchmarks.researcher averaging --no-plan --steps 250` gave 23.8, 27.3 and 27.8 steps/s at 40 ms, or 0.16 to
0.20 times plain, with 36 to 42 ms of client CPU a step. All figures here are from a shared, busy AMD EPYC: trust the ratios.

## What was tried

"Bursts" is all of the client's CPU over runs of six steps on four sites, against plain in the same process, as a median that
leaves out full collections.

| Change | Bursts | Other evidence |
|---|---|---|
| First draft (fb619cf) | 0.13 to 0.15 | |
| One closure for each overload, no dictionary of arguments, and PyTorch's handler lookup in one Python call, not four (7c495ad) | 0.20 to 0.21 | |
| Flush after 16 ms, not 4, while the queue is long | 0.23 to 0.24 | thread switches a step fell from 53 to 23 |
| Keep sent batches encoded | not run | the benchmark went from 22.1 and 23.7 to 25.1 and 29.0 steps/s in paired runs; automatic full collections in 200 steps from 8 to 3 |
| Take the id inside `Courier.own`, saving a call | | no measurable gain; dropped |
| Copy a template tensor in place of `_make_wrapper_subclass` | | 0.67 against 0.94 µs. Dropped: unrelated pointers would look like aliases to PyTorch |
| `gc.freeze()` | 0.25 in one run, 0.21 in another | Dropped: an object made before `connect` could hold pointers in a cycle for ever |

Uploads now take one instruction, where `empty` and `copy_` made three. The reference step has none.

## What bounds it

A site's step makes 511 dispatches, 278 of them views, and about 750 calls of the Python device guard.

| Issuing thread only, nothing sent | Speed against plain |
|---|---|
| This client with the stream stubbed out | 0.35 |
| A minimal tensor subclass with a shape cache | 0.43 |
| Plain tensors with an extra dispatch key, so that views and `detach` stay in C++ | 0.54 |

The last two come from one short trial script, with no storage handles or instructions, which was not kept. So 0.4 is at the floor of
`__torch_dispatch__` before anything is sent, and a C version of our own hot path could not reach it either. The stream
takes the issuing thread from 0.35 to 0.27, the I/O thread takes about 4 ms a step more, and full collections (0.16 s
each, one every 2 s for prompt cleanup) most of the rest.

The third design is the only one with room. It gives each tensor the meta backend's native view kernels, and catches
all else under one key with a Python fallback.
Its price is that a view is a plain `torch.Tensor`, so `repr`, `tolist` and every
`isinstance` in the plan recorder would need another mechanism. With the stream's cost added we expect about 0.35, which
is still short, so plans remain the answer to speed.

## Wrong guesses

We expected the time to be in our own key building. A dispatch that does nothing but make its result costs 2.7 µs in a
loop, but the minimal subclass averages 8 µs an operation over a real step, and the profile is flat. The largest single items were the collector and thread switches.
