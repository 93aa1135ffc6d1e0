"""Ordinary PyTorch on scans that never leave their hospital."""
