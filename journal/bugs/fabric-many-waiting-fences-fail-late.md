# Hundreds of libfabric fences that waited for another address failed late

**Status:** fixed in part: for up to 1,024 peers that wait at once in a domain.

**Found by** independent testing of [the questions that a waiting peer asks](fabric-dead-peer-fails-after-four-seconds.md), as a regression from them.

**How it showed.** Fences to 1,024 paused peers waited for text that never answered. The last ended after 2.6 s, where 2.25 s is promised. Before that change it was 2.0 s.

**Cause.** An operation that was already bound to be cancelled waited for its own question to fail. And those questions were spaced by 0.5 ms, so the last began 0.6 s late.

**Fix.** Such an operation ends its question by a reset: the last now ends after 2.05 s. For waits that end otherwise, the spacing is 80 µs, so the last of 1,024 questions begins after 182 ms.

**Cost.** Up to 12,500 questions a second. They slow down what they wait for where 1,024 nodes all list one private lane, and so get their first fenced work one at a time. On a busy machine, the medians of five runs were
4.8 s with no questions (3.8 to 6.7), 6.9 s with the old spacing (4.9 to 10.2) and 10.7 s now (4.1 to 11.5). Nothing failed.

**Test.** `Model.AFenceThatIsCancelledDoesNotWaitForItsQuestion` and `.EachOfAThousandPeersThatWaitHasAskedItsNodeWithinAMoment` in tests/fabric_model, which fail without the fix.
