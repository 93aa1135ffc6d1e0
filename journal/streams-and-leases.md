# One connection, a small window, and a queue with no lock

## Renewals must not wait behind data

**Problem.** A renewal written to a socket waits behind whatever is in its buffers. Linux grows
those to megabytes, which is most of a lease on a 1 Mbit/s link.

**Options.** (a) A second connection for control. It doubles the TLS handshakes in a stampede, and
needs rules for two connections that disagree about whether a session is open. (b) One connection,
with messages cut into 64 KB chunks and only as many unacknowledged as were acknowledged in the last
half second (256 KB at least). (b) was built. If a link suddenly slows, the window is too large for
a while: the site's beats then show the lease running down, and the caller dials afresh and leaves
the old buffers behind. The same class serves clients and the links between sites.

Chunks wait for the site's first beat. That costs one round trip when opening, and means that a
batch can never reach a site that restarted before the client learned its incarnation.

## Frees that go round a stalled stream

**Problem.** A free rides in the stream, so a stream that waits on a paused peer holds memory for
longer than 5 s. To go round it, somebody must know the position of the object's last use.

**Options.** (a) Stamp each operand with its position on every call. That taxes the hottest path,
and a replay would have to stamp all its 160 captured tensors. (b) Work it out only when needed:
the client keeps unexecuted batches anyway, and scans them once a batch is 1.25 s overdue. (b) was
built, and costs nothing while the site keeps up.

## Ctrl-C, threads and finalizers

The user's threads never touch a socket or a position counter. They commit work with one `extend`
on a deque, which is atomic, and the I/O thread does the rest. A send and its receive, or all of a
replay's messages, are one `extend`. Credit is a number that threads count down and the I/O thread
resets from its own books, so an interrupted thread cannot leak it. Waits use bare locks, because
Ctrl-C can leave a `threading.Condition` held. A test fires 1,500 interrupts at random moments.

## Credit in time

"Block while the oldest batch is over a second old" was the first idea, and is wrong: a client can
issue thousands of replays in that second. The backlog is instead held to the work that the site
completed in the last second, with a floor of 4,096 calls. A blocked client wakes only when
half of the window is free, or at full load every replay would be a message of its own.

## A wrong guess

The first site lost its admin socket after five seconds, and a directory listing on another thread
failed with "Bad file descriptor". It looked like a descriptor race in the fork server. It was the
garbage collector: uvloop, which the door then used, closes a server that nobody holds a reference to.
