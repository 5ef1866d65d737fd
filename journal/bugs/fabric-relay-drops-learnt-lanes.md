# A relay's address took away the lanes that a libfabric peer had learnt

**Status:** fixed.

**Found by** independent testing of the libfabric provider. 97f3f62 has it too.

**How it showed.** A node with four cards was used by one `host:port`, and by a relay. When the first card went down, writes gave `FI_EHOSTUNREACH` with three cards up.
When that one address moved to a standby, the standby [answered the reset](fabric-standby-ends-the-doubt.md), and a failed write landed on a confirmed one.

**Cause.** The endpoint was redirected to the lone lane and the relay. Stile keeps to the lanes of such an address, so it forgot the other three.
If the relay's endpoint was busy, and so was the one that was kept, the relay also came first in the address. The node then knew it by none of its own lanes.

**Fix.** The new address begins with all the lanes that the node has told of, just as if its whole name had been used.

**Cost.** Connections to the lanes that were lost before. In the case with the standby, the endpoint now finds the node again while its relay leads to the standby, so two processes answer by one address.
One write then gives `FI_ECONNRESET`, and the next, after `fi_enable`, succeeds and stays (8 runs of 8).

**Test.** `Recovery.NorDoesARelayTakeAwayTheLanesThatWereLearnt` and `.ALoneLaneBringsWhatItHasLearntToARelayThatIsBusy` in tests/libfabric/recovery_test.cpp, which fail without the fix.
