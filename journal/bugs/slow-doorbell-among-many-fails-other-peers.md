# A doorbell in a slow page failed other peers, if over 64 regions held the word

**Status:** fixed.

**Found by** following up a lead: that a doorbell may be rung under the session's lock. That holds up only its own endpoint, as [a small put](small-put-fails-on-a-slow-page.md) does, and fails nobody. Two cases beside it did harm.

**How it showed.** A hundred regions with doorbells held one word, and one of those was in a slow page. After an add to the word, a new peer of another region got `peer_failed`.
And with only two such regions, `revoke()` of the one waited for the other's doorbell.

**Cause.** [An earlier fix](slow-buffer-stops-the-descriptor-sweep.md) pinned up to 64 of the listeners, and rang those after the lock of the region table. It rang the rest under it. Those that were pinned stayed so until their turn came.

**Fix.** They are rung one at a time, each without the lock and under its own pin alone.

**Cost.** An atomic takes the table's lock once more for each other listening region that holds its word. The waiters of those that come after a slow doorbell still sleep until it has been rung.

**Test.** `ASlowDoorbell.NorOfOneAmongAHundred` and `DoesNotHoldUpTheRevocationOfAnotherListenerToTheWord` in tests/faults/slow_page_test.cpp, which fail without the fix. `OfTheRegionItselfFailsNobody` is the lead itself.
