"""The whole consortium at once: `python -m benchmarks.consortium --help`."""
