# One write by a selection of a peer's lanes took away those that had been learnt from a lone one

**Status:** fixed.

**Found by** independent testing of the libfabric provider, as a regression from
[another fix](fabric-narrow-spelling-takes-whole-name.md).

**How it showed.** A peer was used by its first lane alone, and once by its first two. When those two died, a write by the
first index gave `FI_EHOSTUNREACH`, though the other two worked.

**Cause.** The provider took two lanes for more than one, and redirected the endpoint. But an endpoint learns the others from
a lone lane, and keeps to a selection.

**Fix.** An endpoint that was given a lone lane is not redirected if its node has told of more lanes than the new address has.

**Test.** `Recovery.SelectionsDoNotTakeAwayTheLanesThatWereLearntFromALoneOne` in tests/libfabric/recovery_test.cpp, which fails
without the fix. `.ASelectionBringsItsLanesToALoneOneThatIsDownThoughAnotherEndpointHasThemAll` shows that a redirect that is
needed is still made.
