# A relayed peer that reboots with only its fallback up is locked out

**Status:** open. It came with [the vetting of relayed lanes](reset-forgets-the-node-that-has-the-work.md).

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer behind a relay on each network rebooted with a write in doubt, and only its fallback came up. Every reset gave `peer_failed`.

**Cause.** `PeerLanes::note_met` keeps [a verdict's port ids](rebooted-peer-locked-out-on-the-fallback.md) only for sockets that are in the peer's address, which a relay's is not.

**What is left.** No fix has been tried. Keeping all of a verdict's ids, whatever was dialled, should do.

**Test.** tests/known/relayed-peer-locked-out-on-the-fallback is expected to fail.
