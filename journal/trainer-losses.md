# Fetching a Trainer's losses

With averaging every 50 steps the client is the limit, and a profile showed that about a third of its time
went into fetching one loss from each site at each step. It came to light when the Trainer seemed to have
become 13% slower than release 0.1.0. My guess was the new generators and checks. But the old Trainer on
the new client was as slow (674 steps/s on average, against 656), so the time had gone elsewhere.

The losses of about 20 ms of steps, and 16 steps at most, are now stacked at the site and fetched as one.
The number follows the steps finished in the last 2 s. Grouping by the time of issue would not do: the
client issues slow steps as quickly as fast ones, and their losses would then come in bursts, minutes apart.

| Reference model, four sites at 40 ms, averaging every 50 steps | Steps/s | With a `report` |
|---|---|---|
| Release 0.1.0 | 733 to 880 | 750 to 871 |
| One fetch for each loss | 554 to 645 | 545 to 712 |
| Losses together | 988 to 1,193 | 1,069 to 1,142 |

These are four runs of 3,000 steps, with the three versions side by side on a shared 32-core machine at a
load of about 25. Setting `TOGETHER_MAX` to 1 gives the second row.

A failure spreads to a whole stack. With `on_site_loss="continue"` a lost site would take the losses of
confirmed steps with it, so those runs still fetch each loss alone.
