"""A site as a PyTorch device.

`backend` and `registration` register it. `autocast`, `composites`, `derivatives` and `formulas`,
with `facades`, keep the CPU's bits. `modules` and `buffers` adapt `Module.to`, and `libraries` and
`cpu_branches` some code of other libraries.
"""
