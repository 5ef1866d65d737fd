# A busy sender's push gives `peer_failed`, though every lane came back before its deadline

**Status:** fixed.

**Found by** an independent model that tested the core under load and faults.

**How it showed.** A sender fills its links to sixteen ranks of one host, and makes some first contacts. Then all lanes are cut for 2.5 s. A push that begins 0.9 s into the outage has its deadline at 2.9 s, and fails then, though the lanes are back.
On ea3e00eb 22 of 36 pushes failed, and none of 15 without the earlier load. Under random faults, two transfers with a deadline of 5 s failed 0.6 s after all lanes were back. d1fd20d7 does not have it.

On dc566761, 2 of 10 failed.

**Cause.** Late answers from eight peers make the next 15 to 30 s of searches sparing. Such a search dials at once, after 400 ms, and then just before the *endpoint's* two seconds end (src/protocol/dialer/sparing.cpp).
A transfer outlasts its endpoint's failures by resets, each with two seconds of its own, and ends by its own clock (src/handoff/feeder_outage.cpp). The endpoint is never told of that deadline, so nothing asks the peer between 2.4 s and 3 s. By reading, an outbox has the same gap.

**Fix.** In [the new search](../the-new-search.md) the watch goes on asking for as long as any work waits, a reset too. And a deadline is used up only while the watch has no sign (`Recovery::count`). None of 10 pushes failed.

**Test.** tests/scenes/busy-sender-finds-a-returned-peer.
