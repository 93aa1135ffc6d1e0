# Checkpoints that do not stall training

A checkpoint at the researcher's fetched the weights and AdamW's two moments from the first site, and training waited.
For ViT-B that is 1 GB, or 88 s at 100 Mbit/s, which is two steps. The target was a stall of under one.

## What can be hidden

A run at that rate keeps every link full nearly all the time. So sending the bytes later, or with a lower priority, only
moves the same 88 s. Two things do help. Most of the state is equal at every site, so each of four can send a quarter. And a link
is idle during the forward pass.

| Option | Verdict |
|---|---|
| One fetch, awaited by a thread | Not built. A site's stream waits while 64 MiB of its answers are undelivered, so the site stalls although the client does not |
| A flag that makes the door send a fetch last | Not built. It needs that fetch to leave the stream's order and its credit, and on a full link the checkpoint would never finish |
| **Slices of the snapshot, a portion after each step, from every site** | Built. It needs nothing of the protocol, and the gate judges each slice |

A portion is an eighth of a step's mean, between 256 KiB and 32 MiB, and larger if the checkpoint would otherwise take over 64 steps or half
of `checkpoint_every`. It is issued behind a step, so it is queued just as the next forward pass begins. A checkpoint of one smallest portion
is written at once, since waiting for it costs less than the checks before it.

`python -m benchmarks.large_models checkpoint` compares the steps after a checkpoint with those before it, at four sites, 100 Mbit/s and
40 ms. These are single runs on a shared 32-core machine at a load of 20 to 70, with each site's records all alike.

| | A step | A checkpoint adds | In steps | The last one of a `fit` |
|---|---|---|---|---|
| ResNet-18, before | 4.7 s | 12.5 s | 2.67 | 12.1 s |
| ResNet-18 | 4.6 s | 3.4 s | 0.73 | 4.1 s |
| ViT-B | 46.6 s | 10.6 s | 0.23 | 33.8 s, with the rest of the one before |

ViT-B's figure is a difference of two noisy times. Its quarter takes 21 s on a link, or 0.45 of a step, which is the safer figure.

The price is a later file. ResNet-18's was on disk 7 steps after its own, and ViT-B's not within 8. A crash in between goes back to the one before.

## What must still hold

- The snapshot is taken after the same checks as before, so it is finite and of a reported step.
- A private run's payment and the end of a `fit` wait for the disk. Only the periodic checkpoint does not.
- One checkpoint is under way at a time, and a writing thread is always joined, so an old file never replaces a newer one.
- Ctrl-C could fall between a fetch and its bookkeeping, and a slice that was fetched twice would get a valid checksum. So any exception
  inside a download drops it, and the next step begins another. A lost site has the same effect.

A checkpoint at the sites is still written at once. It uses no link, and a site's stream waits for its own disk in any case.
