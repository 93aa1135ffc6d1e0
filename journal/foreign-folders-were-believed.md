# Another site's disk replaced this site's data

**How it showed.** `store/cure_for_another_sites_disk_destroys_the_import`, `store/cure_for_catalogues_changed_apart_deletes_the_import`
and `store/two_sites_share_a_store_unnoticed`.

**Cause.** Only its catalogue said whose a folder was, and the documented cure took that away. The highest generation then won.

**Fix.** Each folder has a stamp with the site's name (`site/folders.py`). A store without a catalogue is refused if it outranks another
store on any dataset. The cure now moves the whole folder away, and `site claim` vouches for one that is right.

Following the cure on a stopped site showed one more form. A copy of the site on which only commands had run started no epoch, so it
passed for the site's own future. The catalogue now notes the machine and the place of `state`, and a change of either starts one.

**Tests.** `tests/steward/test_folders.py`. `tests/steward/test_cures.py` follows each cure of the guide on a running site and a stopped one.
