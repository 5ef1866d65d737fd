# A relay jammed its inbox

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** No slot came free.

**Cause.** Only the next send let go of buffers.

**Fix.** A waiting receive does too.

**Test.** In confirmed_work_test.py.
