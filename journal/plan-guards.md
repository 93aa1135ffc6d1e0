# Guards: when a call may be replayed

*This design was replaced by [matched replay](matched-replay.md) and a [closed set](closed-set.md).*

Times are the least of 2,000 runs on a shared 32-core Xeon virtual machine, for the reference step at 4 sites:
84 modules, 160 parameters and 160 gradients. Medians were up to three times that under load.

## The problem

A replay must equal running the function, and Python can change anything between two calls. Yet 300 clients
share their cores with the sites, and one site's share of a step costs only 0.36 ms, so the whole check has to
cost about a tenth of a millisecond.

## Record by running, refuse by running

A recording really executes the function, op by op. So every doubt has one safe answer: keep running it. A value
read, a local draw, a counter or a thread is a slower plan and a warning, never an error or a frozen value.
Two recordings must also agree before the first replay. That is the only defence against state that no guard
sees, such as a clock, and costs one more recording: from `connect`, the first replay completed after 1.55 s
at 80 ms. The first call, which has no gradients yet, counts as one of the two, because recordings are compared
by what they did and not by the gradients that they found.

## Two levels

A snapshot of the reachable state takes 2.6 ms. It gives a fingerprint of the structure, in which pointers are
positions and layouts, and a list of probes that tell whether any object was replaced. Variants are keyed by the
fingerprint. So `p.data = mean`, a reloaded optimizer or a second model of the same shape costs a snapshot
(2.6 ms), not a recording (63 ms).

Of globals and of the user's own objects, only what reachable code names is taken. `co_names` would not do for
globals: it mixes in attribute names, so `optimizer.step()` would guard a loop variable called `step`. The names
come from the bytecode.

## The probes

| Checking the contents of the modules' dictionaries (about 1,950 values) | Time |
|---|---|
| Chained views, compared with `map(operator.is_)` (commit `4c31e03`) | 47 µs |
| `gc.get_referents`, compared the same way | 46 µs |
| The same views in a tuple, whose addresses are compared as bytes | 27 µs |
| The version tags of the 356 dictionaries | 15 µs |

Version tags won, with the identity check for a dictionary whose tag moved. Python 3.13 no longer raises them for
attributes, so there the first row applies. The second and third rows were one-line trials and have no commit. Empty hook tables,
about 900 of them, are not probed at all: registering any hook raises one global counter.

A wrong guess: that reading tensors would be the cheap part. `requires_grad` took 31 µs and `.grad` 37 µs for
160 pointers, because PyTorch looks for a `__torch_function__` override on each read of a subclass. The guards
now run with that lookup off. With the version tags, the least time of a replay fell from 232 to 133 µs.

## Gradients

Making 160 new gradients, each a pointer, a storage and later a free, took 1.2 ms: eight times all the rest.
But if nobody else refers to the last replay's gradients, writing new values under the same ids cannot be
observed. The test is a sum of reference counts over the pointers, their locations and their storages, plus
PyTorch's own use counts, which see a graph or another leaf that holds one: 13 µs. If it has risen, the replay
makes fresh gradients.

## Faults found on the way

- A snapshot keyed by the `id` of a model argument held the model's dictionaries but not the model. A new model
  at the same address would have passed the dead one's probes. A snapshot now goes when its arguments do.
- One global table of fingerprints kept alive whatever they named, which could include the plan. Each plan has
  its own.
- A plan that only averages weights held the gradients of the training plan, which then had to make fresh ones.
  Gradients are now kept only after a replay that uses them.
- Offsets of sliced arguments were inputs from the start. But `deepcopy` of a slice uses its absolute position,
  and two recordings at one offset agree whatever the use. An offset is now fixed until it is seen to move.

## Tripwires

The figures in this section and the next are from a busy 32-core AMD EPYC (Zen 5) virtual machine.

