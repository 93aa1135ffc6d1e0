# PyTorch's other tools failed after a connect, and named no cause

These had no script. `init_process_group` with no backend looked for one for the new device, so the default accelerator now stays
what it was. A site's failed factorisation is now a `LinAlgError` too. `torch.compile` traced the client's own handlers and failed
inside them, so those are now hidden from it, and a compiled function runs op by op.

The tracer records a convolution or a recurrent cell only by the calls inside it, which it did not see at a site. It failed, or under
`no_grad` missed the cell. A traced convolution now makes that inner call, and a cell is refused.

Tests: `test_plain_pytorch.py`, `test_kernel_paths.py`, `test_generators.py`. Backward on a local GPU after a connect is still
untried.
