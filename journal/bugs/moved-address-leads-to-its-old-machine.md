# After an address had moved to another machine, it still led to the machine that had lost it

**Status:** fixed.

**Found by** independent testing of the fixes to identity.

**How it showed.** A node had been answered at a peer's fallback address, which then went to another machine.
From then on `lookup` on that `host:port` gave the old machine's handle, and adds were applied there as successes.

**Cause.** The [fix for a new endpoint that is given a dead port](k27-endpoint-given-a-dead-lane.md) dialled the
lanes that had last been told at that port, and took any node that still listed it. A node lists a lane that has
lost its address for as long as it runs.

**Fix.** That fix is undone: one `host:port` is again whoever answers there. Asking the old machine whether it
still has the address is not enough. One whose link has died, or whose relay has been pointed elsewhere, believes
that it has. Letting the given port answer first is not enough either, since a stale ARP entry keeps it silent.

**Cost.** Availability: that lesser bug is open again.

**Test.** `MovedAddress.*` in tests/ports/identity_test.cpp, which fail without the fix.
