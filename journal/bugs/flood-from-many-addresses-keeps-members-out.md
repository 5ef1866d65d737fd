# A silent flood from many addresses doubled the wait in the backlog, and kept out a near member

**Status:** fixed in part: with some 16 places a lane, any flood still makes the backlog take a second, and now and then a member fails.

**Found by** independent testing of the operator's tools.

**How it showed.** 200 addresses kept 4,500 silent connections on each lane. With 128 descriptors, all of eight new endpoints failed. With 1,024 and 250 busy endpoints, two did, and the rest took 1.4 s.

**Cause.** Half of the places are safe for addresses that have few. Such a flood filled those, for 3 s each, while the listener reckoned that all its places turned over. And it slept for a millisecond after turning strangers away.

**Fix.** In a flood, if such addresses have more than half of the places, none is spared for its address: a newcomer would have found the safe ones taken anyway. The listener no longer sleeps when it has made room.
With 1,024 descriptors none failed, and they took 0.5 to 0.75 s. With 128, one of sixteen did.

**What is left.** A stranger gets at least a millisecond, and in practice three, so 16 places pass some 4,000 a second. Less would turn away near members before their round trip is over.
To drop at once a connection that has been silent all through the backlog was considered, and not built. A member of wire version 4 or 5 waits to be spoken to, so it looks just the same, and would never get in.

**Cost.** A flood of few places takes more CPU time.

**Test.** `LongFlood.FromManyAddressesIsNotSparedForThat` in tests/hostile/exhaustion_test.cpp, which fails without the fix. What is left is shown by tests/known/flood-of-few-places-moves-slowly, which is expected to fail.
