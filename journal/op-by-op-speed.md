# How fast the client can issue without a plan

**Problem.** The target is half of plain PyTorch's speed on the reference step, and no less than 0.4. In Python alone,
`python -m benchmarks.researcher averaging --no-plan --steps 250` gave 23.8, 27.3 and 27.8 steps/s at 40 ms, or 0.16 to
0.20 times plain. Native shortcuts behind `__torch_dispatch__` brought that to 0.3, and
[repeating calls ahead of it](#repeats), which is the design today, to just under half. The figures are from shared, busy
AMD EPYCs: trust the ratios.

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
`isinstance` in the plan recorder would need another mechanism. With the stream's cost added we expected about 0.35.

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
| The shortcut encodes the instruction at once, so no lists wait in the queue (a489c40) | 0.325 |

The shortcut read the Python handler's own cache and passed on whatever it did not find. The guard's methods are replaced in a copy of its C++ method table, whose
order a test checks against PyTorch's header. That also ended an abort: no Python runs in the engine's destructors now.

Through `averaging --no-plan --rtt-ms 2`, run alternately on a slower EPYC, it went from 0.19, 0.20 and 0.19 of plain to
0.25, 0.26 and 0.25. Only 32% of what was left was Farpoint's, so we concluded that 0.47 was the ceiling. That took
PyTorch's share for fixed, and it was not.

Wrong guesses: the shortcut was expected to give 0.35, and everything runs at about half the speed of a hot loop, since
each operation passes through more code than the instruction cache holds (a guess, too). A leak test that counted bytes
failed on PyTorch 2.14. PyTorch looks `__torch_dispatch__` up by a new string each time, and Python's type cache keeps
up to 4,096 of them.

## Repeats

With the shortcuts a step took 15 ms of client CPU against plain's 4. By `perf` with call graphs:

| Part | Share |
|---|---|
| PyTorch turning arguments into Python objects, finding the handler, and turning the result back | 15% |
| `_make_wrapper_subclass`, mostly parsing its arguments | 9% |
| The rest of the shortcuts and handlers | 18% |
| The I/O thread and the futures' thread | 16% |
| `detach` of saved tensors, which imports `torch` each time | 3% |
| Young collections, which the queue's entries brought | 3% |

All of PyTorch's calls of `__torch_dispatch__` pass through two virtual methods of one exported object, its
`PyInterpreter`. `client/repeats/` replaces those two, and reads the arguments off PyTorch's own stack. It is a cache and
no more. A miss goes to the Python handler, which teaches it the outcome, and the lesson is kept only if the module would
have sent the same bytes. A hit makes the tensor in C++ and appends the encoded call to a run, the queue's last entry, as
frees do too. No Python runs in between, so no thread, finalizer or Ctrl-C can see half a call. Pointers are the objects
that they were, so plans did not change.

| Design | Speed against plain | |
|---|---|---|
| The shortcuts | 0.33 | |
| Repeats (ad44d47) | 0.50 | Kept. Young collections became rare by themselves: 19 in 400 steps |
| Counting a run's instructions for the longer flush delay (10fa467) | | Kept. Runs had made a busy queue look short; thread switches a step fell from 55 to 39 |
| A split's pieces made natively, and a storage's slots read directly (0fb6180) | 0.53, 0.53, 0.55 against 0.51, 0.53, 0.54 | Kept |
| Pointers without the `PythonTLSSnapshot` key, which boxes each call a second time (705be78) | 0.53, 0.52, 0.55 against 0.45, 0.50, 0.49 | Removed |

These are medians of short bursts on four sites, by turns with plain in one process. The last row's figures are from a
trial of the same change before 0fb6180. It passed the tests of pointers and plans. But PyTorch then no longer takes a
pointer for a Python subclass everywhere, and autograd rebuilds its views by another route. Installations with and without the
module would build different graphs, and only one kind would be tested much.

Not built:

- **Plain tensors with native view kernels.** It has the most room, at the price given above.
- **Kernels through the stable C interface.** It has no way to make a tensor of a subclass.
- **A shorter path at the site.** One site takes 1.5 to 2.3 ms for its share of a step, of which the kernels are about a third.
  The rest is spread thinly over decoding, labels and the heap.

The benchmark itself, `averaging --no-plan`, run alternately before (7ef9435) and after:

| Machine | Speed against plain at 2 ms | Steps/s at 40 ms |
|---|---|---|
| Zen 5 under other load, plain at 210 steps/s | 0.21 to 0.28, then 0.47, 0.48, 0.37, 0.47, 0.48 | 38.9 to 39.8, then 38.1 to 40.6 |
| A slower EPYC, plain at 95 steps/s | 0.22 to 0.28, then 0.50, 0.39, 0.45, 0.60 | 20.2 to 25.2, then 32.1, 30.9, 29.5, 30.5 |

The ratios of 0.45 and 0.60 on the slower machine owe something to a slow run of plain. At 40 ms the client is no longer the limit: a
step is the one-way delay and then a site's whole share. Of the client's time, 14% is now in the module, 9% in Python
handlers (uploads, transfers and `split`) and 12% in the other threads. The rest is PyTorch's and the model's.

**The price** is a dependence on PyTorch's binary interface, with none of its headers at build time. Tags and method
slots are read from the installed headers at the first `connect`, offsets from live objects, and functions by their
symbols. The module then makes three tensors and compares them with PyTorch's. If any of that fails, or the release is
not one that was tested, the handlers run alone, at 0.17 of plain. The tests of pointers and plans pass on 2.11.0, 2.12.1, 2.13.0 and 2.14.1. PyTorch's
sample databases, with each case run four times so that the later runs were repeats, gave 21,488 matches and none wrong.

Wrong guesses, all found after the first version worked:

- That a `TensorImpl` is the same in every release. In 2.11 and 2.12 its keys lie a word further on, and the module stayed off.
- That the headers lie in the package. Conda's lie beside its libraries.
- That the compiler's standard library is PyTorch's. With the old `std::string` the module passed its checks and crashed,
  so now it refuses to build.
- That a run could hide from the cycle collector. One that was queued after `close` kept its session for ever.
