# A stopped or frozen process held up the site

**How it showed.** `store/stopped_executor_holds_up_other_researchers`, `store/suspended_steward_command_hangs_the_site` and
`store/suspended_command_hangs_the_stop_switch`. It is finding 20 of the fault runs. The author found the forms below while reading.

**Cause.** Executors and commands take the locks of the audit log, the catalogue, the datasets and the shares, and waited without limit.
The first fix resumed the holder. That missed one that a cgroup has frozen, one in another container and an interpreter that is not named
"python", and it signalled other people's Python programs.

**Fix.** It has three parts, and no lock is ever broken, so no write can come late.

1. *Every wait ends.* A holder shows a pulse: a thread moves a read lock about in a far region of the locked file (`site/pulses.py`). A waiter
   that feels none for 15 s raises `OperationFailed`. A plain time limit would not do, since copying a segment holds its lock for hours. A
   holder that itself waits for such a lock stops its own pulse, so that a queue gives up together.
2. *The switches need no lock.* After 1.5 s without a pulse, `revoke`, `block` and `stop-releases` write a notice beside each copy of the
   catalogue (`catalogue/notices.py`). Readers lay notices over the state, and the next writer takes them in. The next command or start logs the act.
3. *Farpoint's own stopped processes are resumed* after half a second, and one that a debugger holds is killed. They are known by a memory
   file that `site/locks.py` opens, so no other program gets a signal. Nothing depends on this part but time.

**Test.** `tests/steward/test_stopped_holders.py`. It freezes with SIGSTOP and hides the process from the waiter. No cgroup was frozen.

**Cost.** A lock takes three more calls of `fcntl`, and a read of the catalogue lists each copy's folder. Holding or waiting uses a thread.

**Not built.** Saves and first releases still fail while a holder stays frozen. To pass it they would need an audit log and datasets whose
writes can be fenced, which SQLite does not offer. One process that does all the writes could itself be frozen.
