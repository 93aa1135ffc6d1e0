# Files from before a restore served a withdrawn record

**How it showed.** A tester's one-line report, reproduced by a developer. A site was restored whole, and a record was withdrawn. Files from before
the restore were then copied back, and the import or a save served that record.

**Cause.** Manifests and labels count withdrawals. After a restore, the same count means other withdrawals, and the same ids other appends.

**Fix.**

- Withdrawals are compared by id. Those that only the site's own returning manifest has are added to the entry, since its files may have
  replaced the site's, holes included. Refusing it would lose the neighbours that it had moved. A rehearsal's is refused.
- The catalogue notes the time of each withdrawal and append, with the counts before it. An import that replaces the entry's, was never
  attempted here and is older than a withdrawal waits for the steward. So does an append that would replace a confirmed one.
- An entry says if its save was found rather than committed. Such a save's label is held against what the import had at the save's time. If it
  claims more withdrawals, all of them count. If it holds later ids, any withdrawal of a later id takes it.

**Not chosen.** Holding every save against all withdrawn ids. A label on two datasets mixes their ids, so sound saves would be erased.

**Regressions,** which a tester of the store found and which were in no release. In `refused_import_kills_saves`, the saves of an import that
waited for the steward were erased as those of a replaced one. They now wait with it, unserved. In `found_save_over_erased`, a repeated withdrawal
made a save's ids look given out again. Only an append does that now. The first script also showed that a site's first start vouched
for the waiting import. Only a claim does that now.

In `first_saves`, withdrawing an appended record erased saves of 0.1.0 on two datasets. Migrated saves count as found, and one dataset's rows looked like
the other's appended ids. Labels of version 1 are now exempt, since that release had no appends and no withdrawals. In `other_records_cure`, the cure
for a refused append removed the only manifest that said where a withdrawal had moved its neighbours. The site now takes in its withdrawals
and those neighbours before it refuses, and sweeps no unnamed segment while a newer mark exists.

**Open.** A found save on two datasets is erased if it holds an id of the one that was withdrawn from the other, and one from 9045a69 that
counts a withdrawal is erased whole, even if the steward repeated exactly the withdrawals that the restore undid.
Earlier releases noted no times. Against their withdrawals, a returning save is only checked by id, if it rests on one dataset and is not
from 9045a69, and a returning overwrite is believed.
The withdrawals in a losing manifest of 9045a69 do not count, as in 0.3.0 (a tester's `hist`). It has no signature to tell it from a rehearsal's, and no batches
to tell its appended ids from the site's, so counting them could erase another patient's record.

**Tests.** `tests/steward/test_other_histories.py`, which follows each cure that an error names.

**Cost.** The catalogue gains the keys `steps/`, one for each withdrawal and append, and an optional field in entries. The format keeps its number.

**Another patient's record.** A last tester rolled an upgrade back, so that 9045a69 gave the same ids to two appends, and copied back a withdrawal of the first
(`rollback_ids.py`). It erased the second's record, which 0.3.0 had kept. Appends without a batch were taken for the same records. Where the generations show an
append on one side, such ids now count only up to the last one in a segment that both manifests name. The cost is that a withdrawal past that point is passed over,
as in 0.3.0. Test: `test_a_withdrawal_takes_no_other_record_that_got_its_id_without_a_batch`.
That rule first doubted every import of 9045a69, and so served a withdrawn record with no rollback at all (`served.py`). It now applies only while neither side has an append with
a batch (`test_a_withdrawal_counts_although_the_import_has_no_batch`). A rollback that is followed by such an append can therefore still erase the other record, and has an expected failure.

**Open.** The same tester repeated a withdrawal and copied back 19 saves of 9045a69, of which 16 were erased although none held the record (`kinds.py`). 0.3.0 kept them.
Their labels count rows after one withdrawal, and do not say which. Sparing them would serve a withdrawn record whenever the two withdrawals differ, so they are still
erased. No fix was built. The expected failure for a save on two datasets shows the same rule, and this form has none of its own.

A tester showed that cost: with two backups of 9045a69's appends, a withdrawal that 0.3.0 signed was passed over, as 0.3.0 does too (`moved.py`). It has an expected failure.
