"""What a site with `device = "cuda"` does differently. Importing this starts nothing on a GPU.

Uploads, arrivals and shares reach the heap on the host, and `interpreter` moves each to the GPU at
its first use. Datasets stay mapped on the host. `kernels` runs one call, `checks` refuses the
values that would stop the GPU, and `graphs` replays blocks, on memory that `scratch` keeps.
Only `device` calls CUDA, and only on an executor's main thread.
"""
