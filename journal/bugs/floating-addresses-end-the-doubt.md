# A write lands after a reset, if two of a peer's floating addresses have moved

**Status:** fixed. It came with [a fix for peers that tell no port id](restart-with-a-dark-lane-locked-out.md).

**Found by** independent testing of the core.

**How it showed.** A peer listened on `0.0.0.0`, and got the addresses that it advertised after it had started. It hung with a swap in its socket, and was cut off. Two of its four addresses went to a standby, where a reset gave `ok`. The peer woke, and the swap landed.

**Cause.** Such a peer told no port id, and for one that told none it was enough that a newcomer answered at two of its addresses.

**Fix.** That rule is gone. And such a lane now has an id in the verdict, that of its wildcard ([if its address is the machine's](relay-refusal-ends-the-doubt.md)), so that it is not taken for a relay, whose refusal would not count.

**Cost.** The standby is kept out until the peer's other lanes refuse, or a `redirect()`. The peer itself is taken if it restarts without some of those addresses, now that it [follows them](wildcard-disowns-later-addresses.md) (`FloatingAddressesTimed.ThatCameAfterItsStart…`).

**Test.** `AddressesTimed.AStandbyWithTwoFloatingAddresses…` in tests/ports/identity_test.cpp fails without the id, and `TakenFirstLaneTimed.NorIfThatPeerIsCutOffAtItsThird` with the rule.
