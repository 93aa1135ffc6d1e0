# Stopped executors, stalled logs, and what a loss is called

## A stopped executor

The door renewed the leases of an executor that had got `SIGSTOP`, so its users waited for ever. A limit on a request's
time would also end long kernels.

| Sign of life | Why it is not enough alone |
|---|---|
| A pulse from the thread that stands in during kernels | It needs the interpreter and the executor's lock, which building a large plan holds. A crowded machine may not run it |
| The process uses a core, or waits for one | An executor that waits for a slow disk or a convolution's trial uses none |

The door takes either, and kills an executor that shows neither for a lease. A shorter time would break the promise that a
pause of 25 s loses nothing. It counts only the time that it has run itself, so pausing a whole site kills nothing. It tells
the clients before the process is gone, since one that is stuck on a disk may not die. A kernel that sleeps for ever still
has a pulse, and is not noticed.

## A stalled log

With standard error on a pipe that nobody read, the door blocked in `logging` and every lease ran out. A queue in the logging
handler would miss warnings, MKL's complaints and the executors. `O_NONBLOCK` would change the descriptor for the parent too,
and cut lines. So the door puts a pipe of its own on descriptor 2 before it starts any child. One thread always drains that, and
another writes. If the door is killed, the lines still in its queue are lost.

## One error of several kinds

A crashed site gave `SiteUnreachable`, `ObjectLost` or both of `SiteUnreachable` and `LeaseExpired`, by who noticed first, and the
last had an undocumented name. Making `SiteUnreachable` a kind of `ObjectLost` would have called a wrong address a loss, and would
have missed a session that ends on a limit or a block. So a failure carries further kinds, and the class is made when it is raised.

A caller ticks four times a second, so a long gap between ticks is its own freeze. It is blamed from 25 s, and mentioned from 2 s.
