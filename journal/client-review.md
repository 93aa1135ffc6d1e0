# Review of the client's fast paths and the transport

The question: can the tripwires, the native shortcuts, the collector's search, the new event loop or the importers' workers
give a wrong value, free early, miss a cleanup, hang, weaken TLS or crash a process? Plans were compared with the same
function undecorated. Times are from a busy 32-core AMD EPYC (Zen 5) virtual machine.

## Found and fixed

| Fault | Effect | Cure | Test, under `tests/` |
|---|---|---|---|
| Another thread changed something between a snapshot's walk and the arming of its probes | The old variant was replayed from then on | Values are noted as the walk reads them, and every watch is read again once armed | `plans/test_other_threads.py` |
| A thread took a gradient before its references were first counted | Later replays wrote over the tensor that it held | They are counted before any leaf has them | The same |
| A thread took a gradient after its references were checked, and before the replay was queued | That replay wrote over the tensor that it held | The check and the queueing are one C call. If it fails, the replay gets fresh gradients | The same, at every call and return of a replay |
| A gradient had an attribute or a weak reference | It outlived the next step | Both count as holding it | The same |
| Guards read every `.grad`, and PyTorch frees a gradient before it clears the field | A planned evaluation beside a training thread crashed the process within 8 s | A pointer's setter keeps the gradient until the field is clear | The same |
| Ids renewed after an assignment were not kept apart by session | A plan that stored another session's pointer computed with a wrong tensor | They are kept by stream | `plans/test_snapshots.py` |
| `detach_()` on a captured result, and `requires_grad_()` on a gradient, had no guard | A stale branch | Both are guarded | `plans/test_tripwires.py` |
| `fp.consult` took `(0.0,)` for `(-0.0,)`, and did not note an exception that the function caught | A stale branch. A list as the answer raised `TypeError` | Answers are compared exactly at every depth. Any other outcome runs op by op | `plans/test_consult.py` |
| A replay consulted the recorded method, and so its object, in place of a later one that the guards found alike | A stale branch | Only a module's function is replayed | `plans/test_consult.py` |
| Ctrl-C in an operation's first call could leave a Python context manager open | When that was finalized, the thread got the state of a dispatch: autograd stayed off | The guards are entered in C, and Ctrl-C is held while fake tensors run | `pointers/test_interrupts.py` |
| Ctrl-C could leave a recording's mode active | Every later plan ran op by op | The recording, or else the next call, pops it | The same |
| A handler of a signal other than `SIGINT` raised as autograd's engine started | 348 of 8,235 such exceptions leaked the pass's graph | Every Python handler is held there. None of 16,357 leaked | The same |
| A finalizer used a pointer as Python exited | PyTorch aborted, as it does for any wrapper subclass | `ObjectLost` | `system/test_client_safety.py` |
| A second Ctrl-C broke off the wait for an import's workers | The command never exited. An early Ctrl-C printed a traceback for each worker | It is held while workers start and stop | `importers/test_workers.py` |
| Each dial began at a name's first address | If that one dropped packets, the others were never tried | Dials take the addresses in turn | `wire/test_sockets.py` |
| A send error such as `ENOBUFS` left the socket unreadable, and dropped all later writes | An executor's pipe would have hung | Any send error ends the connection | The same |

A replay's least time went from 44 to 46 µs to 45 to 48, in three alternated runs. Clearing 160 gradients op by op went from
88 to 171 µs. A plan's replay clears none.

The crash over `.grad` and the lost autograd were not guessed. Both came from one program that ran a search, a trainer, a
monitor and a storm of interrupts at once, with a switch interval of 20 µs. We first blamed the monitor, since reading `.grad`
beside `zero_grad` crashes on the CPU too. But a plan does that reading where its function does not.

The leak after a signal needed no second thread, as we first thought. A native backtrace from the handler led to pybind11's search for a
Python method. That takes a reference to the current frame and then calls `str`, which runs pending handlers. If one raises, the
frame is never released.

## Ruled out

- **Keys that confuse two calls.** 5,152 calls gave the CPU's result or, where it raises, an error: 23 operations on four types
  with 28 numbers, each twice, among them `1`, `1.0`, `True`, both zeros, integers around 2^63, subclasses and NumPy's scalars.
- **The search and the shortcuts beside threads.** After the fixes, that program ran for 15 s under the debug allocator on
  PyTorch 2.11, 2.13 and 2.14, with about 2,000 searches and 2,000 interrupts each time, and had no error and no growing leak.
- **The patched method table** at exit, with a daemon thread in a backward pass, and after a fork.
- **Ctrl-C at every call of a replay** that assigns and makes gradients. The next call was right each time.
- **Shared TLS buffers.** Three connections kept every byte beside 4,000 other handshakes: cut short, sent 97 bytes at a time, with
  no certificate, with another authority's, and with TLS 1.2. Only the 131 valid ones reached the handler, and no descriptor was
  left. A wrong name is refused, and IPv6 works. By reading: a handler gets new bytes, so no view names a reused buffer.
- **The choice of summers.** Equal bits for four crowdings and four types, down to fewer elements than summers.
- **Imports.** 160 files of mixed types, byte orders, versions and orientations kept every value. A killed worker gives one error,
  and nothing is stored.

## Left open

- Installed with no C compiler, the device's guard is a Python object. A signal's handler that raises while a forward operation asks
  it for a stream aborts the process, and the site reclaims at the lease's end. A `ctypes` callback in the guard's `type` slot did not
  cure that, and `ctypes` cannot return a stream.
- Ctrl-C during an import waits for the files that are being read.
