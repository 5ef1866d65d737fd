# Standbys still ousted living holders when a restored etcd had space again

**Status:** fixed.

**Found by** an independent model that tested [the first fix](full-restored-etcd-lets-standby-oust-holder.md).

**How it showed.** At `alarm disarm`, standbys with leases of 4 s took 8 or 9 of 12 names. With default leases they took 6 or 12, if the holders were of 0.3.0.

**Cause.** The first second of the wait for forgotten holders could pass while etcd was full, and under a lease of 5 s that is all of it. And only a new holder stopped the count.

**Fix.** A claimant begins the count only after a request that a full etcd refuses. One whose own write is refused for want of space stops the count, as a holder does.

**Cost.** One more request for the first claimants under each leader. The first claim after an alarm waits 3 s if any was refused during it.

**Test.** `Succession.SoDoesTheShortestWait…` in tests/registry.
