"""Readers, one for each file format. Each gives a `Scan` from the header alone."""
