# Unfrozen layers never trained

`trainer/unfrozen_layer_never_trains` and `trainer/averager_skips_unfrozen_layer`: the parameters were chosen once, by
`requires_grad`.

Gradients are now taken for all that the optimizer holds. A parameter joins the rounds when it first requires a gradient, and
checkpoints remember that. Averaging all of them from the start would send frozen backbones and round their values. Coded,
overlapped and outer means have one fixed layout, so they raise. So does an optimizer that gains parameters.

Tests: `test_unfreezing.py`.
