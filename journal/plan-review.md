# A second reading of plans

*This design was replaced by [matched replay](matched-replay.md) and a [closed set](closed-set.md).*

The method: read the guards, guess what they cannot see, and write that as a program which runs with and without
the decorator and changes something after many replays. The cases are in `tests/plans/test_oddities.py` and
`test_faults.py`. Random loops that reload, freeze, clear and retune between calls found no wrong value. Every
fault below but the lazy mapping was first guessed from the source.

## Silently wrong

| Case | Cause | Now |
|---|---|---|
| A library reads the user's options, or an optimizer's rate | Only the user's code gave names | [Its names count too](plan-guards.md) |
| A constructor, an enum's or a named tuple's method, or a relative import reads a global | Never searched | Searched |
| A generator on a library's class, as MONAI's random transforms have | Its classes were opaque | Op by op |
| `default_rng()`, `Random()` or `fork_rng` in the body | No lasting state changed, and a rare branch agrees in two recordings | Op by op, by name |
| A subclass of `float` replaced by another | Only its attributes were compared | Its value too |
| Attributes of a pointer or of the plan; dictionary views; `ConfigParser` | Opaque | Guarded |
| `sdpa_kernel` or saved-tensor hooks entered later | Not among the ambient switches | A variant; op by op |
| `w ** a`, with another argument equal to `a - 1` in each recording | Backward's `a - 1` was taken to follow that argument. So for `lerp` | The number is a condition |
| A derived CPU tensor sorted through NumPy | No version counter rose | The tape is rerun and compared |
| Ctrl-C just after a replay was queued | Adam's step count was rolled back though the step ran | Queueing exhausts an iterator, which tells |

## Errors that were not the function's

- A dataclass that is also an `OrderedDict`, as `transformers` returns, raised `TypeError` at the first replay.
- The snapshot called `values()` on a lazy mapping in `transformers`, which loaded models and raised. It now reads
  through the built-in base, and any error in a snapshot means op by op. That was met with the package in a folder
  that did not count as installed. There it also took 25 s of CPU to run 12 steps twice.
- `Generator.manual_seed(n)` with a changing `n` raised a `RuntimeError` that named the stand-in. It is a `PlanError`.
- Ctrl-C between a `pop` and a store left every later call raising `KeyError`. The test raises Ctrl-C at each
  point in the package where Python could, in a recording and in a replay.

## Wrong guesses

- A `KeyError: 0` in `_renumbered`, seen in the simulation, was no fault of plans: a mutation test had replaced
  `ids_named`, which plans also use.
- The count of references to gradients summed over all leaves, so letting go of an idle model's gradient should have
  hidden a new hold on a trained one. The test passed all the same. The count now covers only the gradients that
  the replay writes. The first version of that change was itself wrong: an assignment expression left one reference
  in a local variable while the baseline was taken, and eleven tests got overwritten gradients.

## Left as it is

A failure inside a fused block poisons all that the block writes, and the generator. With an index out of bounds,
an unrelated counter and later draws survive op by op, and are lost in a replay. That is an error, never a value.

## The client's CPU

From `connect` to the first replay of both plans of the consortium benchmark, at 4 sites, in a process forked with
the benchmark's imports, six runs each, in alternating threes, on a busy machine:

| | CPU to start | A replay, least | A replay, medians |
|---|---|---|---|
| Before (`61a4f56`) | 303 to 432 ms | 123 to 127 µs | 132 to 198 µs |
| After | 296 to 382 ms | 116 to 117 µs | 125 to 178 µs |

The guess had been that recordings cost a second. A fresh process does spend 1.2 s, but 0.6 s goes on 600
modules imported while the model is moved, and 0.2 s on one full collection. Of the 0.3 s that remain, connecting and
uploading take 0.1, and the four recordings are real steps that would take 0.07 op by op. Dropping the second
recording would save about 0.04 s, and the only defence against state beyond the guards, so it stays.

With the caches emptied before each call a replay takes 540 µs at least. That is spread over everything: even
the test for active modes went from 4 to 36 µs. With AdamW and a schedule at one site, the client's process used
0.27 ms a step and the site 0.35 ms, at 2,806 steps/s.

On the EPYC machine the same start takes 0.18 s of CPU, spread evenly, and 0.64 s in a fresh process. The imports there are
PyTorch's own: the first `detach` of a tensor subclass loads `torch.distributed.tensor`, and with it SymPy. Making any
optimizer loads the same modules, and Dynamo too, so they were left alone. Farpoint does not load Dynamo for this model.

## Models that nobody here had tuned to

At 93e1e4e, 18 models from `timm`, `torchvision`, `transformers`, `peft` and MONAI took nine steps of AdamW with clipping on protected
data, as plans. All ended with plain PyTorch's bits. Sixteen replayed from the fourth call, at 0.94 to 1.8 times plain. The two text
models read a value from the site, and ran op by op. The program was not kept. With `transformers` in a folder not named `site-packages`
it counted as the user's own code: results were right, but each recording took 7 to 15 s and none was replayed.
