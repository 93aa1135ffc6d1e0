# `withdraw` returned while a private sum's processes held the records

**How it showed.** By the store's author, while reading. A test then found the worker alive after `withdraw` and `delete`.

**Fix.** A sum's process locks a byte for each of its dataset's records before it reads any. An erasure waits until no byte is locked of a
withdrawn record or of another version. Sums over other datasets do not hold it up.

**Failed try.** With read locks alone, a stopped process was not resumed, and the command failed after 32 s. It now takes a write lock too.

**Test.** `test_it_has_ended_when_an_erasure_of_its_records_returns`.
