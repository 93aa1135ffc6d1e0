"""What runs in a hospital: one door process, its executor processes, and the steward's commands.

The door, which never imports PyTorch:

    Process       `server` gives the `door` its sockets; `admin` and `monitoring` report on it
    Streams       `lease`; `peers` and `parking` for transfers between sites
    Bulk          `bursts` tells it from the rest, and the `pacer` shares the line among it
    Executors     `pool` places sessions, and `orders` are the messages on its pipes

An executor, in the order in which an instruction passes:

    Process       `executor_process` gives the `executor` its `host`, and the `run_queue` clock
    A session     `session` runs the stream, with `arrivals`, `requests` and `replies`
    Plans         `plans` fuses calls into a `block`, for `compiler/`; a `binding` keeps its cells
    A call        `definitions`, then the `interpreter`, with `labels/` and the `generator`
    Its kernel    `kernels` and its parts, `kernel_*`, behind `argument_checks/`
    Memory        a session's `heap`, the site's `ledger` and the process's `allocator`
    Release       the `gate`, and the watch on `opened_datasets`

On disk, where several processes meet:

    Rules         `grants` and `audit`, each in a `database`; the `steward` changes them
    Data          `store/`; `shares` in the `share_folder`; `durable` has the file operations
"""
