"""A site as a PyTorch device.

`backend` registers it. `autocast`, `composites` and `derivatives`, with `facades`, keep the CPU's
bits. `modules` adapts `Module.to`, and `libraries` a few functions of MONAI and TorchSurv.
"""
