"""Turns held segments into replays. All of it runs on a session's loop, except `capture`.

A `trace` splits a stream's segment into an outline that repeats, and the ids, numbers and uploads
that do not. A `recording` learns which of those vary, and builds the `program` that its site
keeps. The `matcher` chooses between a replay and going op by op. `schedule` orders transfers,
and `novelty` sets apart calls that are never the same twice.
"""
