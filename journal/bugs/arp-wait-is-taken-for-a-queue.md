# A dial that had waited for ARP was taken for a queue of a second

**Status:** fixed.

**Found by** an independent model that tested the protocol. It came with [one dial schedule](../one-dial-schedule.md).

**How it showed.** The node's next first contact, with another peer whose fabric was cut, stood still for a second in 8 rounds of 10. Once it got `peer_failed` beside a sound fallback.

**Cause.** The kernel's first round trip includes the wait for ARP. And behind so long a queue, a lane whose dial could not get through in time was never dialled at all.

**Fix.** The handshake's next round trip corrects the gauge, and [one machine's delay](far-peer-shortens-near-peers-deadline.md) says nothing of another's. Whatever the gauge says, each lane is dialled before the peer fails.

**Test.** `AGaugeThatWasPrompt.ForgetsAWaitThatTheNextRoundTripDoesNotHave` and `OneSchedule.NoLaneGoesUntriedHoweverLongTheQueueSeems` in tests/protocol/schedule_test.cpp.
