# `FI_FENCE` did not order what went through another spelling of the same peer

**Status:** fixed in part: the first operations by a relay, or by a late lane alone, are unordered until the node has answered there.

**Found by** independent testing of the libfabric provider.

**How it showed.** A block was written through one index, and the fenced add through another with other lanes of the same
node. The counter announced a torn block, or one that had failed.

**Cause.** Peers were matched by the text of their addresses, which need have no lane in common.

**Fix.** A `Peer` begins as a stranger: it holds its operations, and asks its node for its address (`Endpoint::get_address`,
a new call). The answer is its one name, in place of a list of spellings. Every `Peer` that the name matches is absorbed, with
what it holds in the order of posting and with its failure. A fence waits for no other node, since its own node's answer tells
which strangers are that node. After a failure and `fi_enable` the name is asked for again.

A relay is in no such answer, and is joined [by its node's incarnation](fabric-renumbered-peer-skips-fence.md). While its own question is open, it cannot
be told from a dead third node, so ordering it then would make fences wait for dead peers.

**Cost.** One round trip before the first operation on a peer, and after each failure. Every domain that issues operations now has its thread.

**Test.** `Recovery.AReorderedNameDoesNotHideTheFirstLaneFromAnOldAddress`, `.TwoSelectionsWithNoLaneInCommonAreOnePeer`, `.WhatSelectionsPostBeforeTheirNodeHasAnsweredIsAppliedInTheOrderOfPosting`,
`.ASignalThatAwaitsItsNodeDoesNotPassAFailureThatIsClearedMeanwhile` and
`.AnAddressFromBeforeARestartIsOnePeerWithTheNewOne` in tests/libfabric/recovery_test.cpp, which fail without the fix.
`.KnownIssueASignalPassesWhatARelayThatHasYetToAnswerHolds` there shows what is left, as an expected failure.
