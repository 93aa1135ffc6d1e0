# An urgent free waited for a reply, and `Close` for an upload

**How it showed.** `liveness/drop_waits_behind_fetch_and_upload` and `liveness/free_waits_for_unrelated_fetch`: a drop took 14 to
40 s on a thin link. `liveness/close_during_upload_frees_late`: `close` took a lease.

**Cause.** The client sent an urgent free only after hearing that its last use had run, and that word was behind a fetch. `Close`
was behind a window of chunks in the socket, and the client hung up after 2 s, which lost it.

**Fix.** An urgent free names the position of its last use, and the site applies it there. This changes the protocol. A `Close`
behind unacknowledged chunks is sent again on a fresh connection after 1 s, and the client waits for it while it hears the site.

A link that turned thin under a full window still held an urgent free for up to 19 s, in simulation. One that is behind over a chunk
for 0.9 s now takes a fresh connection, and is applied within 3.1 s of the drop. That connection starts from the least window: with
the usual 256 KiB the free was stuck again, and the client dialled for ever.

**Tests.** `tests/races/test_urgent_frees.py`, and `test_a_close_passes_an_upload_on_a_thin_link` in
`tests/system/test_prompt_frees.py`.

**Cost.** `close` may take up to 10 s on a link that is very thin or works only one way, where it took 2 s.
