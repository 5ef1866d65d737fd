# `FI_FENCE` did not order what went through another spelling of the same peer

**Status:** fixed in part: a signal in another region is not stopped by a write whose address has no lane that the node listed, if that address was given as a name, or has led to another node's own lanes.

**Found by** independent testing of the libfabric provider.

**How it showed.** A block was written through one index, and the fenced add through another with other lanes of the same
node. The counter announced a torn block, or one that had failed.

**Cause.** Peers were matched by the text of their addresses, which need have no lane in common.

**Fix.** A `Peer` begins as a stranger: it holds its operations, and asks its node for its address (`Endpoint::get_address`,
a new call). The answer is its one name, in place of a list of spellings. Every `Peer` that the name matches is absorbed, with
what it holds in the order of posting and with its failure. After a failure and `fi_enable` the name is asked for again.

A relay is in no such answer, and is joined [by its node's incarnation](fabric-renumbered-peer-skips-fence.md). While its own question is open, it cannot
be told from a third node. At first fences passed it then. Now an operation waits for every stranger that holds earlier work and may be its node, if either has a fence.
Making that every stranger would let one dead peer that is tried again and again stop all the others. So each has the lanes that it expects to hear: a node's own name is just those, and
an index that has answered before remembers them across failures. Only text that has never answered may be anyone.

A relay that never answers looks exactly like a third node that is dead. So at first the signal went on once the write had failed. Under
[the invariant](fabric-add-passes-block-by-later-lane-after-restart.md) it is cancelled, [at a price](fabric-unanswered-address-cancels-fences.md).

**What is left.** Lanes are still believed. A name from `fi_av_insert` that has never answered, or an address that has led to a node's own lanes, is taken not to lead to a node that listed none of them.
That is wrong if the name is really a relay's, if every lane has been renumbered, or if the address moves to a node that has answered already. To doubt it would let every dead
peer cancel every fence. One key in use by both addresses does show that they are one node, so this takes a block and a counter in different regions.

**Cost.** One round trip before the first operation on a peer, and after each failure. Every domain that issues operations now has its thread.
An address that was given as text, and has never answered, holds up the fences of its endpoint's other peers: for a round trip, or for 2 s at each try if it is dead.

**Test.** `Recovery.AReorderedNameDoesNotHideTheFirstLaneFromAnOldAddress`, `.TwoSelectionsWithNoLaneInCommonAreOnePeer`, `.WhatSelectionsPostBeforeTheirNodeHasAnsweredIsAppliedInTheOrderOfPosting`,
`.ASignalThatAwaitsItsNodeDoesNotPassAFailureThatIsClearedMeanwhile` and
`.AnAddressFromBeforeARestartIsOnePeerWithTheNewOne` in tests/libfabric/recovery_test.cpp, which fail without the fix.
So do `SlowSpelling.*` and `UnlistedName.*` there, but for `UnlistedName.KnownIssueASignalInAnotherRegionPassesAWriteThatFails`, which shows what is left, as an expected failure.
`Recovery.AFenceDoesNotWaitForAnotherPeerThatHasNeverAnsweredToItsOwnName` and the two after it bound the cost. The first used to give its silent peer as text, which is the very case that must now wait.
