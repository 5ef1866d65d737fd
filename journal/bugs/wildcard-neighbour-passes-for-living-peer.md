# A node that listened on every address passed for any peer one of whose addresses had moved to its machine

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** The ports were the same on every machine, and the address of a peer's second lane moved to such a node. Up to one lookup in ten gave that node's value, and new endpoints failed.

**Cause.** So that it can be dialled by addresses that it does not advertise, a wildcard stood for whichever host the dialler had for that port. So the node took the peer's whole address for its own.

**Fix.** It stands only for an address that the machine has.

**Cost.** If such a node is dialled by unadvertised addresses and loses the first of them, a new endpoint needs an address without it. Where there is no netlink the machine's addresses are unknown, and nothing has changed.

**Test.** `TakenSecondLaneTimed.NorDoesOneThatListensOnEveryAddress` in tests/ports/identity_test.cpp, which fails without the fix.
