# "An operand does not exist"

**Problem.** A plan test failed once with that message, and 2,400 reruns did not repeat it. No log
of the run was kept. The site says it when an id was freed before a use, or never created.

**One route was real.** A free was queued by a weak reference to the storage's handle. Python clears
the weak references to a garbage cycle, and runs their callbacks, before it runs the cycle's
finalizers. So a `__del__`, or a suspended generator's `finally`, that used or kept a pointer of its
own cycle named a freed id, and got exactly this message. An earlier test had a finalizer in a cycle,
but it used a pointer from outside. Whether this was the one failure cannot be known.

The weak reference now watches an empty NumPy array that the handle owns. The collector cannot see
arrays, so that one dies only when the handle's memory does. It costs about 0.15 µs a result.

| Option | Why not |
|---|---|
| `__del__` on the handle | Finalizers of one cycle run in any order, and Ctrl-C can interrupt Python code |
| The handle as a `msgspec.Struct` with `gc=False` and `weakref=True` | From Python 3.12, weak references to a class without collector support can crash (CPython issue 134786) |

**Another fault turned up on the way.** A plan's snapshot was found by its arguments' addresses, and
dropped by a callback when one died. Ctrl-C inside that callback is swallowed, and left the snapshot
to the next object at that address: the replay ran on the dead model's weights, with no error. A
snapshot now also checks that its arguments live.

**Ruled out by reading.**

- Frees that go round the stream. A use is forgotten only if its batch is executed, a rescan after a
  reconnect only moves uses later, and a batch with an abridged replay keeps its full ids.
- Ids cached between replays. Each list of ids lives on the object that holds their storages: the
  scope for captured tensors, and the gradients' snapshot for gradients.
- Ids read without their storage. Every route to `submit` holds the storages until it returns.
- The site's frame of held cells. It is compared with the heap by identity, and ids are never reused.
  A replay that waits for an arrival has not been reported as executed, so no free can pass it.

**And by stress**, on the code before the fix. The plan tests ran with a full collection every 3 ms,
young collections every 20 allocations, thread switches every 10 µs and at random lines of the client,
and every free overdue at once. A checker on the client looked for an id named after its free, and
for a free sent ahead of an unexecuted use. In a million named ids, 79,000 collections and
44,000 frees sent ahead, it found neither.
