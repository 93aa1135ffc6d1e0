"""What runs in a researcher's process. A call passes through these groups from top to bottom.

The public objects   `session`, `site`, `futures`; `pointer`, its `storage` and the `collector`
The device           `backend` registers it, and `devices` numbers the sites
The CPU's bits       `autocast`, `composites` and `derivatives`, with `facades`
Choosing a handler   `dispatch`, by an overload's `traits`: `views`, `special` or `calls`, whose
                     outcomes `repeats/` repeats natively
Result layouts       `inference`, which caches what a `rehearsal` shows
Plans                `plans/` records what is issued, and replays it
Sending              `issue`, the `courier`'s queue, then each site's `stream` on the `loop`

`pytorch` holds the private PyTorch names. `engine` with its `device_guard` adapts autograd,
`node_hooks` watches its hooks for plans, and `modules` adapts `Module.to`.
"""
