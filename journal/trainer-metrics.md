# Metrics over a whole dataset

`evaluate` used to average a metric's values for each batch. That is right only for a plain mean over
records. A perfect classifier at 3% prevalence got an AUROC of 0.60, a confusion matrix came back divided
by the number of batches, and a class-weighted loss depended on `batch_size`. Nobody can look at a scan,
so nobody would notice.

## Options

| Option | Verdict |
|---|---|
| One call on all the records | Right for every metric, by definition. It needs memory for all the activations |
| One call, with a model that cuts its input into batches | Not built. It guesses that axis 0 of every argument is the records, which sliding windows and sequence models break, and a segmentation's outputs are as large as the dataset anyway |
| Batches, and a test that the metric is a mean | Needs little memory, and twice the work. The test is evidence and not proof: the precision among the top 100 looks like a mean on batches of 32 and of 64 |
| Two functions: values for each record, then a summary | Right at any size, but existing programs have one function |

The single call comes first, because it is the only one that cannot be wrong. The site's quota decides
whether it fits, so the client needs no estimate of memory. If it does not fit, the test of a mean keeps
existing programs working on large datasets, and its error names the form with two functions. Testing
first would have kept memory lower, but would have exposed small datasets to the test's blind spot too.

The test computes each group of two batches twice, in passes of two sizes, and adds up the absolute
differences. Comparing only the totals would let differences of opposite signs cancel. The records are
shuffled first: in a dataset sorted by class, almost every batch has one class, and there a
class-weighted loss is a plain mean.

The single call is also faster. With the reference model and 4,096 records at each of four sites at 40 ms,
`evaluate` took 0.16 to 0.22 s, against 0.74 to 1.12 s in batches, on a shared machine in the same minute.

The test's blind spot was then closed by reading the metric's operations. It is traced on meta tensors for
2 records and for all of them, which costs no memory, and the sizes that differ mark the records' axes. A
sort along such an axis, a size of 100 that does not grow with the records, or a clamp after the sum is
refused. The comparison of values stays, since only values show a sum that is no mean, class weights or
ignored labels. The price is that an honest mean which reads values, as MONAI's `DiceMetric` does, needs
`summary` on a large dataset.

## What went wrong

- The single call hands the metric the stored fields, so that nothing is copied. They are read-only, and a
  loss that normalises its batch in place had always worked. A refused write also spoils the pointer, so the
  call gets pointers of its own, and is repeated on a copy if it writes.
- The gate refused TorchMetrics' exact AUROC, and a cohort within a split. Both are honest, so the labels
  changed and the Trainer did not work around them.
