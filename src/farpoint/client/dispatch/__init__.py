"""Turns ATen calls into instructions.

`dispatch` chooses a handler by an overload's `traits`: `views`, `special` or `calls`, whose
outcomes `repeats/` repeats natively. `inference` caches the layouts that a `rehearsal` shows.
"""
