# A target that was stopped in a system call for the time wrote after the reset

**Status:** fixed.

**Found by** an independent model that tried to break the fixes of the core.

**How it showed.** In 47 of 80 trials, a paused and replaced target applied a put or an add after the reset had said `ok`. That takes a clock source such as HPET, which the vDSO cannot read. It ran only on a stand-in for such a host: a preloaded `clock_gettime` that makes the system call.

**Cause.** [A restartable sequence](../writes-that-cannot-be-late.md) is armed before the clock is read. The kernel that was tried leaves it armed if the thread stops inside a system call.

**Fix.** A reading that took over 8 million cycles is repeated. A shorter stop is within the lease's allowance for drift. The coarse clock was tried first in place of the cycle counter. Without a vDSO that is a system call too, and 4 trials of 40 still broke.

**Test.** `Timely.AThreadThatStopsInASystemCallForTheTimeWritesNothingLate` in tests/values.
