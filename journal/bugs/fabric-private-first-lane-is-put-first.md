# A libfabric peer's private first lane was put first, and another node answered

**Status:** fixed, since [an index stands for one process](../an-index-is-a-process.md). `ForeignFirstLane.NorDoesOneThatLeadsToAThirdNode` shows it. The rest of this entry is from before that.

**Found by** independent testing of [the joining of a selection and a relay](fabric-selection-and-relay-fail-a-sound-peer.md). For a selection it was a regression from that; for a lone lane it is older.

**How it showed.** A node's first lane was on a bridge that every machine has, so it was given with that lane last, and by a relay. Each worked alone. With no fault, the two together gave `FI_ECONNRESET` in 16 rounds of 20.

**Cause.** The joined address began with the node's first lane. It then named the node that has that lane on the origin's machine too, and after a redirect Stile takes whichever answers first.

**Fix.** The relay goes first if the origin lists that very lane, as it does where all nodes have one configuration. The same IP address is not enough: at another port the lane most likely leads nowhere, and a relay that came first and was never dialled failed a sound peer.

**Cost.** The relay must then be up when the addresses are joined, as for a selection without the first lane.

**What is left.** The lane may lead to a third node, such as a container beside the origin's. Always putting the relay first cured that, and was undone: a relay that no port is paired with is never dialled, which brought the earlier bug back.

**Test.** `ForeignFirstLane.OneThatTheOriginHasTooStaysBehindTheRelay` in tests/libfabric/recovery_test.cpp, which fails without the fix. `.KnownIssueOneThatLeadsToAThirdNodeGoesFirst` is expected to fail.
