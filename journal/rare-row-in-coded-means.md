# `average_bits` released the row of a rare class

**How it showed.** The known issues listed it, from a tester's `average_bits_releases_a_rare_row.py`.

**Cause.** The Trainer packs all gradients and cuts them into blocks. With fewer blocks than records in the table's gradient, the label put those records
along both axes. `groups.is_table_gradient` knew only one axis, so the error buffer took the gradient in as a small batch's, and became an aggregate some steps later.

**Fix.** A gradient that carries a table's mark keeps it along any number of axes. `tests/gate/test_census.py` shows it for 8, 4 and 1 bits, and for two sites.
Another 107 runs varied the bits, rounds, overlap, outer optimizer, model size and site of the rare class. Each was refused if it had a rare class, and left if it had none.

**Cost.** None was seen. Times were not measured.
