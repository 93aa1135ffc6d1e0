# A failed private sum left the generator where it was

**How it showed.** A tester of the core found it, with `failed_sum_shifts_generator`. A sum with dropout failed on a poisoned operand. The next
`torch.rand` at that site gave other numbers than the unbroken program's, with no error.

**Cause.** A sum takes its seeds late in its preparation, and a failure before that poisoned only the result.

**Fix.** It poisons the generator too, if its function draws. A failure after the draw leaves the generator right, so it is left alone.

**Test.** `test_a_sum_that_fails_before_it_draws_poisons_the_generator`.

**Cost.** After such a sum is refused, the site's generator must be seeded again, as after any failed draw.
