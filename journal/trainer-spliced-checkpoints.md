# A checkpoint spliced the sites' parameters

`trainer/checkpoint_splices_sites_ema_teachers` read back a model that was never trained. Parameters were taken to be equal at
all sites between rounds, so each site sent a share of them. A frozen teacher differs, and so does any weight that `loss` writes to.

Nothing is assumed any more. Each site hashes each part (`digests.py`), and only parts with equal digests are fetched in shares.
That costs a pass over the state and a round trip for each file. Where parameters differ, every site sends all of its own.

Tests: `test_checkpoint_contents.py`.
