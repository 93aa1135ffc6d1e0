# Simulation seeds 50214 and 50517 pass the hang limit (no fault of the system)

**How it showed.** A long run of seeds gave `Hang` for these two, in a `synchronize` with no fault under way. A developer looked into it.

**Cause.** Both draw two of the simulation's small limits together: values travel in pieces of 24 bytes, and a session's credit is 400 bytes, which is less than
one message is charged. So each piece waits for its own acknowledgement. A channel asks for one only when its window is busy or after 1 MiB, which the
simulation does not shrink, so it comes with the next beat, half a second later. A real credit is never under 64 KiB, and a real piece is 1 MiB.

| Seed | The wait, in simulated time | With each chunk acknowledged at once |
|---|---|---|
| 50214 | 64.6 s | 12.5 s |
| 50517 | 49.3 s | 7.5 s |

With the limit lifted, both pass every other check. The checker and the small limits are unchanged, so both still fail when they are run by number.
`tests/simulation/test_slow_seeds.py` runs them under the usual limit, with prompt acknowledgements.
