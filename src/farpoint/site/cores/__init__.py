"""How a site's cores are shared among researchers.

The operating system preempts a long kernel, since each session has a process. But it shares by
process, forgets what a sleeper left unused, and lets no unprivileged program raise a weight again.
So executors also queue for the cores between turns.

`table`       what the door and the executors tell each other
`allowances`  the door pays each researcher an equal share
`queue`       executors decide among themselves whose turn it is
"""
