"""What runs in a researcher's process. A call passes through these groups from top to bottom.

`session`, `site`, `pointer`   the public objects; `devices` numbers the sites
`private`                      sums a `record_function` over a dataset that gives no pointer
`open_sessions`                keeps each session's `site_streams` until it is closed or abandoned
`device/`                      makes a site a PyTorch device that gives the CPU's bits
`dispatch/`                    turns each ATen call into an instruction and new pointers
`plans/`                       records what is issued, and replays it
`transport/`                   sends instructions and frees, and brings answers back

`pytorch` holds the private PyTorch names. `engine` adapts autograd.
"""
