"""The door process, which never imports PyTorch.

Process     `server` gives the `door` its sockets; `admin` and `monitoring` report on it
Streams     `lease`; `peers` and `parking` for transfers between sites, and `compressing` them
The link    `site_link` shares it by `link_shares`, at the `link_rate`. For a session that has it
            alone, `bursts` tells bulk from the rest, and the `pacer` evens it out
Executors   `pool` places sessions in the processes that `executors` starts; `accounts` add up
            what each researcher uses
"""
