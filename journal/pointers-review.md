# A second look at the fixes for pointers

About 150 small programs were compared with the CPU, both before and after a connect, at this commit and at 9045a69. Those with
attention, dropout, summed gradients, autocast and Kornia also ran planned. Two regressions showed, neither with a script.

- **A spawned worker took 10 s longer to exit.** It stops the collector twice, and the second stop waited for the first's lock. The lock
  is now reentrant. Exit took 11.4 s before and 1.3 s after. Test: `test_exit.py`.
- **`fork_rng`, and so `torch.compile`, failed inside `torch.func.grad`**, on the CPU too. The generator's state was made while the
  transform was on, and became one of its wrappers. Test: `test_generators.py`.

## Checks of changed tests

- `tests/packaging/test_wheel.py` is as strict as `pointers/ctrl_c_aborts_client_without_native_modules` and
  `pointers/signal_aborts_client_without_native_modules`. Their case can no longer start, and the test shows that for a client, a
  cluster and a site. With only the optional C++ module hidden, which is the case that can still be installed, both scripts exit 0.
- The three names in `PARTLY_REFUSED` are justified. None is in PyTorch 2.13's samples. In 2.14.1 none has a wrong result:
  `linalg.matrix_sqrth` and `linalg.polar` are new and not on the allow list, and the private attention kernel is refused in the 3 of 7
  samples whose last stride is not 1.
- `test_a_refusal_at_any_limit_changes_no_later_bits` is as strict as the deleted `test_onednn_gives_its_usual_bits_after_any_shortage_of_memory`.
  It has the same layer and as many limits, of which 23 of 24 refuse, and it also checks oneDNN's switch. Its bfloat16 product is never
  the call that is refused, so that part shows only that it keeps its bits afterwards.
- The tests that went with the native modules' fallbacks tested only those fallbacks. The rest lost only their skip marks.
