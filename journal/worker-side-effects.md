# A sum's worker had effects that no padding covered

**How it showed.** In an independent check of the sums' own processes, with no script. A function fails on some records, and on the others
takes the variance of one number 200 times. Over 200 rows the door used 1.0 s or 0.1 s of processor time, by what the records held, and
the log grew by 10 MB, with no overrun. On the busy machine, a second session's round trips did not plainly show the difference in 24 sums.

**Cause.** PyTorch's C++ prints its warnings to standard error, which the door copies to the log. A full pipe also stops the worker, and
time off the core is not padded.

A second one was found by reading. In the last turn the overseer waited for the worker's exit without watching for a cancellation. A
session closed just then kept the next sum waiting, which would tell when the work on the records had ended.

**Fix.** A worker's output goes to `/dev/null`. The overseer waits for the exit as it waits for the work, and watches the executor and the
allowance meanwhile.

**Tests.** `test_what_a_kernel_prints_on_a_record_does_not_reach_the_door` and
`test_a_cancellation_does_not_wait_while_the_worker_frees_its_memory`.

**Tried, and nothing found.**

| Kind | What was tried |
|---|---|
| One record in another's result | Writes to captured tensors through `_foreach`, fused optimisers, `out=`, batch norm, `rrelu` and `max_norm`; uploaded constants; `empty`; the unwritten product |
| Threads | A session of four threads with oneDNN on and off, FFT, SVD and sorting. The worker keeps one. No call of 1,334 operations starts a thread, or draws without being marked random |
| Plans | A sum in a plan and in a loop is charged and noised anew at each call, until the budget refuses it |
| Memory | Hundreds of failing records with large intermediates do not make the worker grow |
| The count | Killing the site, the door or the fork server, a pause and a closed session add no overrun. An old copy of any one folder gives none back |
| A wider grant that has ended | Plans, strided gaps, `empty`, convolutions and `_foreach` on four threads show nothing, though freed memory still holds the records |

**Cost.** A kernel's warnings in a sum no longer reach the site's log.
