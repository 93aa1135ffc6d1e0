"""An executor process, in the order in which an instruction passes.

Process     the `fork_server` does its `warm_up`, and forks each `process`, which gives the
            `executor` its `host`, a `processor_clock` and a `doorbell`; the `keeper`, forked
            too, recovers and scrubs the disks
A session   `session` runs the stream, with `arrivals`, `requests`, `replies`, `urgent_frees`
            and a `meter`
Plans       `plans` have a `program`, whose blocks `fusing` makes within the `compile_budget`;
            a `binding` keeps a block's cells, and `frugal` replays near the quota
A call      `definitions`, then the `interpreter`, with the `generator` and a `workspace`
A sum       `sums` takes a `record_function` through its `summation`, for the private grant
Objects     a session's `heap`, less what `revocations` and `withdrawn_values` take, and
            the `failed_ids` that it has no room for
Datasets    `opened_datasets` get their bytes through `disk_reads`, started early by `read_ahead`;
            `conversions` stand in for copies that fit nowhere, and both use `lending`
"""
