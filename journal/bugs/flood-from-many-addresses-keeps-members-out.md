# A silent flood from many addresses doubled the wait in the backlog, and kept out a near member

**Status:** fixed in part: with some 16 places a lane, any flood still makes the backlog take a second, and now and then a member fails.

**Found by** independent testing of the operator's tools.

**How it showed.** 200 addresses kept 4,500 silent connections on each lane. With 128 descriptors, all of eight new endpoints failed. With 1,024 and 250 busy endpoints, two did, and the rest took 1.4 s.

**Cause.** Half of the places are safe for addresses that have few. Such a flood filled those, for 3 s each, while the listener reckoned that all its places turned over. And it slept for a millisecond after turning strangers away.

**Fix.** In a flood, if such addresses have more than half of the places, none is spared for its address: a newcomer would have found the safe ones taken anyway. The listener no longer sleeps when it has made room.
With 1,024 descriptors none failed, and they took 0.5 to 0.75 s. With 128, one of sixteen did.

**What is left.** A stranger gets at least a millisecond, and in practice three, so 16 places pass some 4,000 a second. Less would turn away near members before their round trip is over.

**Tried, and not kept.** Members now speak first, so `TCP_DEFER_ACCEPT` of 3 s can leave silent connections to the kernel. A first add in the scene below took this long, in two runs each on three cores:

| | Median of five |
|---|---|
| As it is | 0.93 and 0.95 s |
| Deferred | under 0.01 s |
| Deferred, and each stranger sends one byte | 0.57 and 0.58 s |

So one byte takes the wait beyond the 0.4 s again. And five of the flood tests in tests/hostile failed with it, probably since they wait for silent strangers to be accepted. That was not looked into.
The next thing to try is the option together with closing, in a flood, whatever comes without a whole voucher.

**Cost.** A flood of few places takes more CPU time.

**Test.** `LongFlood.FromManyAddressesIsNotSparedForThat` in tests/hostile/exhaustion_test.cpp, which fails without the fix. What is left is shown by tests/known/flood-of-few-places-moves-slowly, which is expected to fail.
