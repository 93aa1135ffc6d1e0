"""What a site with `device = "cuda"` does differently. Importing this starts nothing on a GPU.

A storage is on the host or on the GPU, wherever it was last needed. `kernels` says which calls run
on the GPU, `checks` refuses the values that would stop it, and `interpreter` moves the storages.
Only an executor's main thread gives the GPU work, all on one stream.
"""
