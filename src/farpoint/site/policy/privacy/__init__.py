"""What makes a sum over records private. `executor/sums.py` takes a sum through these.

records     a dataset that is open for sums only
admission   whether a sum may run, and its charge
clipping    bounds what one record adds
noise       hides that much, from a cipher under a key of the sum's own
padding     hides how long the records took
overruns    bounds how often that can fail
"""
