# Finding pointers in cycles without stopping the client

Figures are from a 32-core AMD EPYC (Zen 5) virtual machine that other work kept busy.

## The problem

A pointer dropped in a reference cycle must go within 5 s, so the client ran `gc.collect()` every 2 s. With PyTorch
and Dynamo loaded that visits 320,000 objects, and holds the interpreter for 150 ms. It was 3 ms of the client's 3.9 ms
a step at 80 ms, and it made the 99th-percentile step four times the median. Nearly always it found nothing.

## Options

| Design | Each time | With 3 million more objects | Verdict |
|---|---|---|---|
| A full collection | 151 ms | 356 ms | Now the fallback |
| `gc.freeze()` | Nothing for old objects | Grows with those made later | A cycle through a model made before `connect` would never go |
| Hide only what belongs to libraries | Not built | | Modules, classes, functions, descriptors, and their dictionaries and tuples are 54% of the objects. The other 148,000 would still take about 70 ms, and Python cannot freeze a chosen set |
| Find every storage from the roots, breadth first | 1.9 ms | 1.8 ms | Used for storages that have moved |
| The same, along the paths of last time | 0.26 ms | 0.22 ms | Used once a second |

The last two are for the reference step at 4 sites, with 332 storages. Library code and containers of over 1,024 items
are searched last, which is why the user's own objects cost nothing unless they lead to a pointer.

## Why it is sound

A storage that is reached from a running frame or a module is no garbage, so no collection could free it. Any other
storage may be garbage. One that is missed in two rounds running brings a full collection, so at most 2 s after the
drop, as before. Temporaries never live that long. Every way in which the search can be incomplete therefore costs
time and never the promise: an iterator on a frame's stack, a pointer that only C++ holds, the limit of 2 million
objects, a refused `sys._current_frames`, a missing native module. A failing wide search takes 77 ms, or 250 ms at the
limit, so after a failure up to 16 of them are skipped.

It does not touch `gc.freeze` or `gc.disable`.

## Why it is in C

- A running frame shows the collector none of its variables. Before Python 3.13 `f_locals` copies them into a dictionary
  that keeps them alive, and that the user may be holding as `locals()`. So the search reads the frame's array. Its place
  is private but the same in 3.11 to 3.13, and is tried on a known variable at import.
- A search in Python holds references while other threads run. Plans count the references to gradients, and a baseline
  taken at such a moment would later hide a real one. That also rules out a search that yields the interpreter.

## Two crashes

Both were found by other loads within minutes, and by none of the first tests.

- The set of wanted keys is itself reachable, from the collector's frame. The search queued a key, struck it off, which
  freed it, and then visited it. The keys now live until the search ends.
- The first version followed `.grad`, which PyTorch hides from the collector. We assumed that holding the interpreter made
  that safe. But `p.grad = None` frees the tensor, and lets go of the interpreter, before it clears the field. Reading it
  then corrupted the heap. The search now follows only what the collector does, through tracked objects.

So an idle model's gradients, if no plan made them, cost a collection every 2 s as before. A pointer's own setter for `grad`
closes that window ([client-review.md](client-review.md)), but not for code that calls the base class's.

`tests/pointers/test_search_stress.py` searches without a pause beside threads, generators, coroutines, exceptions and
backward passes, under the debug allocator. It has passed on 3.11, 3.12 and 3.13.

## The rest of the tail

With no collections the figure at 20 ms was still 1.7. In a trace, every gap above 1.2 times the median had a burst of
14 to 46 replays in it: credit returns half a window at a time. The I/O thread gives up the interpreter at each system call,
and then waits up to 5 ms to get it back.

| Option | Verdict |
|---|---|
| Return credit in smaller parts | Not built: twice the wake-ups and batches at full load |
| `sys.setswitchinterval` | Not built: it is the whole process's, and each of a dozen calls would still wait |
| Every 0.4 ms of a burst, wait for the other two threads if they have work | Chosen. It costs nothing when nothing has arrived, and stops 0.1 s after the last wait, when the client is the limit |

`python -m benchmarks.researcher averaging`, three runs each, alternated:

| | 99th percentile over median, 20 ms | At 80 ms | Client's ms a step, 20 ms | At 80 ms |
|---|---|---|---|---|
| Collecting every 2 s | 1.67, 2.51, 1.72 | 3.96, 4.50, 3.92 | 1.29, 1.68, 1.70 | 3.85, 4.12, 3.86 |
| Searching | 1.45, 1.40, 1.76 | Not run | 0.55, 0.52, 0.72 | Not run |
| Searching and giving way | 1.13, 1.12, 1.17 | 1.92, 1.05, 1.21 | 0.47, 0.53, 0.68 | 0.73, 0.70, 0.82 |

The 1.92 was not explained. Its CPU shows that no regular collections ran, and other programs shared the cores.

Two thirds of what the client still spends is the I/O thread, which wakes with cold caches for each of the four answers
to a step's mark. Its profile is flat.

## A process with many libraries

With transformers, MONAI and a few others loaded, Python tracks 690,000 objects. The wide search then took 0.6 s and the collection 0.8 s, both after
two rounds of a second. A cycle's memory was back after 4.0 s on a quiet machine, and the 5 s test failed twice at a load of 45 or more. The second round now
follows within 0.3 s when a storage that was found last time has left its path. Storages that were never found still get a full second, so a step's intermediates bring no search.
