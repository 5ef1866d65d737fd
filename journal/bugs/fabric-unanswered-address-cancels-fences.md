# A libfabric address that has never been answered cancels the fences of sound peers

**Status:** fixed, since [an index stands for one process](../an-index-is-a-process.md). `Recovery.NorForTextThatHasNeverBeenAnswered` shows it. The rest of this entry is from before that.

**Found by** making [the fence safe](fabric-add-passes-block-by-later-lane-after-restart.md). It is the price of that.

**How it shows.** An address is given to `fi_av_insertsvc`, and its node is dead. A write by it fails, or is cancelled by the address's removal. Each
peer of that endpoint then gives `FI_ECANCELED` from its next fence on, until `fi_enable`. So it is with a name that does not say whose it is: an older provider's, or one with lanes of over 59 bytes. Any other name from `fi_getname` does that only to
nodes that list one of its lanes, which is all of them if each lists a private address such as a container bridge's. So, rarely, does an address that has been answered: see [what counts as proof](../../docs/internals/libfabric-provider.md#when-a-fence-goes-on).

**Cause.** Text that has never been answered may be a relay to any node, or a late lane of it. The origin sees the same in both cases, so
it must either fail a sound peer or let a counter announce a lost block. It [used to do the second](fabric-two-spellings-skip-fence.md).

**Fix.** None is possible that never gives a wrong answer. Take two runs: the text is a dead third node's, or it is a relay to the sound node that is down, and the write is for a region which that node has
just closed. Every packet is the same in both, whatever the origin asks of whom. The signal must go in the first, and must not in the second. Insert names from `fi_getname`, or first try new text with an unfenced operation of no bytes, which stops no node that has none of its lanes.

So it would not do to ask the sound node whether the failed write's key is its own. It says no for a region that it has closed, and for a wrong key, and the signal
would then pass a write that was meant for it and failed. The question would also [give away another node's key](fabric-two-spellings-skip-fence.md).

**Test.** `Recovery.KnownIssueTextThatHasNeverAnsweredHoldsUpOnlyFencesButFailsThem` in tests/libfabric/recovery_test.cpp, which is expected to fail.
`Recovery.NorForAnOperationOfNoBytesByTextThatHasNeverAnswered` shows the way round.
