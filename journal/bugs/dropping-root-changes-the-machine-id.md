# A peer that has dropped root is kept out after a reboot

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** a review of how a peer is recognised, and then shown on separate processes, with a file mounted in the firmware's place.

**How it showed.** A node started as root and then changed its user. A route was added. Its machine rebooted with a swap in doubt and only its first card, and the node started as root again. Every reset gave `peer_failed`.

**Cause.** The machine's id includes the firmware's UUID, which only root may read, and it was read again whenever the network changed. The new id was also that of any [clone](paused-peer-is-taken-for-dead.md) whose node is not root.

**Fix.** The UUID is read once, when the node starts.

**What is left.** A node that cannot read the UUID tells the same id as a clone's would. To take it for a peer that could read it would let a write land after a reset.

**Test.** `FirmwareTimed.APeerThatHasDroppedRoot…` in tests/ports/identity_test.cpp fails without the fix. `…KnownIssueItIsKeptOutIfItComesBackAsAnotherUser` is expected to fail.
