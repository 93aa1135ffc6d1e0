"""A site's memory: the quota's `ledger`, each process's `allocator`, and `shares`."""
