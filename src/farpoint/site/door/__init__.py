"""The door process, which never imports PyTorch.

Process     `server` gives the `door` its sockets; `admin` and `monitoring` report on it
Streams     `lease`; `peers` and `parking` for transfers between sites
Bulk        `bursts` tells it from the rest, and the `pacer` shares the line among it
Executors   `pool` places sessions
"""
