# Appending, withdrawing and migrating without copying

## The problem

A new patient needed a new import, which ended every checkpoint. After `site delete`, raw records stayed in researchers'
saves. With both stores rolled back, a deleted dataset came back although `state` was current.

## Taking a record out

The options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Bounded segments, each rewritten without the record | A thousand scattered withdrawals rewrite everything. A migrated 200 GB file is one segment, so its first withdrawal needs a second copy |
| A key for each record, which is then forgotten | Every read pays a cipher, and an old `state` folder brings the key back |
| Punch holes, and list the bytes that remain as extents | Chosen |

So a segment is immutable except that blocks can become holes. Small records share a block, whose checksum cannot change
atomically with it, so the block's survivors move to a new segment first. Extents count bytes and not records, which
leaves room for records of differing shape. The manifest grows with the withdrawals and appends, and not with the size.

A withdrawal counts once the catalogue has its ids, and whoever next looks at the dataset makes the manifest follow. One
mechanism thus finishes an interrupted withdrawal and repeats it on disks that come back old. A repeated erasure raises the
generation by one, where real commits leave a gap. Otherwise an old copy that lacks an append would outrank the current disk
when that came back, and its segment would be removed as stale.

Two things could bring a record back, and both take the manifest's lock and ask it first: a reader that repairs a block which is
bad because it is being erased, and the copying of a whole segment to an empty disk.

## Why manifests stay in the folders

With the catalogue as the only truth, files that it does not name are garbage. A steward who removed a damaged catalogue would
then lose 200 GB at the next start. So the highest generation among the folders' marks and the catalogue's entry wins, and
either can be rebuilt from the other. It costs one catalogue commit a save.

## Ids and revisions

Ids only grow, and rows are in id order. So an earlier revision is a prefix of today's rows unless one of its records has gone,
and its name needs only two counts. No history of manifests is kept. Labels go on holding row numbers, with the number of
withdrawals that their source had seen. Ids in labels would have cost a tuple of 2 million at every open after the first withdrawal.
That [proved wrong](older-aggregate-took-new-values.md), and labels now hold ids.

Saves are erased field by field, so weights that were saved beside a batch stay. A save that commits during the purge checks
itself afterwards, so one of the two sees the other with no lock between them.

## Weights that outlive their import

A grant covers one import, so at first an aggregate that was saved from a deleted or replaced one stayed on disk and could
never be opened. Keeping a hidden grant for each old import would have let releases go on after `site delete`, which is
documented to end them, and `site revoke` would have had to find them all. Instead a saved aggregate is relabelled, when it is
opened, to the import that the name's grant covers now. It holds no rows, so nothing can be miscounted. A deleted name can be
granted again for this alone. Live values of the old import still fail: they may have been computed after the steward's act.

## Migration

A format 1 data file is already a segment that lacks its table of checksums, so the table is appended and the file is linked.
The new checksums come only from a part that matches its old one. A part that is bad in every copy gets checksums that nothing
has, or the migration would bless the damage. The generation is kept, so a format 1 backup that returns later is just an old disk.

## What the fault run found

With no file allowed to grow, a deletion removed its files, failed to write the catalogue, and reported a plain failure. The
checker saw a refused delete that had happened. Such errors now say that the write is done but not confirmed. The same run showed
listings failing because a full disk could not take the repair of a manifest. They now go on if the catalogue has that generation.

## What it does not do

- A withdrawal needs room for a manifest and a few blocks. On a full disk it counts at once, and the dataset cannot be opened until it is finished.
