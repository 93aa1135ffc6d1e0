# A running site left a new or slow store without the catalogue

**How it showed.** A tester of the operator's tools, in `new_disk_lacks_catalogue` and `slow_disk_stays_behind`. When the other folders were lost
later, revocations, blocks and spending were undone.

**Cause.** Only a writer brought a copy up to date, and a quiet site has none.

**Fix.** The keeper does it for a copy that has stayed at the same old commit for two looks, which are 2 seconds apart.

**Regression,** which a tester found in `spread_eats_reserve` and which was in no release. While a copy could not be written, the keeper committed at
every look. On a full disk that used up the reserve, and revocations then failed. It now commits only if a copy did catch up.

**Tests.** `test_a_running_site_gives_a_new_disk_the_catalogue` and `test_an_idle_site_commits_nothing_while_a_copy_cannot_catch_up`.
