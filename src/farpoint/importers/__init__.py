"""Readers that turn a hospital's files into a protected dataset. Only numbers are copied."""
