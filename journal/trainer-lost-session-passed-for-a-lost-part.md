# A lost session passed for a lost checkpoint

A tester's fault run found it, with `find_false_lost_part`. An executor crashed while a Trainer opened its checkpoint at the sites, and the error
advised starting afresh although the part was whole. Every `ObjectLost` had been taken for the save's.

The Trainer now asks the site for its catalogue first, which raises the session's own error.

Test: `test_a_site_that_is_lost_while_its_part_is_opened_has_not_lost_it`.
