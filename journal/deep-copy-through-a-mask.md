# A deep copy that met a `bool` view first changed its base's bytes

A tester of the core found it, with `find_deepcopy_bool`: `deepcopy([x.view(torch.bool), x])` gave an `x` of zeros and ones. The storage is cloned in the type of the
first view that is met, and a clone of `bool` makes each byte 0 or 1. It is now copied again as bytes when a view of another type follows. An ordinary mask is
copied as before, so its label is too. The test is in `tests/pointers/test_moves.py`.
