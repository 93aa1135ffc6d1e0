# Measuring a kernel's workspace harmed other work

**Showed:** `liveness/arrival_during_first_large_kernel_ends_session`, `liveness/neighbours_kernel_ends_receiving_session`,
`liveness/neighbours_kernel_makes_a_save_fail`, `liveness/long_fft_crashes_the_executor` and
`liveness/long_fft_fails_with_a_false_error`.

**Cause.** [The first call](workspace.md) ran under `RLIMIT_DATA`, which every thread and library feels.

**Fix.** `site/memory/_meter.h` counts what the kernel's thread and its OpenMP team allocate, and nothing else. It refuses only
tensors and C++'s `new`, which throw. It counts `malloc` and never refuses it. A result is void if anything was refused, and
oneDNN is switched back on in case a product that failed switched it off. MKL is never short of memory, so its second run is gone.

MKL's transforms are charged by a formula: 4 numbers a sample, or 26 if the length has a prime factor over 7, and half as much
again for each further thread at work. The most that 13 shapes took, on 1 and 3 threads, was 3.1 and 22.3.

**Not built:** a trial in a forked process. It would survive any crash, but sees no paged operand and copies what a kernel writes.

**Tests:** `tests/system/test_metering.py`, and `tests/system/test_memory_quota.py`. Its case "distinct values" expected
6 million elements to fit a quota of 128 MiB. They take 240 MiB in plain PyTorch, and the old limit let the executor grow by 288. The
case now has a quarter as many, and every case also checks the executor's growth when it succeeds.

**Costs.** What oneDNN or NNPACK take with `malloc`
is charged from the second call on, and MKL's other buffers never are. A transform that would just fit may be refused.

**Caches of kernels.** On one thread, none of 19 large convolutions, products and factorisations passed a quota of 128 MiB by more than the 32 MiB of
free workspace. But the author found, while measuring, that oneDNN keeps the code of its last 1,024 kernels and PyTorch as many descriptions, whatever the quota.
Limiting oneDNN's cache alone had left half of the growth. Both now keep one kernel for each 4 MiB of the quota, between 256 and 1,024. In an executor's
environment with a quota of 8 MiB, 1,200 shapes grow a process by 25 MiB where they grew it by 71 (`tests/system/test_kernel_caches.py`).
A tester judged that test alone less strict than the expected failure that it replaced, so that one runs too, on a real site and with the same bound.
The caches are bounded and not charged, since neither library says what an entry takes. Under a quota below 4 GiB, a model with more kernels than are kept
generates them again at every step.
