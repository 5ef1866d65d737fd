# A second thread's `Serving::stop()` returned while the handler ran

**Status:** fixed.

**Found by** an independent model that tested calls.

**How it showed.** With two threads stopping one service, one returned under the handler in 96 rounds of 100.

**Cause.** The first took the entry out of the table and then waited, so the second found nothing to wait for. Both
also wrote the `Serving` with no lock.

**Fix.** The entry stays, marked as stopping, until its calls have ended. The `Serving` changes only under the table's
lock, and then names no service, so a later `stop()` leaves a successor alone.

**Test.** `Handlers.AreWaitedForByEveryThreadThatStopsThem` in tests/calls.
