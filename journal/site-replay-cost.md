# What a replay costs a site

Figures are from a 32-core AMD EPYC (Zen 5) virtual machine at a load of 15 to 55. Single figures swing by a third.

## Matched against skipped

A matched replay had cost a site 1.43 to 1.46 times a skipped one, and we wanted 1.15. We blamed the new ids of its gradients. But a profile put their renewal at 2% of
the executor's samples. The cause was the benchmark: a matched call's Python takes 8 ms or more, so the site sleeps for longer and wakes with colder caches. A skipped
step with 8 ms of other work after it cost the executor 1.2 and 1.5 ms, where a matched one cost 1.4 and 1.0, and a skipped one with no pause 0.4.

| Matched to skipped, the door and the executor together | SGD | AdamW |
|---|---|---|
| Each call at once after the last (`python -m benchmarks.replay_cost`) | 2.3 to 2.9 | 1.7 to 2.7 |
| Both at one pace, renewing ids with sets built in Python (532656a), one run | 1.09 | 1.11 |
| Both at one pace, renewing with a remembered mask (54e6ec8) | 1.13, 0.92, 1.03 | 1.17, 1.20, 1.08 |
| 28 calls queued at a paused site, at 532656a | 1.24 | 1.28 |

The second design cannot be told from the first. The last row is the true extra work with warm caches, 80 to 120 µs a step for decoding, moving and freeing about 40 ids and for
the door's part. Only keeping a gradient's id from call to call would remove it, and the client could then no longer name the old and the new gradient apart.

## Sixty shapes

The executor's milliseconds a step, for the reference model with AdamW. Op by op took 13 to 20 in the second epoch, and 7 to 13 afterwards.

| Design | Epoch 2 | Epochs 3 to 5 |
|---|---|---|
| Fuse on registering, and replay call by call until compiling is paid for | 30, 43, 42 | 9 to 17 |
| Every plan runs at once as a block of kernels, with no native step (54e6ec8) | 41, 41, 45 | 8 to 14 |
| Fuse only when compiling, and share the end of a compiled plan (2ec1f74, **chosen**) | 16, 26, 15 | 5.3 to 8.2 |

Blocks of kernels failed because laying one out cost more than a replay, and its kernels were still most of a call's price. The shapes have the optimizer's update
in common, which is over half of the calls. Its signatures are checked already and its block is mostly the very same, so it is native from a shape's first replay.
The second epoch remains 1.05 to 1.9 times op by op: it decodes and checks each plan, traces labels for the new batch size, and compiles the first plan. A model under plain SGD has less to share.

A block's labels now trace a repeated call once (b326913), since a model's layers repeat a few calls on equal labels.

## The reference load

The sites' CPU a step was 1.23 times that of 2cdebb6. We suspected the labels of a batch's rows, but those took 8% of the old executor's samples and 7% of the new one's.
Counting each thread's time showed that the new executors spent 9 to 26% off their main thread, and the old ones 1%. That was [the audit log](audit.md): sessions kept running
out of their allowance, and each commit started nine threads. With both mended (e5738d0), a commit takes 3.1 ms of CPU where it took 5.3, and the other threads' share is 1 to 9%.

Microseconds a step for 10 researchers on 4 sites and 4 cores, one tree after another:

| Tree | Sites | Of that, executors | The link emulator |
|---|---|---|---|
| 2cdebb6 | 752 | 612 | 53 |
| 532656a, before this work | 986 | 807 | 67 |
| The same with e5738d0 and b326913 | 915 | 745 | 65 |
| 247bf50 | 1,138 | 912 | 74 |

That is one round, and the emulator does the same work in each row, so about a fifth of each later figure may be the machine's drift. Two earlier rounds, at about 1655d1c, gave 1,033 against
728 and 949 against 845. **The target of no more than 2cdebb6 is missed.**

One researcher alone costs a site about the same as at 2cdebb6: 87, 97 and 87 µs a step against 80, 87 and 127, and with AdamW 171, 157 and 141 against 131, 137 and 191. Four later runs side by side gave medians of 110 against 105, and 218 against 194. Both versions
send the same number of batches. So what is left comes with the crowd. Since 3a0a54a each session has a process of its own, and the sessions no longer share compiled blocks
or anything else in the processor's caches. We did not isolate that from the door's changes of the same hours. The executor's time is 33% the tape, 41% Python and 9% the kernel, and no line
of Python that a replay runs has over 4% of its samples.
