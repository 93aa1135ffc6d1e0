# What was taken from prior art, and what was not

The problem: remote tensor pointers have been built many times, and the systems failed in the same
few places: frees that race with uses, leases that starve, reconnections that repeat work, and
recorded plans that freeze host values. Their issue trackers gave 26 such races before any code was
written. Each has a test named for it (`tests/races`, `tests/plans`).

| From | Taken | Changed, and why |
|---|---|---|
| Monarch | The client picks ids and knows every shape. An error is a value that poisons results and aliases. | Monarch tracks aliases between tensors. Here an id names a storage, so there are no aliases to track (`storage-ids.md`). |
| TensorFlow remote eager | One pipelined stream; a context id that exposes a restart. | There, one failure fails the rest of the stream, and restart and expiry share a message. Here unrelated work goes on, and the errors differ. |
| Java RMI, ZooKeeper | One lease for a holder, not for each object. Expiry is final. Only the newest connection is served. | A renewal echoes the site's stamp, so no clocks are compared and a buffered renewal is worthless. |
| Ray Client | Numbered messages, kept until acknowledged, for resuming. Finalizers only enqueue. | The finalizer is a weak reference whose callback is `deque.append`, so no Python runs in it and Ctrl-C cannot lose a free. |
| Dask | One entrance to the state, and races written as event sequences. | No content-hash keys: an id is never reused. |
| Cap'n Proto | The caller names results, so calls pipeline. | One path for each object, so no embargoes. A transfer has a place in both streams. |
| PyTorch RRef | The lesson that unordered delivery costs a handshake for each copy. | Frees ride in the ordered stream and need none. |
| NVFlare | Write, sync, rename, sync the folder, and only then acknowledge. | Several copies with repair (`store.md`). |
| PySyft 0.2 | What to avoid: pickle on the wire, objects readable by id, a blind resend. | Typed messages, ids scoped to a session, and a gate at the site. |

Not taken: recomputing lost objects from lineage (Ray, Dask), since in-place training has no short
lineage; and a coordinator, since one site's failure should touch only its own users.
