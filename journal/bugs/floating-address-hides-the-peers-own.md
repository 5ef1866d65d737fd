# A peer that is dialled at a floating address is taken for dead when that moves

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the core.

**How it showed.** A peer listened on a wildcard and advertised its card. An endpoint was given a floating address of it, for its one lane or for all four. The peer hung with a swap under way, and the floating address went to a standby.
A reset gave `ok` there, and the swap then landed at the peer, which still had the address that it advertised.

**Cause.** The origin dialled no lane that the peer listed, and counted only those that it dialled, or that a choice had left out. So the standby seemed to have [all of the peer's addresses](reset-forgets-the-node-that-has-the-work.md).

**Fix.** An endpoint remembers each address that the peer listed and had, and that it does not dial. If the peer is on a wildcard, or has answered at a socket that it does not list, those count as lanes that are left out.
A first fix kept one address, and only if no listed lane was dialled. Independent testing got past it with one listed lane at the floating address, and by moving the address that was kept too.

**Cost.** Such an address is not dialled, so nothing shows when the peer is dead. With a write in doubt, resets fail at a standby that lacks it, even if the lanes that are dialled refuse, until `connect` or `redirect`. With 0.2.1 they succeeded.
A restart, a reboot, and a container that is made anew with both addresses are taken as before.

**What is left.** A peer that tells no port ids does not say whether it has what it advertises. To count that anyway would keep out a container that is made anew behind the same public address. So a newcomer [need only list it](floating-address-of-a-peer-behind-nat.md).

**Test.** `FloatingAliasTimed.No*` and `PartlyFloatingTimed.*` in tests/ports/identity_test.cpp fail without the fix, and `…KnownIssue…` shows its cost. What is left looks to the origin as `PutInDoubtTimed.KnownIssueAResetSucceedsAtOneThatHasThemAll` does.
