# A metric that counts or smooths records was measured in batches

**How it showed.** A tester of the clients found it, with `summary_divides_by_the_wrong_count`. With `summary=torch.sum`, losses divided by
`len(y)` gave 8.49 where one machine gives 0.531. A metric that pooled over neighbouring records was off too.

**Cause.** The tracer let a number keep step with the records, which suits a mean and not a record's own value. It also took a call to treat
records alone unless its `dim` named their axis, which pools, convolutions, pads and layer norms never do.

**Fix.** For a record's own value, no number but a size may change with the count. A call with no `dim` must have the records where it takes its
batch. A constant that has an entry for each record is followed like a record's value, since its sum is their count.

**Test.** Ten cases of `test_so_is_a_record_s_value_that_depends_on_its_batch` fail without it.

**A second tester broke that fix**, with `summary_still_batches` and `private_refuses_dropout`. Five more spellings were wrong, such as
`torch.tensor(len(y), device=...)`, `table[:len(y)]` and `isin`. And doubting every unknown call whose records were not first refused dropout in an LSTM.
So `evaluate(summary=)` now tries all the records as one batch first, as it does without a summary, and relies on the trace only if that passes
the quota. The trace knows the five spellings, and doubts only the kinds of call that are known to need their batch first. The same test has
their cases, and `test_dropout_in_layers_that_put_the_sequence_first_passes` shows the refusal.

**A third tester** found more spellings where one batch does not fit, with `summary_in_batches_still_wrong`. No list of calls can be whole, so such a
summary is now also taken at a second size of batch, and is an error if the two differ by over a thousandth
(`test_a_summary_that_changes_with_the_size_of_its_batches_is_an_error`). That is evidence and no proof.

**Cost.** A summary takes the memory of one batch of all records, up to the quota. One that does not fit pays for a failed try and two passes, and
a metric that draws random numbers may then be refused.
