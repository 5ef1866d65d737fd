# Puts, adds and notifications landed after a reset

**Status:** fixed in part: for notifications, and for puts and atomics in host memory. It is open for one call that a stopped thread
had begun, for [a GPU's copies](gpu-copy-cannot-be-recalled.md), and for [a paused machine](paused-machine-applies-old-writes.md).

**Found by** an independent model that tested stress.

**How it showed.** A receiver was stopped, replaced and continued. It applied up to 2 MiB, 2,008 adds or 8
notifications.

**Cause.** The clock was read once a turn.

**Fix.** Each put and atomic in host memory is [a restartable sequence](../writes-that-cannot-be-late.md) that
reads the clock first. The clock is also read before each call, and each call to a GPU's driver.
For a notification it is read under the queue's lock, and whoever looks at the queue meanwhile waits for that lock. So no look after a reset can miss one that a later look finds. One that has expired is held, or refused with `try_again` if a call brought it. That costs one more reading of the clock.

**Attempts to refute it.** An independent model found no fix for a call. A handler is the program's own code, so a pause can come after any check and before its effect. A reset that waited for the old process would never end if that were dead. So a handler is given the lease's end, `Caller::expires_at`, for whatever it changes to refuse a late change by. `CallExpiry.*` in tests/calls checks that it has passed by the reset.

**Test.** `StoppedTarget.*` in tests/protocol, `LateNotification.*` in tests/calls and `Timely.*` in tests/values. The device history now excuses
only an unconfirmed put into a stopped and replaced process, whose copy the driver had before the reset completed, by
the driver's own record. Each condition has a forgery. A first version excused any put from before the stop, and a
second reader rejected it: it would have missed a broken check of expiry. A thread that stops in the few instructions
between that check and the driver's call still gives the copy late, and the history does not excuse that.
`CallsKnownIssue` in tests/calls shows the call.
