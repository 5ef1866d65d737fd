# A replaced process finished a copy on each thread

**Status:** fixed in part: for host memory. [Copies that a GPU's driver has](gpu-copy-cannot-be-recalled.md) cannot be recalled.

**Found by** an independent model that tested stress.

**How it showed.** Two or three stretches of memory changed after one reset in ten.

**Cause.** Each connection read the clock once, and then copied a whole bundle.

**Fix.** Each put and atomic in host memory is [a restartable sequence](../writes-that-cannot-be-late.md) that
reads the clock first. The clock is also read before each call, notification and call to a GPU's driver.

**Test.** `StoppedTarget.*` in tests/protocol and `Timely.*` in tests/values. The device history now excuses
only an unconfirmed put into a stopped and replaced process, whose copy the driver had before the reset completed, by
the driver's own record. Each condition has a forgery. A first version excused any put from before the stop, and a
second reader rejected it: it would have missed a broken check of expiry. A thread that stops in the few instructions
between that check and the driver's call still gives the copy late, and the history does not excuse that.
