# Timing the new plans, labels and store against 0.1.0

The new code had been timed only on a machine that other work kept full. We ran it alternately with 2cdebb6 on a separate
32-core EPYC virtual machine, three times each, in five series. Runs are listed in order, and "-" is a run that met its time limit.
"Steal" is how long the machine's CPUs waited for its host's.

## First series: 24046f0

Steal was 1, 3 and 75 s for the old version, and 18, 328 and 33 s for the new. The reference load had `--settle-s 10`.

| | 2cdebb6 | 24046f0 |
|---|---|---|
| Reference load, median steps/s | 204.2, 197.9, 189.6 | 154.2, 66.7, 145.8 |
| Its slowest researcher | 179.2, 172.9, 158.3 | 141.7, 29.2, 127.1 |
| Its sites' CPU ms a step | 1.52, 1.55, 1.59 | 1.79, 2.61, 1.90 |
| Its clients' | 0.44, 0.47, 0.49 | 0.63, 1.15, 0.69 |
| Plain steps/s just before it | 105, 106, 97 | 102, 54, 97 |
| Trainer, averaging every 50 steps | 797, 711, 644 | 924, 880, 802 |
| Op by op at 2 ms | -, 43.8, - | 43.1, 48.1, - |
| `replay --steps 10000` | -, -, - | 3,683, 3,989, - |
| `trainer-start`, s | 13.64, 14.70, 13.48 | 8.04, 7.78, 7.96 |
| Its client's CPU, s | 13.14, 14.07, 12.81 | 7.46, 7.20, 7.05 |
| `sweep`, 1 thread, s | 0.70, 0.67, 0.76 | 0.41, 0.46, 0.39 |
| `sweep`, 16 threads | -, -, - | -, 26.35, 23.90 |
| U-Net to plain, median round | 1.04, 1.06, 1.02 | 1.45, 1.45, 1.47 |
| `shapes`, planned, ms by epoch | 62.6 18.2 22.4 117.5; 62.5 18.2 22.5 122.1; 100.3 27.7 30.6 119.3 | 26.1 33.9 14.3 13.8; 22.6 31.3 12.8 11.9; 26.5 33.4 15.4 13.7 |
| `shapes`, op by op | 23.1 18.9 10.6 12.4; 27.9 22.8 10.9 12.3; 41.4 27.4 18.0 14.2 | 24.0 17.9 11.4 11.6; 24.8 17.1 9.4 9.7; 27.8 17.8 8.9 9.2 |
| `first-calls`, dearest call, skipped | 9.78, 8.97, 8.68 | 2.41, 1.90, 2.28 |
| The same with AdamW | 16.91, 19.57, 15.70 | 2.62, 3.69, 3.41 |
| Dearest call with a side effect (2cdebb6 refuses it) | 6.79, 6.61, 6.13 | 1.71, 1.56, 1.50 |
| The same with AdamW | 7.73, 8.21, 7.51 | 1.97, 2.32, 2.64 |

`replay --adamw`, `steps` and `library vit` met their limits in every run.

## Second series: 7d35315, with `store cold --no-train` added

Steal was 4, 0 and 58 s for the old version, and 58, 223 and 154 s for the new, whose runs were longer.

