# A held-up save replaced one that was issued seconds later

**How it showed.** A tester of the core found it, with `late_save_undoes_later_one`. A save of a 200 MB CPU tensor at 100 Mbit/s, with no fault, replaced
a save that another session had issued and had acknowledged 4 s later. So did a session's first save behind a cut.

**Cause.** The client noted [when its call began](write-order.md) only after it had waited for its upload and for the connection. By reading, the
site also let each write move that time back by half a second, with no limit.

**Fix.** The time is taken before any wait. The site keeps the latest time of all a name's writes.

**Tests.** The last three in `tests/races/test_writes.py`, and `tests/pointers/test_save_order.py`.

**Cost.** Such a save now raises `OperationFailed`, as the promise says.
