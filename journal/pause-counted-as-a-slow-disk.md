# A process's own pause counted as its disk's

**How it showed.** A one-line report, reproduced by a developer with a wait that ends unanswered. A sound disk was left behind.

**Cause.** `stalls` waited for its thread once, for a second, and a pause of both used that up.

**Fix.** It waits ten times for a tenth, so a pause uses up one.

**Test.** `tests/catalogue/test_pauses.py`.
