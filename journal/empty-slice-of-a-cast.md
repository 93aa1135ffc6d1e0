# An empty slice of a large cast could not be fetched

**How it showed.** `liveness/empty_slice_of_a_large_cast_cannot_be_fetched`.

**Cause.** `torch.frombuffer` refuses a buffer of no bytes.

**Fix.** A copy of no elements reads nothing, and neither does a converted read of no bytes.

**Test.** `test_an_empty_slice_of_a_cast_is_fetched_and_shared`, in `tests/store/test_large_copies.py`.
