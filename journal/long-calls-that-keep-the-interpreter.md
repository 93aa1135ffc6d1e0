# One call that keeps Python's interpreter lock for a lease costs that lease (open)

A tester of the core found it, with `find_long_call`: during 40 s of `sum(range(n))`, a dropped tensor stayed 28 s and the session then expired. Renewals and frees are
written by a Python thread. Writing them without the interpreter needs TLS and framing in native code, or in another process, which was not tried. PyTorch's and NumPy's
kernels release the lock. The error now names this cause beside a freeze, which the caller cannot tell from it. `tests/known_bugs/test_large_heaps.py` has the expected failure.
