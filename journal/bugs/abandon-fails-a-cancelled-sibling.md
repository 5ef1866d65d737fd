# Abandoning one transfer gives another `peer_failed` from a healthy peer

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** Two pushes with notifications run to a healthy agent, with no fault. The first, of 2 MiB, is cancelled. The second is then abandoned. Within milliseconds it gives `peer_failed`: "no lane has worked for two seconds". Its caller cannot know whether the receiver was told. 20 times of 20, in each of 3 runs.

**Cause.** `abandon` resets the endpoint, so the first push's notification gets no answer. After the reset, `advance` does not ask the peer about it, as it would for a push with no error. It substitutes `failure_`, which is still its initial value.

**Fix.** While the peer is not silent, a cancelled transfer waits for the reset, and asks about its notification.

**Test.** `ALivingPeer.SaysWhatBecameOfACancelledPushThoughItsSiblingIsAbandoned` in tests/transfers/process_test.cpp.
