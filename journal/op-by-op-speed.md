# How fast the client can issue without a plan

**Problem.** The target is half of plain PyTorch's speed on the reference step, and no less than 0.4. **It is missed.**
In Python alone, `python -m benchmarks.researcher averaging --no-plan --steps 250` gave 23.8, 27.3 and 27.8 steps/s at
40 ms, or 0.16 to 0.20 times plain. [Native shortcuts](#native-shortcuts) came later. The figures before that section are
from a shared, busy AMD EPYC: trust the ratios.

## What was tried in Python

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

## What bounded that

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


## Native shortcuts

The collection every 2 s has gone too: see `collector.md`.

On a 32-core AMD EPYC (Zen 5) virtual machine, with collections set aside, a step took 19.5 ms of client CPU against
plain's 3.8. `perf` with call graphs gave:

| Part | Share |
|---|---|
| Our handlers' Python | 22% |
| `_make_wrapper_subclass` | 10% |
| The Python device guard, about 3,000 calls a step | 14% |
| The I/O thread | 13% |
| PyTorch's dispatch, autograd and the model's own Python | 41% |

| Change, with 20 steps on four sites by turns with plain, median of 15 | Speed against plain |
|---|---|
| Python | 0.22 |
| `_shortcuts.c` answers a cached call or view, and the guard's five busy methods are C functions | 0.29 |
| No offset for `_make_wrapper_subclass` in place of 0, a static `__torch_dispatch__`, one list a batch | 0.30 |
| The shortcut encodes the instruction at once, so no lists wait in the queue (kept, a489c40) | 0.325 |

The shortcut reads the Python handler's own cache and passes on whatever it does not find, so it decides nothing. A test
compares the bytes sent with and without it. The guard's methods are replaced in a copy of its C++ method table, whose
order a test checks against PyTorch's header. That also ended an abort: no Python runs in the engine's destructors now.

Through `averaging --no-plan --rtt-ms 2`, run alternately on a slower EPYC, it went from 0.19, 0.20 and 0.19 of plain to
0.25, 0.26 and 0.25. Only 32% of what is left is Farpoint's, so with no cost of ours at all the first machine would reach
0.47. Getting to 0.4 would take the storages, the queue and the encoding in C as well, each a second copy of its logic.

Not built: kernels registered through PyTorch's stable C interface, which would keep views in C++. Results would be plain
tensors again, with the price given above.

Wrong guesses: the shortcut was expected to give 0.35, and everything runs at about half the speed of a hot loop, since
each operation passes through more code than the instruction cache holds (a guess, too). A leak test that counted bytes
failed on PyTorch 2.14. PyTorch looks `__torch_dispatch__` up by a new string each time, and Python's type cache keeps
up to 4,096 of them.
