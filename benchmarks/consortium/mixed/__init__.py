"""A realistic mix of jobs at full load. `python -m benchmarks.consortium mixed --help`."""
