# After `fi_enable`, a fenced add by a node's old name passed the block that was tried again by its new one

**Status:** fixed.

**Found by** independent testing of [the fix for a renumbered peer](fabric-renumbered-peer-skips-fence.md).

**How it showed.** The first write by the new name failed in a pause. At the second try, with no fault, the counter showed with a tenth of the block there.

**Cause.** Which peers must wait for which stranger was kept in a list of pairs. A pair was added when the stranger was made, and dropped after its first question.

**Fix.** The list has gone. Before an operation is issued, it is compared with the strangers that are asking just then.

**Test.** `NewName.ItIsNotPassedAtItsSecondTry` in tests/libfabric/recovery_test.cpp, which fails without the fix.
