# A cycle through a frozen object was never freed

`pointers/frozen_cycle_is_never_freed` kept its tensor, since a collection skips what `gc.freeze` has set aside. Each of the
client's collections now thaws first. They run only when a pointer cannot be found, or there are very many.

Test: `test_collector.py`. Cost: the program's freeze is undone by the first such collection.
