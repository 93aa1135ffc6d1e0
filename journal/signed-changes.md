# A restart believed another site's files

**How it showed.** By reading, as other forms of `store/cure_for_another_sites_disk_destroys_the_import` and
`store/two_sites_share_a_store_unnoticed`. A copy of another site's backup, or of a rehearsal's, was cut short before its stamp and
catalogue came. The next start served its datasets, and let them replace or delete ours. Files in format 1 needed no restart.

**Cause.** A start believed every mark that was newer than the catalogue, since a commit that was cut short leaves one.

**Fix.** A manifest, and a deletion's name, carry a hash of the site's name and of where `state` is. The catalogue keeps each such
signature that the site has had, so a move changes nothing. A newer mark is believed only if it has one of them, if it has none and the first start
with this release found it, or if it was there when the steward claimed its store. The error names the file.

**Failed try.** That alone refused a site's own data of release 0.1 if it came after a first start on empty stores, as in
`store/read_error_in_migration_destroys_the_dataset`. Such a site takes unsigned datasets under new names until it has one of its own.

**Test.** `tests/steward/test_copying_in.py`, and `remove_another_sites_files` in `tests/steward/test_cures.py`.

**Cost.** A backup of an earlier release that is newer than the catalogue needs `site claim`. No commit has a further sync.

**The first start.** Earlier releases signed nothing, so it believed unsigned files that had been copied in before it. The author found that
while reading. Release 0.1 has no catalogue, but both have an audit log. Such a change is now believed (`store/_unsigned.py`) if:

- it is of the version that the catalogue has;
- the log has a write of that name from that time or later, or has the name and no store holds an earlier version; or
- it is in each of two or more stores, and does not replace an import that the log shows.

Any other is refused like a signed stranger's, and stays where it is. Setting it aside was not chosen, since no withdrawal would reach it.
A log that is old or unreadable can cost one `site claim`.

**Open.** Some cases have no witness: a site whose log shows no dataset, and a new name or a save that was copied into every store. A new
name has no grant.
