# `FI_FENCE` did not order a node's old name and its new one, once its first card had another address

**Status:** fixed.

**Found by** independent testing of [the fix for two spellings](fabric-two-spellings-skip-fence.md).

**How it showed.** A block went by the new whole name, and the fenced add by the old one. The counter showed first in 35 of 50 rounds.

**Cause.** Names were compared by their lanes alone. These two were not nested, and had different first lanes.

**Fix.** A node's answer now ends with its incarnation, and peers with the same one are joined, relays too. For the round trip before that
answer, a known peer that has half of the new address's lanes holds its operations too. At first that missed two names that
were asked about at once, as after `fi_enable`; now the one that is answered first waits for the other. Lanes of an old name that the node no longer has are not dialled.

**Cost.** The last eight bytes of the directory, which were zeros. Older nodes neither write nor read them. If the new address is a dead
neighbour's, that peer is held up for 2 s, and [fails with it](fabric-add-passes-failed-write-by-new-name.md).

**Test.** `Recovery.AnAddressWithAnotherFirstLaneIsOnePeerFromItsFirstOperationOn`, `.AndAlsoIfBothAskAtOnceAndItIsAnsweredLater` and `.ARelayThatHasAnsweredIsOnePeerWithTheNodeBehindIt` in
tests/libfabric/recovery_test.cpp, which fail without the fix.
