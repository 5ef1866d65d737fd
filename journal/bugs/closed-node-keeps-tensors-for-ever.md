# Memory was never declared safe if its node closed while the GPU was stalled

**Status:** fixed. It has run only on the stand-in driver.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** Tensors were kept for good, though the device had recovered.

**Cause.** The copier's thread stopped watching the device once its owner had gone.

**Fix.** It goes on asking, every 20 ms.

**Test.** `HungCopy.IsSeenToEndAfterItsNodeHasClosed` in tests/devices.
