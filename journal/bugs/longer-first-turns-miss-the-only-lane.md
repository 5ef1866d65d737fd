# On a ration, a first contact missed the only lane that worked

**Status:** fixed. It came with [the fix for far peers](rationed-dials-never-reach-far-peer.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** 511 new endpoints had 1,024 descriptors, and one lane of their peer came up after 0.7 s. 175 to 331 got `peer_failed`.

**Cause.** A peer that had never been met got turns of 375 ms, so a lane that was missed once was not tried again before the deadline.

**Fix.** Only the first turn is long, and between full turns every lane has a [glance](rationed-lanes-miss-a-short-outage.md).

**Test.** `LongLane.AllowingForOneDoesNotMakeAFirstContactWithOneDescriptorMissItsOnlyLane` in tests/protocol/recovery_test.cpp, which fails without the fix.
