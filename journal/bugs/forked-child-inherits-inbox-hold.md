# A child that was forked during an `InboxServer::Hold` never received a block

**Status:** fixed.

**Found by** an independent model that tried to break the fixes of the core.

**How it showed.** A send to the child's own inbox had no outcome.

**Cause.** The count of holds, which an earlier fix added, was copied by `fork()`.

**Fix.** The count names its process, and an inherited `Hold` leaves it alone.

**Test.** `Fork.AChildsInboxesAreNotHeldByItsParentsHold` in tests/node.
