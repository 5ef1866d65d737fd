# After a far fallback had connected, a fabric that was back in time was not dialled

**Status:** fixed.

**Found by** an independent model that tested the core. It came with [one dial schedule](../one-dial-schedule.md).

**How it showed.** The fabric was cut, and 0.2 s later so was a fallback with a round trip of 200 ms. All came back after 1.75 s, and the peer still failed.

**Cause.** The gauge took the fallback's round trip for a queue on the way to that machine, so the fabric lost its last dials. It is [the mistake between peers](far-peer-shortens-near-peers-deadline.md) again, between lanes.

**Fix.** A late connect costs the last dials only if its own lane has been twice as quick, or is of the fabric and nothing is known of any lane.
To leave the other connects out of the gauge altogether failed: a half-full link then did not drain after a split. So such a fabric is found only at the last moment.

**Test.** `ALateConnect.*` in tests/protocol/schedule_test.cpp.
