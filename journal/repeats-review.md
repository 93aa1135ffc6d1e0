# Review of the native repeats

The question: can `client/repeats/` give a wrong value, free early, leak, hang or crash? Each program ran on the CPU, at a site,
and at a site without the module. The module gave no wrong value. Every one that turned up was in Python code, and came with or without it.
Times are from a busy 32-core AMD EPYC (Zen 5) virtual machine.

## Found and fixed

| Fault | Effect | Cure | Test, under `tests/` |
|---|---|---|---|
| The module was built with another layout of the standard library, as by `-D_GLIBCXX_USE_CXX11_ABI=0` | It passed its checks, then crashed | It refuses to build | None; built by hand |
| The collector could not see a run | A pointer that outlived its session kept that session for ever, 0.54 MB each | Runs are traversed | `pointers/test_repeats_edges.py` |
| Conda's headers lie outside the package | The module was silently off | They are also sought beside the libraries | `pointers/test_repeats.py`, under conda |
| PyTorch leaves the versions of an in-place `_foreach` call to the kernel's inner calls, which the site makes | A view got a wrong gradient. A backward pass after a `foreach=True` step used the new weights, where the CPU raises | The handler raises the versions, for the two `out=` lists too | `pointers/test_tracking.py` |
| A view of an inference tensor, made outside that mode, was an ordinary tensor | It could be written, where the CPU raises | A view is made in its base's mode | The same |
| Under a dispatch mode PyTorch cannot find a Python fallback | Dropout, attention and recurrent layers hit an internal assertion under a FLOP counter or selective checkpointing | The catcher is registered for each operation, at the first such call | The same |
| Under a mode the CPU takes another formula for the gradient of `max()` | Zeros of the other sign | So does the client | The same |
| No name leads to a module that `import_module` or `sys.modules` gives | A plan replayed its old value | Such code has all the user's modules in reach | `plans/test_lookups.py` |
| A `singledispatch` table was not guarded, and a user's composite in inference mode passed for an instrument | The same | Both are followed | The same |
| The leak test allowed 1 MiB, and saw only Python's heap | It passed with a buffer growing by 28 bytes a round in Python, and one of similar growth in C++ | A second test keeps the backlog short, and fails on both | `pointers/test_repeats_edges.py` |

In-place `_foreach` calls now always take the Python handler. In three alternated runs, a `foreach=True` AdamW step on 60 parameters
went from 0.61 to 0.66 ms of the client's thread to 0.85 to 0.90.

The first cure for modes took them off the stack while a composite ran. The CPU picks its formulas by whether a mode is on, so the
gradient of `prod` was then off in its last bit. With the second cure, the operator survey under a mode showed wrong second
derivatives of `ormqr` and `householder_product`. So a second derivative on facades is refused under a mode.

## Ruled out

| Suspect | How |
|---|---|
| Keys that confuse two calls | The survey with each case run again, under Python's debug allocator: 47,828 cases match, and none is wrong. 2,736 combinations of a number, a dtype and an operation are the same with and without the module |
| Harm to other users of the hook | Wrapper subclasses of CPU tensors and of pointers, fake tensors, `make_fx`, `torch.func`, forward AD, the profiler, tracing, and `torch.compile` on the CPU are the same with and without it |
| Order and lifetimes | Five threads on two sessions, with plans, transfers and finalizers that issue calls, while a timer's handler raised or issued calls in the main one: every value was right, and the sites ended empty |
| Credit and losses | A paused site stopped the client at 4,097 calls. Counts of 300,000 were right across a cut and a reopening. Frees went round a stalled stream |
| Memory errors | Those programs, but for the survey and the losses, under AddressSanitizer and UBSan |
| Other builds | The same on PyTorch 2.11 (Python 3.12 and 3.13), 2.12 (3.12), 2.13 (3.11 for the CPU, 3.12 from conda-forge, 3.13) and 2.14 (3.11), and built by clang. With no C++ compiler the wheel has the other six modules |
| Forks, and a first `connect` inside a mode | A child is refused its parent's pointers, and connects for itself |

## Closed afterwards

A plan missed a hook that was added to a leaf's autograd node or removed from it, a new subclass, and NumPy's error state. PyTorch
cannot list a node's hooks. Adding a hook to reach its table would raise the counter that every plan watches, so the tables are noted
as hooks are registered, and their numbers are part of a plan's case. Asking for subclasses now runs op by op.

`torch.func.hessian` gave 0.0 where the CPU gives -0.0. That looked harmless, but its cause was not: autograd marks a missing derivative
as a known zero and skips arithmetic with it, while pointers used real zeros. So a tangent was NaN where the CPU's is infinite. Such
pointers and their views now carry PyTorch's mark, over real zeros.

## Left open

- A daemon thread that is inside an operation at exit aborts the process. So does one that uses only CPU tensors.
- `torch.compile` of a function on pointers raised now and then, only without the module and after other tracing. The cause was not found.
- Under a mode, the CPU's results for some conjugated tensors differ from its own without one. A site gives the latter.
- Not tried: running out of memory inside the module, ARM, and calls from finalizers during Python's shutdown.
