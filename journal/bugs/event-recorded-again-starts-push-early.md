# An event that was recorded again on another stream started its transfer early

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** One event marked two layers in turn, on two streams. The second finished first, both pushes
succeeded, and the first sent old bytes.

**Cause.** The copier polled the caller's event, which speaks only of its latest recording.

**Fix.** The call returns only once the copier's thread has made a spare stream wait for the event, and has recorded
an event of its own behind that. The transfer waits for both events. To do it on the caller's thread was rejected: a
stuck driver would hold the caller for ever, and now does so for two seconds. The watcher no longer pins memory, which
may wait for kernels.

Such a wait cannot be cancelled, so each has a stream, up to 32. Beyond that they share, and a transfer may start
late. Each call with `after` costs a wake-up of that thread and a wait for it. Python's own events are never recorded
again, and skip all of this.

It has run only on the stand-in driver. No GPU could be had, so it is not known whether a waiting stream holds up
others that share its queue in the device.

**Test.** `AwaitedEvent.RecordingItAgainOnAnIdleStreamStartsNothingEarly` in tests/devices.
