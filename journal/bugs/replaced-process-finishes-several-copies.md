# A replaced process finished a copy on each thread

**Status:** fixed in host memory. Copies that a GPU's driver has cannot be recalled.

**Found by** an independent model that tested stress.

**How it showed.** Two or three stretches of memory changed after one reset in ten.

**Cause.** Each connection read the clock once, and then copied a whole bundle.

**Fix.** Each put and atomic in host memory is [a restartable sequence](../writes-that-cannot-be-late.md) that
reads the clock first. The clock is also read before each call, notification and call to a GPU's driver.

**Test.** `StoppedTarget.*` in tests/protocol and `Timely.*` in tests/values. The device history now excuses
only an unconfirmed put from before the stop of a replaced process, with a forgery for each condition.
