# Without a C compiler, a client aborted and a site passed its quota

`pointers/ctrl_c_aborts_client_without_native_modules` and `pointers/signal_aborts_client_without_native_modules` raised inside a
destructor that had entered Python. `pointers/no_compiler_site_ignores_quota_in_convolutions` took 963 MiB under a quota of 128,
since nothing metered the workspace.

The device guard, the tensor allocator and the guard allocator are now required, and their fallbacks are deleted. An installation
without a C compiler fails. Sources that were never built get a `SetupError` from `connect`, `LocalCluster` and a site's start.
The meter's header was missing from `depends`, and so from the sdist.

The first two scripts hide the guard and expect a clean exit, so they now end with that `SetupError` and still count as failing.
`tests/packaging/test_wheel.py` checks the refusals instead, and `test_guard.py` the signals.

Cost: installing from source needs a C compiler. One for C++ stays optional.
