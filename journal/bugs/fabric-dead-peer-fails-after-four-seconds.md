# Some libfabric operations on a dead peer failed after four seconds

**Status:** fixed.

**Found by** independent testing of [the fence's invariant](fabric-add-passes-block-by-later-lane-after-restart.md), as a regression from it.

**How it showed.** A node was known by its name, and died. A write went by a new address, such as a relay's, and then one by the name. The first failed after 2 s, and the
second after 4. Of 60 random programs, with fences, removals, `fi_enable` and second addresses, 3 had such an operation. With 97f3f62 none had.

**Cause.** The second write waited for the first, to keep one node's completions in order. Stile counts a peer's two seconds only while it has work for it, so those began when the wait ended.
The same held of any wait for another address that did not end in a cancellation: the other's work succeeded late, or was removed, or turned out to be for another node.

**Fix.** A peer whose operation has waited 100 ms for another address asks its own node a question, and another 100 ms after each answer. If one fails, so does the operation.
The slowest in 420 of those programs took 2.3 s, on a busy machine.

**Cost.** Such an operation fails after 2.1 s. At first it was [later while hundreds of peers waited](fabric-many-waiting-fences-fail-late.md). A question that is under way when the wait ends holds the operation until it is answered, unless that is cancelled.
While anything is held, the domain's thread wakes ten times a second.

**Test.** `HeldWriteTimed.*` in tests/libfabric/recovery_test.cpp, and `Model.NoWriteWaitsTwoSecondsTwice` in tests/fabric_model, which looks for any such series. All fail without the fix.
The first at first allowed 3.4 s from the post, which only told one wait from two. They take 2.1 s from the post or 2.0 s from the peer's death, and are now held to the promised 2.25 s.
