# Running `withdraw --row` again erased the next patient

**How it showed.** `withdrawals/withdraw_row_again_erases_another_patient`: the guide says to run an interrupted command again.

**Cause.** Later rows move up after a withdrawal, so the same command meant another patient.

**Fix.** `--row` is gone. Names and ids never change. Tying it to a revision would have kept a third way to say the same thing.

**Tests.** `test_the_command_withdraws_by_name_or_id` in `tests/store/test_withdrawal.py`. The script now passes because the
option is refused, so `tests/steward/test_killed_commands.py` kills and repeats withdrawals by name and by id.
