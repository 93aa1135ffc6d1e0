"""Replays a call without running its Python, if all that the call can depend on is known.

That is so when every piece of code that ran, and every value that it could load, is in the
`closed_set`. The code is then a pure function of its arguments and of a `snapshot` of that state.

    Which code ran      `tracer`, and `bytecode` for what that code can load
    What it can reach   a `walk` takes it whole; `guards` and `tripwires` show it unchanged
    What may vary       `arguments`, `gradients`, `optimizers`; `passing` follows CPU tensors
    Learning            an `observation` of a real call; two that agree give a `case`, with its
                        `results` and `scalars`
    Choosing            `skipper`

`NotClosed` is never an error for the user: the call is left to matching.
"""
