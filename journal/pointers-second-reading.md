# A second reading of the last fixes to pointers

**How it showed.** No script did. About 80 training programs were compared with the CPU bit for bit, most of them both op by op and
planned: `GradScaler`, accumulation, parametrizations, pruning, hooks, EMA, SWA, L-BFGS, `torch.func`, resuming, recurrent layers, Opacus,
Hugging Face, MONAI, Kornia and TorchMetrics, several sites and threads, and changes to the model or optimizer between skipped calls.

| Wrong | Cause | Fix | Test |
|---|---|---|---|
| Models that were given one state with `assign=True` had their own weights at a site, but one set of running statistics | Each CPU buffer had one copy at a site, while parameters that only share memory were parted | A module whose parameters' memory another has left gets its own buffers, as in 9045a69 | `test_models_that_were_assigned_one_state_train_apart` |
| A restored state undid the draws at a sibling thread's site, if that thread happened to begin and end in between | Any younger thread counted as the taker's | Only its descendants do. `Thread.start` is wrapped to know them | `test_the_draws_of_a_thread_that_another_started_are_left_alone` |
| `clip_grad_norm_` of a model on several devices differed in its last bits | PyTorch adds the norms device by device | They are grouped in the CPU's order | `test_the_norm_of_gradients_on_several_devices_is_summed_in_their_order` |

**Open**, in `tests/known_bugs/test_pointers.py`. Neither fix was built.

- Modules that leave a site one by one stop sharing a buffer. Reusing the first copy would lose what the second module wrote in between,
  and batch norm's writes are not counted. Comparing the values would be a read that the gate may refuse.
- Under `torch.func`, Kornia sees a wrapper and not a pointer, and takes its branch for GPUs. Only a `device` property on every tensor of
  the process would reach it.

**Checked.** `test_another_thread_s_site_is_left_alone` is as strict for a thread that lives on: it fails if the test of `is_alive` is removed.
Its earlier form, a joined thread, now has the CPU's result, which another test asserts.

**Cost.** Not timed: a weak reference to each CPU parameter's storage at a move, and a walk of the held states at each start of a thread.
