# A neighbour whose only lane was a peer's old port stayed one peer with it

**Status:** fixed in part: if the peer has never answered at its old address, the neighbour's work is cancelled with it.

**Found by** independent testing of [the fix for two spellings](fabric-two-spellings-skip-fence.md).

**How it showed.** Writes by the peer's old address failed after every `fi_enable`, if the neighbour was used first.

**Cause.** That address had every lane of the neighbour's, and was joined to it without asking.

**Fix.** An address that has lanes which a node has not told of, and another first lane, asks for itself. At first they were still joined if both were asking at once and the
neighbour answered first. Now the neighbour's operations are held until the old address has its own answer.

**What is left.** If that never comes, the one that answered may as well be the peer, with its other cards lost. A signal must not pass the peer's failed work, so [both fail](fabric-add-passes-failed-write-by-new-name.md).
The core knows when a node has hung up because it is not the one sought, which would settle it, but says so only in an error's text.

**Test.** `Recovery.ANeighbourOfOneLaneIsNotTakenForThePeerWhoseOldAddressHasIt` and `OneLaneNeighbour.IsNotTakenForThePeerThoughBothAreAskedAtOnceAndItAnswersFirst`
in tests/libfabric/recovery_test.cpp, which fail without the fix. `OneLaneNeighbour.KnownIssueFailsWithAPeerThatNeverAnswers` is expected to fail.
