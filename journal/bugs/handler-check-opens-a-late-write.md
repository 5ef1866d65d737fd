# The check of the fault handler let a stopped receiver write late

**Status:** fixed. It was in no release.

**Found by** `test_nothing_lands_once_the_write_has_failed`, in two of its six cases, in the second run of the gate that had it.

**How it showed.** One of twelve stopped receivers changed its pool after the write had failed.

**Cause.** To [stay in front of later handlers](faulthandler-removes-the-fault-handler.md), `try_access` makes two system calls once a tick. They came between the reading of the clock and the sequence. On Linux 7.3, a stop inside a system call did not abort the sequence that followed.
With a pause of 1.5 ms added to those calls, three of the four cases that use `rseq` failed. The two that use the timer did not.

**Fix.** `write_before` reads the clock inside `try_access`, last of all. With the same pause, twelve cases of twelve passed.
