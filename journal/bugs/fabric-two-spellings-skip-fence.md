# `FI_FENCE` did not order what went through another spelling of the same peer

**Status:** fixed, now that [an index stands for one process](../an-index-is-a-process.md) and a fence [asks whose key it is](../whose-key-it-is.md). `MovedAddress.*` shows it. The rest of this entry is from before that.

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

A name that had never answered was still judged by its lanes alone. That was wrong if `fi_av_lookup` had made it of a relay's text, or if every lane had been
renumbered. So a name's last four bytes, which were zeros, now say that it was text, or hold 31 bits of its node's incarnation (`Node::incarnation`, a new call). That only
adds doubt, and only about the node that is named, so a dead peer holds up nobody else.

A name with no mark, from an older provider or with lanes of over 59 bytes, was at first still believed. Now it is doubted as text is, [at the same price](fabric-unanswered-address-cancels-fences.md).
And [a relay that is turned](fabric-turned-relay-skips-fence.md) from one node to another is no longer taken to stay with the first.

**What is left.** One node's name, or an address that has led to its own lanes, is taken not to lead to another node that listed none of them. That is wrong if the address
has moved there.
One key [in use by both addresses](fabric-forgotten-key-lets-signal-pass.md) does show that they are one node. So does a key that the block's address has in common with any other address that the
signal's node has answered (`has_a_key_of`), which was added later and only adds doubt. So this takes a block in a region that the endpoint has not lately used by any address of that node that is still inserted.

No rule at the origin can close that. Take two runs, in which a block with a key that is new to the origin goes by one node's name, and nobody answers. In one that node is dead. In the other its address
has moved to the fence's node, and is down. The origin is given the same calls, and gets the same packets. The signal must go in the first, or every dead peer would fail all the others, and must not in the second.

The rule that fails safe was built and run: work by any address is for another node only if its key has worked there. It closes the gap. But the first write to a region of any dead peer then cancels the fences of all the others,
which breaks the promise that an error sticks to one peer. `Recovery.AFenceDoesNotWaitForAnotherPeerThatHasNeverAnsweredToItsOwnName` and the two after it failed, so it was undone.

A block by a moved address differs from one for a dead peer only in its key, which the provider always chooses. Two ways to tell whose a key is were worked out, and not built:

- *Ask the fence's node, by an empty get.* But a key is all that a member needs, so this hands a third node's memory to every peer that is fenced while that node is slow or dead.
  And "not mine" is a rejection, which ends the endpoint's connections, and is also the answer for a region of its own that it has just closed.
- *Let the keys of one node share some bits.* That needs no question. But whoever holds one key then knows that much of the others, and [64 random bits](../../docs/internals/security-design.md#regions) are promised.
  With 16 bits, one dead node in 128 would also cancel some sound peer's fences, in a cluster of 512.

A question that carries only a hash of the key would let the node that is asked try guesses at a third node's key by itself, where today each takes a round trip and is refused. A private test of
equality between the two, in a new wire version, would give nothing away. It was not built, and cannot close the gap: an older node cannot be asked, and no node can answer for every region that it has ever closed, so "not mine" would still
let a signal pass a failed block. It would narrow the gap to those cases, if each fence first waited for a question about every key that is outstanding anywhere and has yet to work.

**Cost.** One round trip before the first operation on a peer, and after each failure. Every domain that issues operations now has its thread.
An address that was given as text, and has never answered, holds up the fences of its endpoint's other peers: for a round trip, or for 2 s at each try if it is dead.
A node's name differs from run to run, though its lanes do not.

**Test.** `Recovery.AReorderedNameDoesNotHideTheFirstLaneFromAnOldAddress`, `.TwoSelectionsWithNoLaneInCommonAreOnePeer`, `.WhatSelectionsPostBeforeTheirNodeHasAnsweredIsAppliedInTheOrderOfPosting`,
`.ASignalThatAwaitsItsNodeDoesNotPassAFailureThatIsClearedMeanwhile` and
`.AnAddressFromBeforeARestartIsOnePeerWithTheNewOne` in tests/libfabric/recovery_test.cpp, which fail without the fix.
So do `SlowSpelling.*` and `UnlistedName.*` there, but for `UnlistedName.KnownIssueASignalInAnotherRegionPassesAWriteByAnotherNodesName`, which shows what is left, as an expected failure.
`Model.TheSameHoldsOfNamesThatWereTextOrWhoseLanesHaveAllBeenRenumbered` in tests/fabric_model has such names in its histories. Seed 20325 of those with turned relays, which is beyond the suite's 3,000, meets what is left.
`Recovery.AFenceDoesNotWaitForAnotherPeerThatHasNeverAnsweredToItsOwnName` and the two after it bound the cost. The first used to give its silent peer as text, which is the very case that must now wait.
