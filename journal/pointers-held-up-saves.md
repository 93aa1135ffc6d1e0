# A save that was held up by its uploads undid a later one

Found by a tester of the core, with `core-late_save_undoes_later_one.py`. A save of 200 MB over a slow link, or a session's first
call over a cut one, replaced a save that was issued and acknowledged 4 s later.

`Site.save` read the clock after its uploads and after the stream's first round trip, so the site took it for the later call. `save`
and `delete` now read it on entry, with the site's lead if that is known by then.

Test: `tests/pointers/test_save_order.py`. It costs nothing.