The guards were 65 µs of a replay's 114, and more with cold caches: three getters for each of 320 tensors, each a chain
of cache misses. Pointers could have counted accesses to `grad` and `requires_grad`, but the autograd engine and unbound
methods go round any such count. Every route does write the same memory, though. So a small C loop compares those words:
a dictionary's version tag, an object's class, a tensor's gradient, flag and `grad_fn`, and reference counts. It reads
one word of every object before the next of any, so the misses overlap. A guard runs only when one of its words has changed.
The guards now take 11 µs, and the least replay 44.

A wrong word would be a silently wrong step, so:

- The tensor's offsets are found on a sample, and every layout must trip on real changes before it is used. One that
  fails is dropped, and its guard always runs. The plan tests pass on Python 3.11 to 3.13 and PyTorch 2.11, 2.13 and 2.14.
- An address cannot come back as another object's, since the snapshot holds each class, dictionary and gradient. The
  other words are values, or tags that are never reused.
- Only memory that a held object owns is read. The word for a gradient is compared and never followed.
- A pass is remembered only if no word changed while the guard ran, and is forgotten first, in case of Ctrl-C.

`python -m benchmarks.consortium full --sites 6 --researchers 40 --seconds 10 --settle-s 8` on 5 cores, alternated:

| | All together, steps/s | Slowest | Clients' ms a step |
|---|---|---|---|
| Version tags only | 6,702, 6,500, 6,455 | 120, 108, 128 | 0.24, 0.24, 0.25 |
| All tripwires | 8,438, 8,618, 7,775 | 165, 165, 155 | 0.14, 0.14, 0.15 |

Three earlier pairs gave 16% and 24% more, and 40% less in one where other programs took a third of the cores. The sites
gain too, presumably from the cache. Raising 160 version counters, at 10 µs, is now the largest item. It could be done
through the same words, but they are only ever read.

## Snapshots that were taken at every call

Timing plans on untuned inputs showed costs that grew with the model where the job did not. With 200 layers:

| The call | Before | Now |
|---|---|---|
| Stores its loss in an attribute | 21 ms | 0.5 ms |
| Replaces each parameter's `.data` | 22 ms | 2.3 ms |
| Takes a new dataclass, namespace or `UserDict` of tensors | A snapshot | As a dictionary |
| Takes a new `OrderedDict` of tensors | 10.5 ms | 6.2 ms, still a snapshot |
| Follows a switch between `train()` and `eval()` | 23 ms | 18 ms, still a snapshot |

After its own assignments a replay puts the new pointers into the snapshot, if they are alike and share storages exactly as
the old ones did. A test compares that with a new snapshot at every call of random programs full of aliases.

A batch object is taken as its fields. That is stricter than a snapshot, which lets the function assign to it and ignores
fields that no code names. So a plan that gets nowhere that way, or can reach the object twice, goes back to snapshots.
Writing it showed that reordering the objects in a list argument had gone unnoticed.

The rest is linear: about 1.5 µs a parameter with AdamW at 4,000 parameters, 15 µs a parameter group, and 19 ns an item
of a captured list. Adafactor still runs op by op. It reads two norms for each parameter and works on them in Python's
doubles, so a replay would need a second copy of its code that matches those bits.

## What a library reads of the user's objects

Only the user's code was searched for names, so an installed model that read `self.options.gain` from the user's
`Namespace` kept the first value for ever. Taking every such object whole would guard loop counters too, and
put those plans op by op. Instead the names in a package's `forward`, `__call__` and whatever the user's code
calls are collected, through its helpers, from `co_names`. They count for data attributes only. BERT, ViT and GPT-2
from `transformers`, with a warm-up schedule, still replay from the fourth call, bit for bit.

## Constructors

They were never searched, so a class instantiated in the body hid its globals. Two wider fixes failed the
Trainer's test, which then took 19 recordings where it allows 10: searching all constructors whenever some code
names `type`, and whenever some code calls `type(x)(...)`. Error messages and helpers that rebuild containers do
both, and the Trainer's constructor names `param_groups`, which makes the rate a condition. Now a constructor
counts if the code has the class in hand, or one of its methods calls `type(self)`. If the user's own code calls any
`type(x)`, all the user's constructors count: both causes of the failure were in Farpoint's code, which is left out.

