"""Published architectures through one site, beside eager PyTorch and `torch.compile`."""
