# A client with a large heap missed the 5 s for a cycle

**How it showed.** `tests/system/test_cleanup.py` missed its 5 s once under load, and `test_client_safety.py` took 4.65 s of its 5.

**Cause.** A cycle waited for two rounds of a second, then for a search of up to 2 million objects that had to fail, and only then
for the collection, whose time grows with the heap.

**Fix.** Rounds take half a second, unless every other one would collect in vain. The search gives up at 1 million objects.
`test_rounds_are_short_unless_collections_are_futile` in `tests/pointers/test_collector.py` shows it. Neither older test changed.

Seconds from the drop until the site had the memory back, in six drops each on a busy 32-core machine:

| Tracked objects | One collection | Before | After |
|---|---|---|---|
| 0.65 million (transformers, MONAI, kornia) | 0.6 | 0.9 to 3.1 | 1.2 to 2.0 |
| 5.7 million | 1.8 | 2.4 to 5.1 | 2.0 to 4.3 |
| 20.7 million | 5.7 | 6.5 to 12.1 | Not run |

**Cost.** Twice as many rounds of about 0.3 ms. A storage that only C++ holds brings a search after 0.5 s, where it took 1 s.

**Still open.** Where one collection alone takes about 4 s, the promise is missed. Python cannot collect a chosen set of objects,
and `gc.freeze` would hide the cycles through them. A collection of only what lay on a storage's last path needs references to those
objects, which plans would see. That has not been built. `tests/known_bugs/test_large_heaps.py` shows it.

**A second cause.** The same two tests failed again in whole runs under load, and passed alone. Once a process had had 50,000 pointers, as
the test before them does, every later collection first went through all objects' referents for hidden pointers. With a million
objects that made it 1.5 s in place of 0.6, for good. It is now done only while a storage from that time lives, or after a storage has
outlived a collection. `test_hidden_pointers_are_looked_for_only_while_some_may_live` shows it. The failures themselves were not reproduced.
That fix delayed a cycle through a hidden pointer that had since taken a new storage, by two rounds. Such a pointer is now tracked again at
once (`test_a_hidden_pointer_that_takes_a_new_storage_goes_with_its_cycle`).
