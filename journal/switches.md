# PyTorch's switches travel in the signature

**Problem.** Sites kept PyTorch's defaults. With `torch.backends.mkldnn.enabled = False` or
`torch.set_flush_denormal(True)`, a researcher's own machine gave other bits than the site, with no error.
A test of eight calls showed it for both, op by op and replayed. The float32 precisions changed no bits on the
processor at hand (AMD Zen 5), so they are carried but their effect is untested.

| Option | Why not |
|---|---|
| Refuse any call under a changed switch | `use_deterministic_algorithms` and `set_float32_matmul_precision("high")` open many training scripts |
| An instruction that changes the session's switches | Kernels, their proofs and compiled blocks are cached by signature and shared between sessions, so each cache would need a second key |
| Wrap PyTorch's setters, and read nothing at each call | `torch.backends` binds them on import, and C++ can call them |
| **The signature carries them** (chosen) | Every cache is right by construction, and a plan may change one half-way |

The cost was expected to be the reading, and was small: a getter takes 16 ns, or 80 for a precision. Elementwise
calls read only the denormal switch, which has no getter. It is a bit in the processor's control register, so Python's
own `bool(5e-324)` shows it. That register belongs to one thread, and PyTorch does not set it in its workers, so with
several threads the call is refused.
