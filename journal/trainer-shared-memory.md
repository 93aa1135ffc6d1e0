# Copies of a model untied a buffer from its view

**How it showed.** A tester of the clients found it, with `trainer_unties_buffers_that_share_memory`. After `fp.replicate`, and so in every
Trainer, a write to a buffer never reached its view, and another model was trained in silence.

**Cause.** `replication.copy_on` copied each tensor by itself.

**Fix.** Tensors that overlap a parameter or a buffer are copied together, plain attributes too. NumPy's exact test decides what overlaps, so
columns of one matrix are still copied apart.

**Failed tries.** With only that, a Trainer with a registered view still resumed to other weights, since it restored each registered
tensor by replacing its storage. Refusing every such model stopped constants that 0.2.0 had trained rightly, such as a kernel and its
transpose. A tester of the pointers found that, with `pointers-unchanged_constants_now_raise.py`.

**Restoring.** A snapshot now also has the whole storage of tensors that are tied, and which of them lay in it. So they stay tied whether
or not they are written to, and one that was replaced meanwhile gets its own values. A checkpoint of 0.2.0 has no such part, and its
run goes on with a model whose tensors are apart. Tied ones would issue other operations, so that the checkpoint was refused.

**Tests.** `tests/training/test_shared_memory.py`.

**Costs.** Tied values are saved twice. A Trainer refuses a registered tensor that overlaps a trained parameter or a running statistic,
which it averages one by one. In a copy, a plain attribute that is a view of a buffer is at the site, so its `numpy()` raises, as that script
still shows. Nothing tells whether the buffer will be written to, and a view that stayed on the CPU would then be stale in silence.
`tests/known_bugs/test_pointers.py` has the expected failure.

## Views of parameters, and chains of views

A tester of the second fixes found both, with `again-views_of_parameters_still_untied.py`. A kept view with a graph was copied detached, and
so was frozen. Refusing the model would also refuse one whose `forward` makes the view anew, so the copy holds an `UntiedView`, which
raises when it is used. Overlap was also not followed from one plain attribute to the next, and now is. The tests are the last three in
`tests/training/test_shared_memory.py`. Kept results that are no views, and views first made at a site, stay as expected failures.
