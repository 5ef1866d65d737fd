# A hung copy landed over a later success

**Status:** fixed. It has run only on the stand-in driver.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** A failed pull overwrote a later push that had succeeded.

**Cause.** Each copier refused work only after its own hang.

**Fix.** Every copier asks the process's list of doubts. So one hang bars that device for all nodes until it
has caught up.

**Test.** `HungCopy.KeepsNewWorkFromEveryCopier` in tests/devices.
