# What was run before release 0.2.0

All of it ran on a 32-core machine that other work kept at a load of 30 to 60.

## The suite on other releases

Each ran once, without `tests/history` and `tests/known_bugs`.

| Python, PyTorch | Commit | Passed | Failed |
|---|---|---|---|
| 3.11, 2.14 | 819ac5a, and 3835503 for `tests/training` | 5,705 | 4 |
| 3.11, 2.11 | 3835503 | 5,851 | 2 |
| 3.13, 2.13 | b72d056 | 5,975 | 3 |

The six failures on Python 3.11 are fixed. None was particular to a release of PyTorch. The one in `twins.compare` was rerun on 2.13 only.

| Test | Cause | Fix |
|---|---|---|
| `test_every_row_names_the_records_that_change_it_on_whatever_axis_they_lie` | A leak, which only 2.11's samples showed | [square-results.md](square-results.md) |
| `test_a_real_thin_link_is_named_once` | Fast sites took themselves for thin | [whose-link-is-thin.md](whose-link-is-thin.md) |
| `test_a_run_outlives_a_site_at_which_its_loss_kept_a_tensor` | The site could die before any round was confirmed: 4 of 6 runs | The Trainer confirms such a first round |
| `test_random_programs_of_writes_draws_and_transfers[8]` | Right values, and one replay too few. A forced cut by time gives the same failure | `twins.compare` cuts no call by time |
| `test_a_small_transfer_hardly_waits_on_a_full_link`, and the quota's `distinct values` | Known already | Fixed with the links |

The three on Python 3.13 pass alone. `test_sixty_batch_shapes_in_random_order_are_each_recorded_once` had one recording too many, and ran
before the change to `twins.compare`. **The other two are unexplained.** `test_pointers_dropped_in_an_old_reference_cycle_go_within_5_s` and
`test_a_callback_may_wait_and_finalizers_may_run_anywhere` both wait for a cycle to be collected, and failed in the same worker, which had
a million objects. So an earlier test may leave the collector dead or stuck. Seven of that worker's earlier files were each run before
the second test, and it passed. The first test also failed once on Python 3.11. [A likely cause](large-heaps.md) was found later.

`pointers/group_norm_refused_on_strided_tensors` and `pointers/torchvision_resizes_uint8_differently` pass on 2.14.
`pointers/ldl_solve_corrupts_the_clients_heap` and `plans/replayed_loss_has_dead_graph_nodes` pass on 2.11.

## Installing and upgrading

- `pip install --upgrade git+file://...` took a clean environment from 9045a69 to 0.2.0, with the same Python files as the source.
- A wheel built from the sdist went into a clean environment on Debian's Python 3.11.2. As the user `nobody`, with no home, no new
  privileges and a umask of 077, it ran the steward's walk-through and the code of the README and six guides, but for two
  lines that named `site-00`, which are mended. `farpoint demo` ran from it too.
- The docs' code and the examples of 9045a69 run unchanged: its `tests/docs` passed, 25 of 25.
- Two sites each were made and used by 2cdebb6 and by 9045a69, with `sessions_per_executor = 64`, and then upgraded. Datasets, saves, grants,
  revocations and the audit log were whole. So were 9045a69's map, withdrawal, cap, block and spent budget. All 14 exact checkpoints
  resumed to the bits of the old release's unbroken run, and a private one went on with the right charge. The last run was at 52d0dc6.
- Both old clients are told that the protocols differ, and to install the same release.
- New commands beside a site that still runs the old code fail safe. A site of 9045a69 obeyed a revocation. One of 2cdebb6 served
  nothing until it was restarted. 9045a69 can still open an upgraded site, so the guide no longer says that old commands fail.

## Other things

`systemd-analyze verify` finds only the missing program in the unit file. No site was run under systemd.

Most commands in `benchmarks/` ran at a small size. Left out were `bare_tcp`, `packet_links`, `thin_links`, `plans library`, `store scale`,
`store imports`, and `consortium soak` and the commands for real machines. `calls dataset`, `frees bulk`, `store cold` and `private_timing`
failed at the first sizes tried, and passed at 2 GB, 500,000 objects, 1.5 GB and 25 s.

## The rewritten `test_an_answer_that_changes_during_an_observation`

It is as strict about values. Eight mutations of the skipper were run against both versions. Five failed both, and two passed both.
Observing three calls later failed only the old one, so the new one no longer fixes which call is observed, which is a matter of speed.