## State outside the user's variables

The docs once listed a dozen places that no guard saw, and told the user to call `reset()`. Each was a silently wrong
step. `tests/plans/test_hidden_state.py` has a case for each.

| State | Now | Why that way |
|---|---|---|
| A `ContextVar`, an object's `__class__` and `__dict__` | A probe that calls a C function | For an argument the scope compares them, since a probe kept the argument alive |
| The user's `lru_cache` | Its table, keys and results | Its function was guarded already, but the cache can be older than what that reads |
| The environment | Whole, if any reachable code names it | Always guarding it would cost a recording whenever a lazy import sets a variable |
| A package's globals and classes | By name, three containers deep, and never an obstacle | Names lead to far more code than runs, and one `itertools.count` in it would stop every plan |
| Replaced functions of PyTorch | By name, followed only through `nn.modules` and `nn.functional` | The rest leads to all of PyTorch |
| Clocks and files | Op by op, if the user's code has the module in hand and names the call | `if time.time() > deadline` agrees in two recordings |
| An `autocast` block around the call | Its cache is part of the world, and a replay repeats the casts that the function added | PyTorch keeps using a weight's first cast after the optimizer has written the weight |

Tracing the recording with `sys.setprofile` would give the exact set of code that ran, where names give too much. It was
not built: it takes the one slot that profilers and debuggers use, and cannot give theirs back if it is written in C.

## Empty dictionaries

Attributes set on a pointer needed 160 more probes, which made 532 version tags. An empty dictionary needs only
`any`, and a pointer's only its length, which leaves 188 tags. The least time of a replay fell from 124 to 116 µs.

## What no name leads to

The docs still listed three places beyond the guards: the insides of compiled and standard objects, what a package reads from
files, clocks and its caches, and names that a package computes. We wrote 63 small programs that read such a value and then
changed it (`tests/plans/test_unnamed_state.py`). 54 replayed the old value, among them an `Event`, a `multiprocessing.Value` and a
log level. So did MONAI's `LoadImage`, an HDF5 dataset and a scripted module after `train()`. Now 47 are guarded and 16 run op by op.

Names alone could not close these. They lead to far more code than runs, so an `open` anywhere in a package would stop every
plan. So a recording now runs under the profile hook, which we had turned down, and what ran is treated strictly.

| State | Now | Why that way |
|---|---|---|
| Compiled functions | A list of modules whose functions are pure. Any other call runs op by op | A list of readers would miss the next extension |
| Files that compiled code reads | Linux's count of the thread's reads must not rise | Constructors, operators and Cython's functions are hidden from the hook |
| A compiled object | Its bytes, or else its pickle, up to 1 MiB | Refusing them all would stop a model that only holds a data frame |
| A standard object | The attributes that the user's code names, or the standard code that ran | Taken whole, a logger leads to every other |
| A package's globals, closures and caches | In full, for the code that ran | Its special methods were never followed, since nothing names them |
| A computed name | Whatever reached that call is taken whole | `contextlib` calls `getattr` with constants, so the bytecode must tell the two apart |

The guards must hold what a value was before the call. So a recording that finds new code does not count, and the next snapshot
follows its leads. Guards built after the run would have saved that recording, but they miss a flag that the function reads and then sets.
An audit hook was not used: it cannot be removed, and sees no clock.

A Python hook adds points at which a signal's handler can raise, such as just before a lock's `__exit__`. Signals that land in it
are held until a point that Python has anyway. `cProfile` and hooks written in Python are put back. Under any other, nothing is recorded.

On a busy 32-core AMD EPYC (Zen 5) virtual machine, in three alternated runs of the reference step, a replay's least time went from
52 to 55 µs to 54 to 57. The second recording went from 48 to 55 ms to 91 to 128. The 16 models of timm, torchvision, `transformers`
and MONAI that replayed before still do. A step that looks a value up in a pandas object was right before, and now runs op by op.
