"""What the researcher's `loss` and `forward` change besides the weights: counters, running means,
caches and generators. It is part of a run's state, so it goes back and resumes with the rest.

`holders` reads and writes one object, `search` finds those that the code can name, `tracking`
follows their changes, `portable` puts those in a checkpoint, and `of_run` joins the parts of a run.
"""
