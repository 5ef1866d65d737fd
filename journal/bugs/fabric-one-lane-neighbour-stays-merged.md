# A neighbour whose only lane was a peer's old port stayed one peer with it

**Status:** fixed.

**Found by** independent testing of [the fix for two spellings](fabric-two-spellings-skip-fence.md).

**How it showed.** Writes by the peer's old address failed after every `fi_enable`, if the neighbour was used first.

**Cause.** That address had every lane of the neighbour's, and was joined to it without asking.

**Fix.** An address that has lanes which a node has not told of, and another first lane, asks for itself. At first they were still joined if both were asking at once and the
neighbour answered first. Now the neighbour's operations are held until the old address has its own answer.

If that never comes, the one that answered may as well be the peer, with its other cards lost. All of its work used to fail then.
Now only what is behind a fence does, as with [any address that has never been answered](fabric-unanswered-address-cancels-fences.md).

**Test.** `Recovery.ANeighbourOfOneLaneIsNotTakenForThePeerWhoseOldAddressHasIt` and `OneLaneNeighbour.IsNotTakenForThePeerThoughBothAreAskedAtOnceAndItAnswersFirst`
in tests/libfabric/recovery_test.cpp, which fail without the fix. So does `OneLaneNeighbour.DoesNotFailWithAPeerThatNeverAnswers`.
