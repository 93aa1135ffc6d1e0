# The baseline: commit 2c9a71d

The first version that ran the main job end to end, op by op and as a plan, with TLS, gate and audit
on. All later speed-ups are measured against it. Its blocks run step by step, with no compilation.

Measured with `python -m benchmarks.researcher ...` on a 32-core Xeon that was running other work.
One run each, all bit-equal to one machine.

| Command | Steps/s | Plain, same run | CPU ms a step: client, sites |
|---|---|---|---|
| `averaging` (4 sites, 40 ms) | 35.5 | 111 | 2.9, 39 |
| `averaging --no-plan` | 12.3 | 135 | 84, 66 |
| `replay` (1 site) | 294 | 363 | 0.6, 3.3 |
| `large` (1,500 x 4 MB) | 1.0 | 0.9 | 213, 1,043 |
| `start` (80 ms) | first replay complete after 1.66 s | | |

A site's share of the step cost 3.3 ms in a hot loop and 9.7 ms when it waited for the network
between steps. So work that sleeps is three times dearer, as it was for the peer systems.
