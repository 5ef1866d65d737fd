# Puts, adds and notifications landed after a reset

**Status:** fixed in part: for puts and atomics in host memory. It is open for one call or notification that a stopped thread
had begun, for [a GPU's copies](gpu-copy-cannot-be-recalled.md), and for [a paused machine](paused-machine-applies-old-writes.md).

**Found by** an independent model that tested stress.

**How it showed.** A receiver was stopped, replaced and continued. It applied up to 2 MiB, 2,008 adds or 8
notifications.

**Cause.** The clock was read once a turn.

**Fix.** Each put and atomic in host memory is [a restartable sequence](../writes-that-cannot-be-late.md) that
reads the clock first. The clock is also read before each call, notification and call to a GPU's driver.

**Test.** `StoppedTarget.*` in tests/protocol and `Timely.*` in tests/values. The device history now excuses
only an unconfirmed put from before the stop of a replaced process, with a forgery for each condition.
`CallsKnownIssue` in tests/calls shows the call.
