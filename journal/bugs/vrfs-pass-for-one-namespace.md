# Nodes in two VRFs of one network namespace could pass for each other's restart

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests. It has not been seen on a real VRF.

**Found by** a review of how a peer is recognised.

**How it would show.** A peer hangs with a write in doubt. Its address, which is on no card, goes to another VRF of its machine, where a node listens on the same port. A reset succeeds there, and the write can still land.

**Cause.** [Two processes in one namespace cannot listen at one socket](paused-peer-is-taken-for-dead.md), so the second was taken for the first's successor. But two that are bound to different VRFs can.

**Fix.** The id of the namespace includes the device that the process's new sockets are bound to. Outside a VRF there is none, and the id is as before.

**Cost.** A node in a VRF has other ids than it had under 0.2.1. So across that one upgrade, with a write in doubt, it needs all of its addresses.

**Test.** `Vrfs.OfOneNamespaceDoNotShareTheirPorts` in tests/ports/vrf_test.cpp fails without the fix. It binds each new socket to a device, as `ip vrf exec` does.