| | 2cdebb6 | 7d35315 |
|---|---|---|
| `replay`, steps/s (plain's) | 2,989 (303), 3,849 (346), 2,563 (214) | 2,941 (222), 2,512 (214), 3,088 (208) |
| `replay --adamw` | 2,221 (191), 3,001 (220), 2,088 (135) | 1,977 (141), 1,959 (122), 2,159 (133) |
| Warm table, planned | 3,314, 4,177, 3,147 | 2,975, 2,913, 2,367 |
| Warm table, op by op | 1,230, 1,307, 608 | 727, 416, 748 |
| Warm slices | 7.9, 8.8, 6.7 | 7.0, 6.1, 7.1 |
| Import of 60 compressed NIfTI scans, s | 8.16, 6.13, 12.69 | 11.26, 16.71, 10.87 |
| `steps`, client CPU ms: op by op, matched, skipped | | 35.7 38.3 2.18; -; 37.1 35.4 1.97 |
| `steps`, the sites' | | 44.1 8.2 5.6; -; 45.9 8.3 5.8 |
| ViT to plain, by round | | 0.90 0.97 1.16; 1.03 1.18 1.06; 1.14 0.96 0.85 |
| Private step at batch 32, small MLP, ms: site, Opacus, padded | | 5.8 5.5 21.3; 6.7 3.9 26.6; 5.5 4.4 22.2 |
| The same, reference MLP | | 10.8 30.2 32.2; 15.0 26.5 38.7; 11.5 24.0 32.5 |
| Cold slices without training, steps/s: cold, warm, disk, loader | | 83 140 161 114; 67 93 184 42; 41 100 158 60 |
| The neighbour's median and 99th percentile, ms: idle / meanwhile | | 1.3 2.2 / 2.6 4.1; 2.1 5.1 / 3.0 5.9; 2.5 4.7 / 4.1 10.6 |

`steps --work adamw`, and `store cold` with training on slices and on volumes, met their limits in every run.

## Afterwards, on the busy machine

These filled the gaps, with the second series' source or a few commits more, at a load of about 55 on 32 cores.

| | Result |
|---|---|
| Warm table, planned, alternately: 2cdebb6; new | 5,366, 6,115, 6,266; 5,511, 5,877, 5,980 |
| The same op by op | 1,047, 1,034, 1,228; 1,011, 1,182, 1,311 |
| `steps --work adamw`, CPU ms op by op, matched and skipped: client; site | 11.5 12.3 2.09; 13.7 2.53 1.80 |
| Cold slices with training, 1.5 GB: cold, warm, disk, loader; the neighbour, idle / meanwhile | 11.8 11.8 84 7.5; 2.4 8.3 / 3.0 9.9 |
| Cold volumes | 6.7 7.4 17.5 4.1; 2.6 9.1 / 3.0 8.5 |

## Third series: 4bd5cfe

Since 138824f, an idle plan keeps its snapshot, and threads wait for a turn that is in use. We ran the reference load with a
limit of 72 s and then, in the new version only, `plans sweep` with a limit of 22 s. Nothing ran beside them. Steal was 30, 37
and 50 s for the old version, and 114, 40 and 33 s for the new.

| | 2cdebb6 | 4bd5cfe |
|---|---|---|
| Reference load, steps/s and CPU | -, -, - | -, -, - |
| Plain steps/s just before it | 71, 54, 81 | 79, 94, 89 |
| `sweep`, 1 thread, s | | 0.43, 0.40, 0.44 |
| `sweep`, 16 threads | | 5.87, 5.01, 4.81 |

The load met its limit in all six runs, so this series does not say whether the new code is still slower on it.
Sixteen threads took 11 to 14 times as long as one, for 16 times the work. In the first series they took
about 60 times as long, but beside other benchmarks, so the fix may not account for all of the gain.

At e344e29, on eight cores of a busy machine and with `--settle-s 40`, two pairs of runs gave 0.40 and 0.59 of 2cdebb6's rate.

## Fourth series: 692c4f7, the reference load alone

By now each session had an executor process of its own. The command is in `docs/performance.md`, and a run took 108 to 117 s.
Steal was 71, 6 and 17 s for the old version, and 29, 27 and 69 s for the new. No run had an error, and each found 8 researchers bit-equal to one machine.

| | 2cdebb6 | 692c4f7 |
|---|---|---|
| Median steps/s | 175.0, 200.0, 191.7 | 179.2, 172.9, 162.5 |
| The slowest researcher | 156.2, 177.1, 166.7 | 152.1, 147.9, 141.7 |
| The sites' CPU ms a step | 1.70, 1.59, 1.63 | 1.71, 1.86, 1.85 |
| The clients' | 0.45, 0.40, 0.42 | 0.43, 0.44, 0.46 |
| Plain steps/s just before it | 106, 104, 98 | 100, 84, 96 |
| Seconds until all train | 12.7, 9.9, 9.5 | 9.3, 8.0, 8.8 |
| Worst stall, s | 0.7, 0.5, 0.5 | 0.5, 0.5, 0.6 |
| The idle sites' resident GB | 2.01 in each | 2.01 in each |

The medians' ratio is 0.902, against a target of 0.9, and the pairs give 1.02, 0.86 and 0.85. Three pairs cannot say on which side of
the target it lies, and [separate machines](mixed-runs.md) gave 0.74. What remains is the sites' CPU. This series had no run with
shared executors, so it does not say how much of that the separate processes cause.

## Fifth series: 297d5fe, one benchmark after another

Steal was 11, 0 and 1 s for the old version, and 3, 38 and 5 s for the new. Every run ended and passed its checks.

| | 2cdebb6 | 297d5fe |
|---|---|---|
| `frees bulk`, million for each CPU second of the executor | 1.49, 1.54, 1.41 | 1.05, 1.15, 1.23 |
| Million a second, from `del` to the site's answer | 1.07, 1.09, 1.03 | 0.84, 0.82, 0.97 |
| Seconds until the memory is back | 0.9, 0.9, 1.0 | 1.2, 1.2, 1.0 |
| `frees churn`, million a second | 1.05, 1.33, 1.22 | 1.16, 0.90, 1.10 |
| `replay`, steps/s (plain's) | 2,722 (313), 3,515 (414), 4,037 (409) | 3,582 (371), 3,772 (404), 3,345 (349) |
| `replay --adamw` | 2,441 (217), 3,054 (267), 2,946 (271) | 2,789 (258), 3,187 (274), 3,023 (250) |
| Trainer, averaging every 50 steps | 784 (87), 867 (105), 822 (88) | 991 (107), 961 (93), 971 (103) |
| Its client's CPU ms a step | 1.22, 0.96, 1.10 | 0.71, 0.79, 0.79 |
| Its sites' | 1.89, 1.72, 1.79 | 1.52, 1.78, 1.67 |

Bulk frees are slower in every run, and we have not looked for the cause. The ranges of churn and of both replays overlap.

## Shared executors, on eight cores of the busy machine

These had `--settle-s 40`. They were not alternated: the old version's runs came 20 minutes earlier.

| | 2cdebb6 | 2c43bef | With `sessions_per_executor=64` |
|---|---|---|---|
| Median steps/s | 58.3, 75.0 | 39.6 | 33.3 |
| The slowest researcher | 45.8, 58.3 | 20.8 | 18.8 |
| CPU ms a step: sites; clients | 1.04, 0.87; 0.43, 0.34 | 1.68; 0.73 | 1.64; 0.62 |
| Plain steps/s just before it | 131, 165 | 183 | 73 |
| Seconds until all train | 23.7, 23.4 | 18.5 | 11.7 |
| The sites' resident GB, 15 s after launch | 3.41, 3.49 | 7.05 | 2.40 |

A process for each session doubles the sites' memory. The machine's speed swung too much to say what it costs in time. Four more runs of
the new code are void: their native modules were built hours before their source, and every researcher got an error. A rebuild cured that.

## What we got wrong

- We sized the first series by the documented rates, which were the fast machine's. The plain run that checks each answer
  takes most of a benchmark's time, and it is three times as long on the slow machine.
- In the second series, five benchmarks that only the new version can run went beside the five that are compared. Plain
  PyTorch itself then ran at 0.73 of its speed in the old version's runs, so that series cannot settle a difference of 5 or 10%.
  Give both versions the same neighbours.
- The third series' limit of 72 s was too short for the reference load in either version. Plain PyTorch ran at 54 to 94 steps/s,
  against about 100 in most of the first series. Time one whole run before choosing a limit, and leave slack.
- With `--settle-s 20`, the reference load samples memory only before anybody connects, so the fourth series says nothing of memory under load.

## Why the reference load was slower at first

One researcher of that load, on four sites of a busy machine, took 0.236 ms of the client's CPU a step and 1.04 ms of the sites'
at 2cdebb6, and 0.296 and 1.165 ms with the new code. The client makes only 5% more calls. Its profile's new leaders ask PyTorch
about tensors: `is_inference` four times a step, and `is_conj` twice where it was once. We guess that each hands the interpreter's
lock to the sending thread, but did not test that. [The cause was another](client-plan-costs.md). At the site, the labels of a batch's rows are new among the busiest lines.
