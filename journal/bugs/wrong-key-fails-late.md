# In a rotation of the key, hundreds of endpoints got `peer_failed` late

**Status:** fixed in part: the last of 500 can still take 2.4 s, as in [the bug of handshakes alone](handshakes-alone-put-off-a-crowds-failure.md), whose test shows it.

**Found by** independent testing of the operator's tools.

**How it showed.** A node with one thread had 500 endpoints to nodes with the other key. Half failed after more than 2.35 s, and the last after 2.5 to 2.8.

**Cause.** Each dialled every lane some 125 times a second, and each dial was a whole handshake. The limit for silent ports does not apply to one that speaks. So the thread was saturated, and waits for it do not count.

**Fix.** Lanes whose last handshake found another key share a limit of 2,000 dials a second for the node. Any other outcome, or a reset, takes a lane out of it.
The median is now 2.01 to 2.08 s. The last took 2.26 to 2.39 s on a busy machine, where with dead peers it took 2.18: a handshake still earns [overtime](../../docs/protocol.md#a-lane-that-comes-back).

**Cost.** With 500 such endpoints each dials about four times a second. So one whose peer is given the right key late in the two seconds may fail once more, and need a reset.

**Test.** `Refusals.EndpointsWithTheWrongKeyShareALimitOnDials` in tests/hostile/refusals_test.cpp, which fails without the fix.
