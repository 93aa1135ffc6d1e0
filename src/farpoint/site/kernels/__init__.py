"""Checked calls of PyTorch's kernels: `kernels` and its parts, behind `argument_checks/`."""
