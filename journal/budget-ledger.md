# The ledger of privacy budgets

## What spending is kept under

A grant can be revoked and given again, and an import gets a new version each time. Spending kept on either
would be reset by routine acts, such as importing this month's scans again. So it is kept under the
dataset's name and the researcher's, apart from the grant, and nothing removes it. A new dataset that reuses
a deleted one's name inherits its spending. That errs on the safe side, and a larger ε cures it.

## A pass is the block

The plan was for each executor to reserve several passes ahead, as the audit log does with releases. It was
not built. A block that one executor holds is missing from another, so a run planned to spend exactly ε = 8
would fail after an earlier session, and the budget on show would be wrong by the blocks in hand. And it
would gain little: a pass is already paid for once, ahead of all its sums, and that takes 0.9 ms on a disk
thread (`python -m benchmarks.catalogue calls`). A crash forfeits the rest of the pass. Only full batches
pay at every step. On a consensus store or a slow disk this may need another look.

## Whole numbers

In floating point, a cost below 1e-16 of the total would add nothing. Costs are kept as whole multiples of
2⁻⁶⁴, rounded up. The limit has a slack of one part in 10¹², so that seven sevenths of a budget fit.

## The cap

"Ten such budgets" could mean ten of the largest that was granted. Then one generous grant would raise what
everyone can pool tenfold, unnoticed. So the cap is ten default budgets. A grant above it would then promise
what the cap refuses, so it raises the cap to fit that one budget, on the record.

## Granting again

A new grant used to replace the old, so extending one reset `min_records` from 25 to 10. Keeping everything
that is left out has the opposite trap: a bare `site grant`, which is how a steward asks for the default,
would leave an aggregates grant in force. So a command that names only an expiry or `min_records` keeps the
kind of grant, and any other without `--release` gives the private one.
