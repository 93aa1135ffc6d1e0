# A mended disk carried out a write that had failed

**How it showed.** A tester of the operator's tools, in `operator-mended_disk_carries_out_a_failed_write`. A disk failed just after it took
the mark of a deletion, an overwrite or a save. The site went on without that disk, and when it came back the write ran: a live import was
deleted from every store, or a withdrawn record returned.

**Cause.** A start believes the site's own marks beyond the catalogue, since a crash leaves such. Nothing recorded that the site had
meanwhile answered without this one.

**Fix.** A commit notes its generation and segment in the catalogue first. Whoever then finds no such mark records it as
abandoned, before answering. Those files are removed whenever they appear. A later entry outranks them anyway, and drops the note.
A deletion must write nothing before it frees its files, for the sake of full disks. It removes nothing until every store has its mark, so
one that some store lacks, and that has removed nothing, is dropped.

**Test.** `test_a_mended_disk_never_carries_out_a_write_that_failed`, in `tests/steward/test_missing_store.py`.

**Not chosen.** A floor for every entry at each start would refuse a backup that is newer than a restored catalogue.

**Cost.** One more commit of the catalogue for each save, import and append. Such a manifest that an earlier release left is still believed.
