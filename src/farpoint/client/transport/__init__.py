"""Carries instructions to the sites, and answers back.

`issue` puts them in the `courier`'s queue, for each site's `stream` on the `loop`. Answers are
`futures`. A `storage` queues its free when it is dropped, or when the `collector` finds it.
"""
