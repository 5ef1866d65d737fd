# A second `Region.revoke()` succeeded under a hung copy

**Status:** fixed. It has run only on the stand-in driver.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** The put then landed over the owner's new bytes.

**Cause.** In Python a closed region counted as quiet.

**Fix.** It keeps a `DeviceWatch`, and answers from that.

**Test.** `test_every_revocation_says_that_it_may_yet_write` in
bindings/python/tests/hung_device_test.py.
