# Copies of a model untied a buffer from its view

**How it showed.** A tester of the clients found it, with `trainer_unties_buffers_that_share_memory`. After `fp.replicate`, and so in every
Trainer, a write to a buffer never reached its view, and another model was trained in silence.

**Cause.** `replication.copy_on` copied each tensor by itself.

**Fix.** Tensors that overlap a parameter or a buffer are copied together, plain attributes too. NumPy's exact test decides what overlaps, so
columns of one matrix are still copied apart.

**Failed try.** With only that, a Trainer with a registered view still resumed to other weights, since it restores each registered
tensor by replacing its storage. It now refuses such a model and names the two tensors. A view in a plain attribute trains and resumes rightly.

**Test.** `tests/training/test_shared_memory.py`.

**Cost.** A Trainer refuses a model with a registered view, even one that nothing writes to.
