# Once a selection of a peer's lanes had been used, its whole address failed with those lanes

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** A write by one or two lanes failed, as they were down. Writes by the whole address then gave
`FI_EHOSTUNREACH` too, whether or not the selection was removed, though the other lanes worked.

**Cause.** An endpoint's address was fixed. The whole name shared the selection's endpoint, or waited for that endpoint's reset.
A new endpoint would have reached the node, but would not have ruled out the old one's late bytes.

**Fix.** `Endpoint::redirect()`. An operation whose address has lanes that the endpoint lacks adds them, also for the work that is
outstanding. At first that [could take away lanes that had been learnt](fabric-selection-takes-a-lone-lanes-others.md).
A leftover's reset [goes by the address of whoever is waiting](fabric-leftover-bars-successor-for-good.md).

**Cost.** Each operation compares its address with the endpoint's.

**Test.** `Recovery.AWholeNameWorksBesideASelectionWhoseLanesAreDown`, `.AWholeNameWorksInPlaceOfASelectionWhoseLanesAreDown` and
`.AWholeNameBringsItsLanesToWorkThatIsOutstandingByASelection` in tests/libfabric/recovery_test.cpp, which fail without the fix.
