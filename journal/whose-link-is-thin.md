# A fast site took its thin peer's link for its own

**How it showed.** `test_a_real_thin_link_is_named_once` failed in 6 of 12 runs, and in none of 6 at 9045a69. The Trainer blamed a site
with no cap, whose `link_sharers` was 32. No script showed it.

**Cause.** A site sees the queue of a thin peer, and took it for its own unless it had lately carried over 256 KiB at once. The
test's first mean is barely that. Since ed7729c a new stream starts with a small window and small chunks, and that proof often fails.

**Fix.** A site counts each party's delayed and prompt bytes. If one party often meets a queue that the others, with about as many
bytes, do not, the site does not call itself thin. Its rate, which already held back only that party, is as before.

**Test.** `test_a_queue_that_only_one_of_two_peers_meets_is_that_peers`. The older test is unchanged, and passed 16 times of 16.

**Left.** With two sites only, nothing tells whose queue it is. The fast site's `link_wait_s` still counts the peer's queue.
