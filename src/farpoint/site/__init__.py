"""What runs in a hospital: one door process, its executor processes, and the steward's commands.

`door/`      connections, leases and routing; it never imports PyTorch
`executor/`  runs sessions; `orders` are the messages between it and the door
`cores/`     each researcher's share of the cores; `children` starts helper processes
`kernels/`   checked calls of PyTorch's kernels, and `compiler/` for runs of them
`policy/`    what may leave the site
`catalogue/` the one record of what the site holds and allows, mirrored to every folder
`folders`    whether `state` and the stores are this site's
`locks`      waiting for the locks that processes share
`memory/`    quotas, allocation and shared objects
`store/`     datasets and saves on disk; `durable` has the file operations
"""
