# A relayed peer that reboots with only its fallback up is locked out

**Status:** fixed. It came with [the vetting of relayed lanes](reset-forgets-the-node-that-has-the-work.md).

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer behind a relay on each network rebooted with a write in doubt, and only its fallback came up. Every reset gave `peer_failed`.

**Cause.** `PeerLanes::note_met` kept [a verdict's port ids](rebooted-peer-locked-out-on-the-fallback.md) only for sockets that are in the peer's address, which a relay's is not.

**Fix.** It keeps the others too, in the places of the 16 that its own lanes leave free. With over eight lanes, not all fit.

**Test.** `AddressesTimed.APeerBehindRelaysThatReboots…` in tests/ports/identity_test.cpp fails without the fix.
