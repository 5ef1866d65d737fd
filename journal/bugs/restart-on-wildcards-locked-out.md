# A hung peer that was restarted on the same ports was refused, if it was dialled by addresses that it does not advertise

**Status:** fixed in part: where all its lanes are dialled at one IP address. It came with [the rule for a write in doubt](reset-forgets-the-node-that-has-the-work.md).

**Found by** independent testing of that rule.

**How it showed.** A peer listened on wildcards, and was dialled by loopback. It hung with a write under way, and was restarted. Every reset gave `peer_failed`, even after `redirect()`. A new endpoint worked.

**Cause.** The old process counts as dead if the newcomer has the IP addresses of its lanes, and only those that the newcomer advertises were looked at.

**Fix.** The address at which it has just answered counts too.

**Cost.** By reading, a newcomer on wildcards that is given the only dialled address of a paused peer now answers its reset, as [one that advertises that address](reset-forgets-the-node-that-has-the-work.md) does.

**What is left.** A container that is made anew with the same IP addresses and new hardware addresses, and is dialled at several that it does not advertise, is still refused.
Still to try: count each lane at which the same newcomer answers.

**Test.** `WriteInDoubt.LetsInANodeAtTheOneHostThatWasDialledWhateverItAdvertises` in tests/node/peer_lanes_test.cpp, which fails without the fix. What is left has none.
