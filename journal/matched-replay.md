# Matched replay

Figures are CPU times on a 32-core Zen 5 virtual machine that other work kept at a load of 12 to 30, so trust only the
ratios. [Quiet runs against 0.1.0](round-two-timings.md) came later.

## The problem

0.1.0 replayed a function only if guards showed that nothing it could read had changed. After 5,800 lines they still
replayed stale values in over 20 known ways, such as a caught exception or a deque of losses. They also refused ordinary code, such as
a Hugging Face model or one value read, which then cost the site several times as much. Each fix had added a guard, and each
review had found more. [The old design](plan-guards.md) had no end, because it had to list every way of reading state.

The new rule is that the function runs. Its instructions are held, and compared with earlier ones. A replay is sent only the ids and numbers
of the very instructions that it stands in for, so a mistake in what was learnt costs time and not a wrong value.

## Where to hold and compare

| Option | Cost for the reference step (2,000 calls, 12 ms op by op when quiet) | Outcome |
|---|---|---|
| Compare each call as it is issued, in Python | It needs the native repeats off, which makes a call 2 to 3 times slower | Not built: the target was op by op's cost |
| Decode the held bytes and renumber them in Python | About 2 ms, by estimate | Not built |
| A byte template for each recording, with ids at a fixed width | About 0.2 ms, by estimate, but it needs the second option too, for first sightings and for frees that move | Not built: two paths |
| The native run also writes four columns, and NumPy renumbers them | 0.27 ms a site, measured under load | **Chosen**. One path, and a dozen lines of C++ |

Held instructions go through the courier's queue like any other, tagged with their call. That was the main decision. A list
for each thread would have needed every other thread, finalizer and signal handler to flush it first. In the queue, order holds by
construction, and only the loop touches what is held. The price is that the loop decides a little after the call has returned, so `step.replays`
asks it.

A segment is cut at all its sites at once. Cutting one site alone could send a receive, and a read of it, while the send was still
held, and the client would then wait for credit for ever.

## New ids at every call

A matched step makes new gradients, so its outputs have new ids. As plain outputs the site would allocate each, and free the old one, which
also empties its bindings. A replay now names the ids that were dropped before it. If only held outputs have changed, the site moves their
cells to the new ids, and runs as it does for a skipped call. For that the frees of `zero_grad`, which come before the first operation, must be in the
segment, so a call claims its last call's sites from its start.

## What we got wrong

- **Tickets counted from the first.** A replay renumbers its transfers without gaps. Counted up from the segment's first ticket, one could fall on
  a ticket that another thread had used at that site meanwhile. They are counted down from the last. This was found by reading.
- **A replay at first sight.** When most sites know a segment, the one with a short last batch registers at once. It compared its ids with
  themselves, took every intermediate for lasting, and leaked empty cells. The simulation found that in 3 of 1,500 seeds, as soon as it ran random
  stretches of its programs as planned calls. After the fix, 6,000 seeds passed.
- **Equal results are not equal errors.** Near its quota a session failed in a replay where op by op did not, as it had in 0.1.0: inputs that the function
  dropped stayed to the end, old gradients stayed beside the new, and all uploads and arrivals came first. A plan now names its spent inputs,
  and a site near the quota replays call by call, with each upload and receive at its first use. Putting the spent inputs into the key cost an extra
  recording whenever the caller kept one, so they only select a program.
- **We expected threads to be cured by holding for each thread.** Sixteen threads with a session each still took 18.5 s, where one took 0.3. Each
  call whose Python ran took 4 s, not 10 ms. PyTorch lets go of the interpreter at every operation, and sixteen threads spent their time handing it over. With
  calls taking turns it was 4.3 s, at one site. The turn is only a hint, with a bounded wait, since two planned functions may wait for each other.
  Its first form broke down on a slower machine, at 24 s. Threads that were taking snapshots slowed the one whose turn it was, the others took that for a stall
  and went ahead, and their slow calls then opted them out of turns. Waiters now watch whether it still issues: 7.5 s for 16 threads, against 0.46 for one.

## Sixty shapes

Milliseconds a step in each epoch, for the reference model with AdamW, under load. Op by op took 8 to 20.

| Design | Epochs 1 to 5 |
|---|---|
| Compile at the first replay, and observe each shape at its second sighting (8ea4647) | 28, 97, 26, 42, 6 |
| The site compiles out of the time that it has saved | 25, 38, 57, 12, 14 |
| The client also observes out of the time that it has saved | **Chosen**; see the quiet runs |

Compiling costs about ten runs call by call, so a shape that comes once an epoch repays it only after a dozen epochs. A step that repeats within
eight replays is compiled at once. What remains in the second epoch is building each program, at both ends. Any design that replays all
shapes by the third epoch must pay that in the second or third.

[A later design](site-replay-cost.md) shares the optimizer's update among the shapes at the site.

## Forty-eight sites

A Trainer that averages at every step issues about 4,500 transfers a step there, and op by op takes the client 1.0 to 1.4 s of CPU under load. Its first five steps
took 8.7 s: 0.5, 2.5, 2.1, 3.3 and 0.2 s of CPU. With no plan at all, five took about 6 s. So the bound is the four calls whose Python runs, and sharing one
recording among the sites cannot reach 3 s. Outlines are shared where they are equal, but a site's transfers name its peers. Fewer sites adding up a small
mean would help, at the price of more bytes on each of their links. That belongs with the work on links.

## Left out

- Replaying the common start of two calls that part for good, as with stochastic depth drawn on the CPU. Each branch is a recording of its own.
- `BatchNorm(momentum=None)` reads a count and makes it part of its signature, so its forward pass never repeats.
