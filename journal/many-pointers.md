# Four million pointers, and sessions that nobody holds

Figures are from a 32-core virtual machine under other load, where a full collection with no pointers took 0.26 s.

## The problem

Each second the client [searches](collector.md) for every storage, holding the interpreter. At a million that takes longer
than a second, so the program nearly stopped. Making three million had not finished after 8 minutes. Promise 4 rules out
searching less often, or for a sample.

## Options

| With 2 million pointers | A full collection |
|---|---|
| As they are: a tensor, its dictionary, a tuple and a storage each | 2.5 to 2.7 s |
| With the last three untracked | 1.1 to 1.2 s |
| With all four untracked (chosen, 2c75d76) | 0.40 to 0.48 s |

Not built: `gc.freeze`, which would keep a dropped cycle for ever; searching in a forked child, which copies the heap and
still takes too long; and proving that a long list is unchanged, which helps one shape of program only.

A pointer with no attribute or hook cannot be part of a cycle, so the collector need not see it. Above 50,000 storages
the client untracks such pointers, at about 1 µs each, and collects every 2 s.

| Live pointers | Making one, µs | Round trip, median | Longest pause | A dropped cycle goes in |
|---|---|---|---|---|
| None | | 7.9 ms | 25 ms | 2.2 s |
| 30,000 | 23 | 7.8 ms | 0.30 s | 1.2 s |
| 1,000,000 | 21 | 8.4 ms | 0.46 s | 0.8 s |
| 3,990,000 | 21 | 7.5 ms | 0.66 s | 1.9 s |

Each round trip includes a sleep of 5 ms. At the largest size the pauses cost 27% of the round trips in 5 s. Dropping all
those pointers at once takes Python 7.6 s, and the site had freed the last 0.3 s later.

## Traps

- A pointer may get an attribute later. A `__setattr__` would tell us, but the native module sets an attribute at every
  operation, and must run no Python there. CPython tracks a dictionary again when it is given a container, so each round
  looks for such a dictionary with no tracked owner. Python 3.14 tracks all dictionaries, so there nothing is untracked.
- Python runs a full collection when a quarter more objects are tracked than after the last. Untracked objects do not count,
  so it would collect every 20,000 pointers or so. Its threshold is set aside meanwhile.
- `gc.get_objects` holds other threads' unfinished tuples, so the list is made and filtered in one chain of C calls.
  The first chain used `itertools.tee`, whose own buffer was among the objects. That made a cycle which kept them all, and
  another thread got a `SystemError`. No test of the collector showed it. Running the pointers' and the plans' tests with the
  threshold at zero did.

## Closing a session

A finalizer on `Session` would close too early: programs keep only a site, a pointer, a future or a device. The process now
keeps the streams, and the user's objects share a handle that it holds weakly. A `torch.device` takes no weak reference, so
the references to `site.device` are counted. A device that was rebuilt from its name cannot be seen.
