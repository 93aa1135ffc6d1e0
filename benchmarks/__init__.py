"""Benchmarks. They use Farpoint's public names only, so they can time any commit."""
