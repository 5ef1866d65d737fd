# `try_revoke()` gave true under a hung copy

**Status:** fixed. It has run only on the stand-in driver.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** The put then landed over the owner's new bytes.

**Cause.** It looked only at pins, and a landing that is given up has none.

**Fix.** It also asks whether the device is in doubt.

**Test.** `HungCopy.KeepsAnotherNodesGrantFromBeingCalledFree` in tests/devices.
