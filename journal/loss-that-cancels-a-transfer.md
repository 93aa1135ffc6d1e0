# A `with` block and a mark hid a loss that had cancelled a transfer

**How it showed.** A tester of the core found it with `core-with_block_hides_lost_transfer.py`.

**Cause.** The lost site had run its `Send`, so its loss counted as idle. The receiver's poison had the same origin, and was not reported.

**Fix.** A site reports a loss that cancels one of its receives, with the loss's origin. The client then no longer counts it as idle, but
does not raise it again if it has been seen. A mark looks for unseen losses again when it completes.

**Test.** `tests/races/test_lost_transfers.py`. The script still exits 1: it reads the mark's error, which now is the loss and so counts as
seen, and then expects the block to raise it too. The tests ask the mark and the block apart.

**A second tester** found, with `mark_succeeds_over_lost_transfer`, that a pending mark still succeeded if another call had seen the loss first. It now
fails either way (`test_a_pending_mark_fails_although_another_call_has_seen_the_loss`).
