# A hung peer that was restarted on the same ports was refused, if it was dialled by addresses that it does not advertise

**Status:** fixed. It came with [the rule for a write in doubt](reset-forgets-the-node-that-has-the-work.md).

**Found by** independent testing of that rule.

**How it showed.** A peer listened on wildcards, and was dialled by loopback. It hung with a write under way, and was restarted. Every reset gave `peer_failed`, even after `redirect()`. A new endpoint worked.

**Cause.** The old process counts as dead if the newcomer has the IP addresses of its lanes, and only those that the newcomer advertises were looked at.

**Fix.** The address at which it has just answered counts too. That left out a container that is made anew with new hardware addresses, and is dialled at several IP addresses. So every lane at which the same newcomer has answered now counts as well.

**Cost.** By reading, a newcomer on wildcards that is given the only dialled address of a paused peer now answers its reset, as [one that advertises that address](reset-forgets-the-node-that-has-the-work.md) does.

**Test.** `WriteInDoubt.LetsInANodeAtTheOneHostThatWasDialledWhateverItAdvertises` in tests/node/peer_lanes_test.cpp and `AddressesTimed.AContainerThatIsMadeAnew…` in tests/ports/identity_test.cpp fail without the fix.
