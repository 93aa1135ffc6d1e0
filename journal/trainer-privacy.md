# The Trainer under the private grant

A budget is the one thing in training that cannot be recomputed. That decided most of the design.

## Resuming without overspending

The site stops a researcher at the grant's ε, but a run with a smaller `epsilon` must stop itself. A crash
loses steps whose noised sums were already released, and taking them again costs again.

| Option | Verdict |
|---|---|
| Count the steps in the checkpoint | Forgets everything since the checkpoint, at each crash |
| Read the site's ledger on resuming | Charges the run for the researcher's other work |
| **Write each pass's cost to the checkpoint before the pass** | A crash forfeits one pass at most. It costs a checkpoint and a wait for each pass |

After a forfeit, the run could end early or raise its noise. Ending early would cut a schedule short and
make `fit(steps)` fail, so the remaining passes share what is left. Only an interrupted last pass cannot
be made up for.

The budget is read before each pass, although the site would refuse by itself. A refusal in the middle of a
step leaves the sites' weights poisoned or unequal, and the researcher would have paid for nothing. For the
same reason, too many steps are refused at once and not when they are reached, and a private run never
issues a step ahead of a `report`.

## Evaluation and losses

A run at ε = 8 would leave nothing of the default budget to evaluate with. A tenth of its cost is
therefore set aside, which raises the noise of training by 5%.

Training losses are not released. Given 1% of the clip's square and a bound of 10, a loss over 400 records
would have noise of about 0.9 at 30 passes, by calculation, which is as large as the loss.

The site adds zero for a record that fails, so a broken metric would read as a low score. Each record
therefore also adds a flag, which raises the noise of one number by 12%. A count of flags that falls
short by six deviations is an error.

## Losses across records

On a batch of one, a Cox loss is zero and class weights cancel, with no error. Comparing a batch's loss
with the mean of its records' losses would refuse every model with dropout. The Trainer instead checks
that L(a, b) + L(c, d) = L(a, d) + L(c, b) for four groups of made-up records, with the same seed each
time. Every record keeps its place in the batch, and so its random draws.

## Digits

The settings of the benchmark came from a grid in plain PyTorch on one split, with the same clipping and
noise: 20 or 50 full-batch passes, Adam or SGD at five rates, 32 or 64 hidden units, and two scales of the
input. All of the six best had 50 passes, and gave 95.2 to 96.1% at one site and 94.5 to 94.9% at four.
The chosen setting gave 94.7% there at four sites. On five new splits and real sites it gives what
[the manual](../docs/trainer.md#private-training) states, 0.8 points less, so choosing on one split had
flattered it. The grid's own privacy cost is not counted, since digits are public.
